package io.schemafence.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;

/** The compiled classes that the rules check, without tests. */
final class ProjectClasses {
    static final JavaClasses ALL = new ClassFileImporter()
            .withImportOption(location -> !location.contains("/test-classes/"))
            .importPackages("io.schemafence");

    /** Without the modules under testing/. */
    static final JavaClasses PRODUCT = ALL.that(not(resideInAnyPackage(
            "io.schemafence.junit..",
            "io.schemafence.testkit..",
            "io.schemafence.testnode..",
            "io.schemafence.tools..")));

    private ProjectClasses() {}
}
