package io.schemafence.manager.restore.plan;

/** The target has changed in a way that invalidates the plan of a running restore. */
public final class TargetChangedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public TargetChangedException(String message) {
        super(message);
    }
}
