package io.schemafence.manager.restore.plan;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The explicit choices of a restore. The string form is the name in the API. */
public enum RestoreOption {
    /** Drops existing target tables, after backing them up and staging their replacements. */
    REPLACE,
    /** Replaces without that backup, as a cluster must that cannot back up to the repository. */
    SKIP_SAFETY_BACKUP,
    /** Writes nothing to the repository, so the backup is not pinned and no other manager can resume. */
    READ_ONLY,
    SCHEMA_ONLY,
    /** Also restores tables that were dropped during the backup, in place of newer tables with their names. */
    DROPPED,
    /** Merges the saved roles and grants into the target's. */
    ROLES,
    /** Restores tables that may lack acknowledged writes. */
    ALLOW_INCOMPLETE,
    /**
     * Gives each node only the files of the source node with its tokens, which is a third of the download at three
     * replicas. It is off because replicas are then not reconciled; use it to rebuild a cluster with the source's tokens
     * and repair afterwards. See journal/restore-data-path.md.
     */
    OWN_FILES,
    /**
     * Commits each statement as its own entry of the metadata log even on a target without other tables, so that the
     * restore uses only Cassandra's ordinary DDL path. It is off because 1,000 tables then take ten times as long; use it
     * if a bulk entry fails on the target. See journal/bulk-schema-creation.md.
     */
    NO_BULK_SCHEMA;

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
