package io.schemafence.protocol.format;

import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.schema.SchemaChange;
import java.time.Duration;

/**
 * Makes Cassandra reject every write to a table: a trigger whose class does not exist. It is part of the schema, so it
 * survives restarts and holds on nodes without an agent. Clients get an error that names the class.
 */
public final class WriteBlock {
    public static final String TRIGGER_CLASS = "schemafence.WritesAreBlockedWhileARestoreReplacesThisTable";

    /** How long the manager's last check of the block permits a drop. A node takes longer to stop, start and import SSTables. */
    public static final Duration DROP_LEASE_DURATION = Duration.ofSeconds(4);

    /** The rejection of a later drop. */
    public static final String DROP_LEASE_EXPIRED =
            "its write block was not confirmed within " + DROP_LEASE_DURATION.toSeconds() + " s before the drop";

    private WriteBlock() {}

    /** Returns the name of the trigger that {@code restoreId} creates. */
    public static String getTriggerName(RestoreId restoreId) {
        return restoreId.value();
    }

    /** Returns whether {@code change} drops a table on condition that it still has its block. No other change has both guards. */
    public static boolean isGuardedDrop(SchemaChange change) {
        return change.getPrecondition() == SchemaChange.Precondition.SAME_TABLE_ID
                && change.getUnchangedSinceEpoch() != 0;
    }

    /** Returns whether {@code cql} creates such a trigger. */
    public static boolean isCreatedBy(String cql) {
        return cql.startsWith("CREATE TRIGGER ") && cql.endsWith(" USING '" + TRIGGER_CLASS + "'");
    }
}
