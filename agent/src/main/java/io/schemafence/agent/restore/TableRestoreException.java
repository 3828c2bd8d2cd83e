package io.schemafence.agent.restore;

import io.schemafence.agent.backup.CallErrors;

/** A failure to stage or import one table. */
public final class TableRestoreException extends RuntimeException {
    TableRestoreException(String tableName, Throwable cause) {
        super("Cannot restore " + tableName + ": " + CallErrors.describeFailure(cause), cause);
    }
}
