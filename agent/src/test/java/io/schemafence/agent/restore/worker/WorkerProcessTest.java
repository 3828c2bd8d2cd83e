package io.schemafence.agent.restore.worker;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.Empty;
import io.schemafence.protocol.plugin.WorkerMethods;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class WorkerProcessTest {
    @Test
    @Timeout(180)
    void workerThatHangsAtItsStartIsKilledAfterAMinute(@TempDir Path directory) throws IOException {
        // The JVM waits until this file is deleted.
        List<String> flags = List.of(
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:+PauseAtStartup",
                "-XX:PauseAtStartupFile=" + directory.resolve("paused"));
        WorkerProcess process = new WorkerProcess(
                new WorkerCommand(
                        WorkerCommand.forInstallation(directory).javaExecutable(),
                        List.of(directory.toString()),
                        flags),
                directory);
        try {
            assertThatExceptionOfType(WorkerExitException.class)
                    .isThrownBy(() ->
                            process.callMethod(WorkerMethods.PING, Empty.getDefaultInstance(), Duration.ofMinutes(1)))
                    .matches(WorkerExitException::wasKilled);
        } finally {
            process.killProcess();
        }
    }
}
