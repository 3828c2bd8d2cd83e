package io.schemafence.manager.restore.plan;

/** The target no longer allows what a restore has planned. */
public final class TargetChangedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public TargetChangedException(String message) {
        super(message);
    }
}
