package io.schemafence.agent.restore.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Futures;
import com.google.protobuf.MessageLite;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginMethod;
import io.schemafence.protocol.plugin.WorkerMethods;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One worker JVM. It exits when this process does, because its standard input then closes. Thread-safe. */
final class WorkerProcess {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

    private final WorkerCommand command;
    private final Process process;
    private final PluginClient client;
    private final CompletableFuture<Boolean> ready;

    /** Launches the process without waiting for it. It empties {@code directory}, and uses it for temporary files. */
    WorkerProcess(WorkerCommand command, Path directory) throws IOException {
        this.command = command;
        MoreFiles.deleteDirectoryContents(Files.createDirectories(directory), RecursiveDeleteOption.ALLOW_INSECURE);
        Path socketPath = directory.resolve("socket");
        process = command.createBuilder(socketPath, directory).start();
        client = new PluginClient(socketPath);
        ready = CompletableFuture.supplyAsync(
                        () -> process.inputReader(StandardCharsets.UTF_8)
                                .lines()
                                .anyMatch(WorkerMethods.READY_LINE::equals),
                        task -> new Thread(task, "restore-worker-start").start())
                .orTimeout(START_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .exceptionally(failure -> {
                    process.toHandle().destroyForcibly();
                    return false;
                });
    }

    /**
     * Makes one call, as soon as the worker listens.
     *
     * @throws WorkerExitException if the process ends before it has answered
     */
    <Q extends MessageLite, R extends MessageLite> R callMethod(PluginMethod<Q, R> method, Q request, Duration timeout)
            throws IOException {
        if (!requireNonNull(Futures.getChecked(ready, IOException.class))) {
            WorkerExitException exit = awaitExit();
            if (exit.wasKilled()) {
                throw exit;
            }
            throw new AgentException(
                    AgentException.Kind.REFUSED,
                    exit.getMessage() + " at its start. This user must be able to run "
                            + command.javaExecutable()
                            + " and to read Cassandra's jars; the log has the worker's output");
        }
        try {
            return client.call(method, request, timeout);
        } catch (PluginException e) {
            if (e.getCode() == CallStatus.Code.UNAVAILABLE) {
                throw awaitExit();
            }
            throw e;
        }
    }

    boolean isAlive() {
        return process.isAlive();
    }

    /** Kills the process, and returns its exit code once it has ended. */
    int killProcess() {
        return process.destroyForcibly().onExit().join().exitValue();
    }

    private WorkerExitException awaitExit() {
        process.onExit()
                .completeOnTimeout(process, EXIT_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
        return new WorkerExitException(killProcess());
    }
}
