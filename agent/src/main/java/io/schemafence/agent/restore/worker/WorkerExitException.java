package io.schemafence.agent.restore.worker;

import io.schemafence.protocol.error.AgentException;
import java.io.IOException;
import java.util.Set;

/** The worker process has ended during a call. */
public final class WorkerExitException extends IOException {
    private static final int OUT_OF_MEMORY_CODE = 3;

    /** SIGHUP, SIGINT, SIGKILL and SIGTERM. */
    private static final Set<Integer> KILL_CODES = Set.of(129, 130, 137, 143);

    private final int exitCode;

    WorkerExitException(int exitCode) {
        super("The SSTable worker "
                + (exitCode == OUT_OF_MEMORY_CODE ? "ran out of memory" : "exited with code " + exitCode));
        this.exitCode = exitCode;
    }

    /** Returns whether another process ended the worker, so that its input is not at fault. */
    boolean wasKilled() {
        return KILL_CODES.contains(exitCode);
    }

    /** Throws a failure that the manager retries if the worker was killed. */
    public void throwIfKilled() {
        if (wasKilled()) {
            throw new AgentException(AgentException.Kind.NODE_UNAVAILABLE, String.valueOf(getMessage()), this);
        }
    }
}
