package io.schemafence.manager.restore.schema;

/** The target has rejected a drop that came too long after the last check of its write block. */
final class DropLeaseExpiredException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    DropLeaseExpiredException(String message) {
        super(message);
    }
}
