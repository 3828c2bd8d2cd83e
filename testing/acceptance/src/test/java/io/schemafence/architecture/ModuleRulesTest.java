package io.schemafence.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaPackage;
import io.schemafence.store.ObjectStore;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModuleRulesTest {
    private static final JavaClasses CLASSES = ProjectClasses.ALL;

    @ParameterizedTest
    @CsvSource({
        "protocol, protocol",
        "store, store protocol.id protocol.input",
        "repository, repository store protocol.id protocol.input protocol.format protocol.selection",
        "plugin, plugin protocol",
        "agent, agent protocol repository store",
        "manager, manager protocol repository store",
        "cli, cli protocol repository store agent manager",
        "testkit, testkit protocol repository store agent manager"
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
    void importsTheAwsSdkOnlyInItsStore() {
        noClasses()
                .that()
                .resideOutsideOfPackage(toPattern("store.s3"))
                .should()
                .dependOnClassesThat()
                .resideInAPackage("software.amazon..")
                .check(ProjectClasses.PRODUCT);
    }

    @Test
    void keepsGrpcOutOfRepositoryAndPlugin() {
        noClasses()
                .that()
                .resideInAnyPackage(toPattern("store"), toPattern("repository"), toPattern("plugin"))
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
        assertThat(ProjectClasses.PRODUCT.stream()
                        .filter(caller -> !caller.isAssignableTo(ObjectStore.class))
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
