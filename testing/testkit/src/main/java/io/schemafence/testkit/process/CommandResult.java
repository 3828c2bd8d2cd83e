package io.schemafence.testkit.process;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The exit code and output of a command that has ended. */
public record CommandResult(int exitCode, String stdout, String stderr) {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** Runs {@code command} with empty stdin. It is killed if {@code timeout} passes or the thread is interrupted. */
    public static CommandResult runCommand(List<String> command, Map<String, String> environment, Duration timeout) {
        ProcessBuilder builder = new ProcessBuilder(command).redirectInput(new File("/dev/null"));
        builder.environment().putAll(environment);
        Process process = Unchecked.call(builder::start);
        try {
            CompletableFuture<String> stdout = readAsync(process.getInputStream());
            CompletableFuture<String> stderr = readAsync(process.getErrorStream());
            if (!Unchecked.call(() -> process.waitFor(timeout.toMillis(), TimeUnit.MILLISECONDS))) {
                process.toHandle().destroyForcibly();
                throw new IllegalStateException(command + " did not end within " + timeout + ": " + stderr.join());
            }
            return new CommandResult(process.exitValue(), stdout.join(), stderr.join());
        } finally {
            process.destroyForcibly();
        }
    }

    private static CompletableFuture<String> readAsync(InputStream stream) {
        return CompletableFuture.supplyAsync(
                () -> new String(Unchecked.call(stream::readAllBytes), StandardCharsets.UTF_8),
                task -> new Thread(task, "command-output").start());
    }

    /** Returns this result, or throws with the command's output if the exit code is not 0. */
    public CommandResult requireSuccess() {
        checkState(exitCode == 0, "command ended with exit code %s%s", exitCode, "\n" + stdout + stderr);
        return this;
    }

    public JsonNode parseJson() {
        checkState(!stdout.isBlank(), "stdout holds no JSON document: %s", this);
        return Unchecked.call(() -> JSON.readTree(stdout));
    }
}
