package io.schemafence.manager.cluster;

/** A failed call to an agent. */
public final class AgentException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** What the caller can conclude. */
    public enum Kind {
        /** No answer arrived, so the call may or may not have run. Repeating it is safe. */
        NO_ANSWER,
        /** The agent answered that its node cannot serve the call now. */
        NODE_UNAVAILABLE,
        /** The agent answered with an error that a new attempt would meet again. */
        REFUSED,
        /** The agent answered with any other error. */
        FAILED
    }

    private final Kind kind;

    public AgentException(Kind kind, String message) {
        super(message);
        this.kind = kind;
    }

    public Kind getKind() {
        return kind;
    }
}
