package io.schemafence.architecture;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static com.tngtech.archunit.library.freeze.FreezingArchRule.freeze;
import static io.schemafence.architecture.ProjectClasses.PRODUCT;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.lang.ArchCondition;
import com.tngtech.archunit.lang.ConditionEvents;
import com.tngtech.archunit.lang.SimpleConditionEvent;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * Rules for the packages of the product. A frozen rule permits the violations that src/test/frozen-rules lists, and a run
 * removes those that are fixed.
 */
class PackageRulesTest {
    private static final Set<String> CLOCK_METHODS = Set.of(
            "java.lang.System.currentTimeMillis",
            "java.time.Clock.systemUTC",
            "java.time.Clock.systemDefaultZone",
            "java.time.Instant.now");

    @Test
    void packagesHaveNoCycle() {
        slices().matching("io.schemafence.(**)")
                .should()
                .beFreeOfCycles()
                // The stored RestorePlan and WriteBlock contain messages of schema_change.proto.
                .ignoreDependency(resideInAPackage("..protocol.format"), resideInAPackage("..protocol.schema"))
                .check(PRODUCT);
    }

    @Test
    void pluginDoesNotUseTheWorker() {
        freeze(noClasses().that().resideOutsideOfPackage("..plugin.worker..").should(usePackage("plugin.worker")))
                .check(PRODUCT);
    }

    @Test
    void backupDoesNotUseRestore() {
        freeze(noClasses()
                        .that()
                        .resideInAnyPackage("..agent.backup..", "..manager.backup..", "..manager.continuous..")
                        .should(usePackage("agent.restore").or(usePackage("manager.restore"))))
                .check(PRODUCT);
    }

    @Test
    void commandsUseTheManagerOnlyToConfigureAndStartIt() {
        freeze(noClasses()
                        .that()
                        .resideInAPackage("io.schemafence.cli..")
                        .and()
                        .resideOutsideOfPackages(
                                "..cli.service..", "..cli.config..", "..cli.setup..", "..cli.training..")
                        .should(haveAccess(
                                "use the manager outside its API",
                                access ->
                                        access.getTargetOwner().getPackageName().startsWith("io.schemafence.manager")
                                                && !access.getTargetOwner()
                                                        .getPackageName()
                                                        .equals("io.schemafence.manager.api"))))
                .check(PRODUCT);
    }

    @Test
    void onlyListedClassesReadTheWallClock() {
        freeze(noClasses()
                        .should(haveAccess(
                                "read the wall clock",
                                access -> CLOCK_METHODS.contains(
                                        access.getTargetOwner().getName() + "." + access.getName()))))
                .check(PRODUCT);
    }

    /** Other classes get an executor, or register with BackgroundTasks, whose failures are reported. */
    @Test
    void onlyListedClassesCreateThreads() {
        freeze(noClasses()
                        .that(DescribedPredicate.describe(
                                "are not named *Threads",
                                (JavaClass type) -> !type.getSimpleName().endsWith("Threads")))
                        .should(haveAccess("create threads", PackageRulesTest::createsThreads)))
                .check(PRODUCT);
    }

    private static boolean createsThreads(JavaAccess<?> access) {
        String owner = access.getTargetOwner().getName();
        return access.getName().equals("<init>")
                ? owner.equals("java.lang.Thread") || owner.endsWith("ThreadPoolExecutor")
                : owner.equals("java.util.concurrent.Executors")
                        && access.getName().startsWith("new");
    }

    private static ArchCondition<JavaClass> usePackage(String name) {
        return haveAccess(
                "use " + name,
                access -> access.getTargetOwner().getPackageName().startsWith("io.schemafence." + name));
    }

    /** A violation names only the class, so that it stays frozen when a method changes. */
    private static ArchCondition<JavaClass> haveAccess(String description, Predicate<JavaAccess<?>> predicate) {
        return new ArchCondition<>(description) {
            @Override
            public void check(JavaClass type, ConditionEvents events) {
                events.add(new SimpleConditionEvent(
                        type, type.getAccessesFromSelf().stream().anyMatch(predicate), type.getName()));
            }
        };
    }
}
