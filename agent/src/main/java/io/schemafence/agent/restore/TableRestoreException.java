package io.schemafence.agent.restore;

import java.nio.file.FileSystemException;

/** A failure to stage or import one table. */
public final class TableRestoreException extends RuntimeException {
    TableRestoreException(String tableName, Throwable cause) {
        super("Cannot restore " + tableName + ": " + describeFailure(cause), cause);
    }

    /** Returns the message of the first exception that is more than a wrapper. */
    static String describeFailure(Throwable failure) {
        Throwable cause = failure.getCause();
        if (cause != null && cause.toString().equals(failure.getMessage())) {
            return describeFailure(cause);
        }
        // The message of a FileSystemException is only a path.
        return failure.getMessage() == null || failure instanceof FileSystemException
                ? failure.toString()
                : failure.getMessage();
    }
}
