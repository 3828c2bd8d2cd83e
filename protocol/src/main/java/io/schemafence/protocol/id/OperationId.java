package io.schemafence.protocol.id;

/** Identifies a backup or a restore. */
public sealed interface OperationId permits BackupId, RestoreId {
    String value();

    static OperationId parse(String text) {
        return text.startsWith(RestoreId.PREFIX) ? new RestoreId(text) : new BackupId(text);
    }
}
