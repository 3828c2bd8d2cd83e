package io.schemafence.protocol.error;

/** A failed call to an agent. An agent's code throws it to choose the kind that the manager sees. */
public final class AgentException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** What the caller can conclude. The names are sent to managers, so they must not change. */
    public enum Kind {
        /** No answer arrived, so the call may or may not have run. Repeating it is safe. */
        NO_ANSWER,
        /** The agent answered that its node cannot serve the call now. */
        NODE_UNAVAILABLE,
        /** The agent's store failed or throttled it, for longer than the store's own retries last. */
        STORE_UNAVAILABLE,
        /** The agent does not know the attempt or the restore, for example after its restart. Start that again. */
        UNKNOWN_OPERATION,
        /** This attempt failed and a new one may succeed. Callers limit the number of attempts. */
        FAILED,
        /** An unexpected exception, whose stack trace is in the agent's or the node's log. Treat it as {@link #FAILED}. */
        INTERNAL,
        /** A new attempt would fail for the same reason, which the message names. */
        REFUSED,
        /** The store denied a request of the agent. Treat it as {@link #REFUSED}, unless waiting for an operator costs less. */
        STORE_DENIED;

        /** Returns whether the call must not be repeated. */
        public boolean isPermanent() {
            return this == REFUSED || this == STORE_DENIED;
        }

        /** Returns whether a process or the store is or was down, so that the caller may repeat the call until it is back. */
        public boolean isOutage() {
            return this == NO_ANSWER
                    || this == NODE_UNAVAILABLE
                    || this == STORE_UNAVAILABLE
                    || this == UNKNOWN_OPERATION;
        }
    }

    private final Kind kind;

    public AgentException(Kind kind, String message) {
        super(message);
        this.kind = kind;
    }

    public AgentException(Kind kind, String message, Throwable cause) {
        super(message, cause);
        this.kind = kind;
    }

    public Kind getKind() {
        return kind;
    }
}
