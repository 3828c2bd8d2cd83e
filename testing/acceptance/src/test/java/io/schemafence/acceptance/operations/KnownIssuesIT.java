package io.schemafence.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.schemafence.testkit.process.Unchecked;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the scripts of docs/known-issues.md. Each asserts the right result, and is expected to fail exactly the checks
 * that it declares. The system property {@code known.issues} is a glob that selects scripts by name.
 */
@Tag("external")
class KnownIssuesIT {
    private static final int FAILED_CHECK_EXIT_CODE = 3;

    private final ExecutorService executor = Executors.newFixedThreadPool(Integer.getInteger(
            "known.issues.parallelism", Math.max(1, Runtime.getRuntime().availableProcessors() / 4)));

    @AfterEach
    void awaitScripts() {
        executor.shutdown();
        assertThat(Unchecked.call(() -> executor.awaitTermination(1, TimeUnit.HOURS)))
                .isTrue();
    }

    @TestFactory
    List<DynamicTest> eachScriptFailsExactlyItsExpectedChecks(@TempDir Path directory) throws IOException {
        Distribution distribution = Distribution.unpack(directory, Map.of());
        // The first command creates the class data archives, which each concurrent script would otherwise do.
        distribution.runCli(directory.resolve("unused.yaml"), "--version").requireSuccess();
        List<KnownIssueScript> scripts = KnownIssueScript.listScripts(System.getProperty("known.issues", "*"));
        assertThat(scripts).isNotEmpty();
        return scripts.stream().map(script -> startTest(script, distribution)).toList();
    }

    private DynamicTest startTest(KnownIssueScript script, Distribution distribution) {
        Future<KnownIssueScript.Result> future = executor.submit(() -> script.runScript(distribution));
        return dynamicTest(script.getName(), () -> {
            KnownIssueScript.Result result = future.get();
            assertThat(result.exitCode())
                    .as(
                            "exit code of %s; if it is 0 after a fix, replace the script with a regression test and"
                                    + " remove it from docs/known-issues.md. Output:%n%s",
                            script.getName(), result.output())
                    .isEqualTo(FAILED_CHECK_EXIT_CODE);
            assertThat(result.listFailedChecks())
                    .as("failed checks of %s. Output:%n%s", script.getName(), result.output())
                    .isEqualTo(script.readExpectedFailures());
        });
    }
}
