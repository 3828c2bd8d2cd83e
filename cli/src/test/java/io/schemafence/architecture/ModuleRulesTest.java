package io.schemafence.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaPackage;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.schemafence.repository.store.ObjectStore;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModuleRulesTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.schemafence");

    @ParameterizedTest
    @CsvSource({
        "protocol, protocol",
        "repository, repository protocol.id protocol.input protocol.format protocol.selection",
        "plugin, plugin protocol",
        "agent, agent protocol repository",
        "manager, manager protocol repository",
        "testkit, testkit protocol repository agent manager"
    })
    void limitsDependenciesOfModule(String module, String allowedPackages) {
        String[] allowed = Arrays.stream(allowedPackages.split(" "))
                .map(ModuleRulesTest::toPattern)
                .toArray(String[]::new);
        noClasses()
                .that()
                .resideInAPackage(toPattern(module))
                .should()
                .dependOnClassesThat(resideInAPackage("io.schemafence..").and(not(resideInAnyPackage(allowed))))
                .check(CLASSES);
    }

    @Test
    void importsCassandraOnlyInPluginAndTestNodes() {
        noClasses()
                .that()
                .resideOutsideOfPackages(toPattern("plugin"), toPattern("testnode"))
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.apache.cassandra..")
                .check(CLASSES);
    }

    @Test
    void keepsGrpcOutOfRepositoryAndPlugin() {
        noClasses()
                .that()
                .resideInAnyPackage(toPattern("repository"), toPattern("plugin"))
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.grpc..")
                .check(CLASSES);
    }

    /**
     * The repacker writes a reserved key, which it cannot replace. The spool is on the local disk. Nothing references the
     * reserve's probe, which is not retried. The last two classes write to memory.
     */
    @Test
    void writesObjectsThroughObjectWrites() {
        assertThat(CLASSES.stream()
                        .filter(caller -> !caller.isAssignableTo(ObjectStore.class)
                                && !caller.getPackageName().startsWith("io.schemafence.testkit"))
                        .filter(caller -> caller.getCodeUnitAccessesFromSelf().stream()
                                .anyMatch(access -> access.getName().equals("put")
                                        && access.getTargetOwner().isAssignableTo(ObjectStore.class)))
                        .map(JavaClass::getSimpleName))
                .containsExactlyInAnyOrder(
                        "ObjectWrites",
                        "MetadataCopies",
                        "Repacker",
                        "LogSpool",
                        "SpaceReserve",
                        "ManifestRepair",
                        "RepositoryDescriptor");
    }

    @Test
    void namesPackagesForFeatures() {
        noClasses()
                .should()
                .resideInAnyPackage("..util..", "..common..", "..impl..")
                .check(CLASSES);
    }

    @Test
    void enablesNullChecksInEveryWrittenPackage() {
        Set<String> generatedPackages = Set.of("io.schemafence.protocol.format", "io.schemafence.protocol.agent");
        assertThat(CLASSES.stream()
                        .map(JavaClass::getPackage)
                        .distinct()
                        .filter(javaPackage -> !javaPackage.isAnnotatedWith(NullMarked.class))
                        .map(JavaPackage::getName))
                .isSubsetOf(generatedPackages);
    }

    private static String toPattern(String packageName) {
        return "io.schemafence." + packageName + "..";
    }
}
