package io.schemafence.tools.local;

import io.schemafence.cli.command.ExitCode;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;

/** Ends the processes of a command that fails or is interrupted. They are in other sessions, which Ctrl-C misses. */
final class FailureCleanup {
    private FailureCleanup() {}

    /** Returns the exit code of {@code command}. {@code cleanup} may run twice, concurrently with the command too. */
    static int runCommand(Runnable cleanup, IntSupplier command) {
        AtomicBoolean completed = new AtomicBoolean();
        AtomicBoolean interrupted = new AtomicBoolean();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (!completed.get()) {
                interrupted.set(true);
                cleanup.run();
                ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
            }
        }));
        try {
            int exitCode = command.getAsInt();
            completed.set(true);
            return exitCode;
        } catch (RuntimeException e) {
            cleanup.run();
            if (interrupted.get()) {
                return ExitCode.FAILURE;
            }
            throw e;
        }
    }
}
