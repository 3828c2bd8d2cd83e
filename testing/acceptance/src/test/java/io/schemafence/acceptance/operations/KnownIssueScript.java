package io.schemafence.acceptance.operations;

import static com.google.common.base.Preconditions.checkState;

import io.schemafence.testkit.cluster.SubnetReservation;
import io.schemafence.testkit.process.Directories;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** A Python script in testing/acceptance/src/test/known-issues. CONTRIBUTING.md describes its form. */
record KnownIssueScript(Path file) {
    private static final Duration TIMEOUT = Duration.ofMinutes(15);

    record Result(int exitCode, String output) {
        List<String> listFailedChecks() {
            return listSuffixes(output, "FAILED ");
        }
    }

    static List<KnownIssueScript> listScripts(String nameGlob) throws IOException {
        Path directory =
                Path.of(System.getProperty("schemafence.checkout"), "testing/acceptance/src/test/known-issues");
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, nameGlob + ".py")) {
            return StreamSupport.stream(files.spliterator(), false)
                    .sorted()
                    .map(KnownIssueScript::new)
                    .toList();
        }
    }

    String getName() {
        return file.getFileName().toString();
    }

    List<String> readExpectedFailures() throws IOException {
        return listSuffixes(Files.readString(file), "Expected failure: ");
    }

    /** Runs the script on its own subnet. No process or file of it remains, even after a timeout. */
    Result runScript(Distribution distribution) throws IOException, InterruptedException {
        // The name is short, because the paths of Unix domain sockets below it are limited to 107 bytes.
        Path directory = Files.createTempDirectory("issue");
        Path outputFile = directory.resolve("output.log");
        try (SubnetReservation reservation = SubnetReservation.reserveSubnet()) {
            ProcessBuilder builder = new ProcessBuilder(
                            System.getenv().getOrDefault("SCHEMAFENCE_TEST_PYTHON", "python3"), "-B", file.toString())
                    .directory(directory.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(outputFile.toFile());
            builder.environment().put("TMPDIR", directory.toString());
            builder.environment().put("SCHEMAFENCE_TEST_SUBNET", reservation.getSubnet());
            builder.environment().put("SCHEMAFENCE_TEST_LAUNCHER", distribution.directory() + "/bin/schemafence");
            Process process = builder.start();
            try {
                boolean hasExited = process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
                String output = new String(Files.readAllBytes(outputFile), StandardCharsets.UTF_8);
                checkState(hasExited, "timeout after %s in %s. Output:\n%s", TIMEOUT, getName(), output);
                return new Result(process.exitValue(), output);
            } finally {
                stopProcesses(process, directory, distribution);
            }
        } finally {
            Directories.deleteRecursively(directory);
        }
    }

    /** The processes of {@code local up} outlive their parent, so they are not among the descendants. */
    private static void stopProcesses(Process script, Path directory, Distribution distribution)
            throws IOException, InterruptedException {
        List<ProcessHandle> descendants =
                script.isAlive() ? script.descendants().toList() : List.of();
        script.destroyForcibly().waitFor();
        descendants.forEach(ProcessHandle::destroyForcibly);
        try (Stream<Path> settingsFiles =
                Files.find(directory, 3, (path, attributes) -> path.endsWith("cluster-settings.json"))) {
            settingsFiles.forEach(path -> distribution
                    .runCli(
                            path.resolveSibling("schemafence.yaml"),
                            "local",
                            "down",
                            "--directory",
                            path.resolveSibling("."))
                    .requireSuccess());
        }
    }

    private static List<String> listSuffixes(String text, String linePrefix) {
        return text.lines()
                .filter(line -> line.startsWith(linePrefix))
                .map(line -> line.substring(linePrefix.length()))
                .toList();
    }
}
