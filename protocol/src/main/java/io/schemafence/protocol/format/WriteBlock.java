package io.schemafence.protocol.format;

import io.schemafence.protocol.id.RestoreId;

/**
 * Makes Cassandra reject every write to a table: a trigger whose class does not exist. It is part of the schema, so it
 * survives restarts and holds on nodes without an agent. Clients get an error that names the class.
 */
public final class WriteBlock {
    public static final String TRIGGER_CLASS = "schemafence.WritesAreBlockedWhileARestoreReplacesThisTable";

    private WriteBlock() {}

    /** Returns the name of the trigger that {@code restoreId} creates. */
    public static String getTriggerName(RestoreId restoreId) {
        return restoreId.value();
    }

    /** Returns whether {@code cql} creates such a trigger. */
    public static boolean isCreatedBy(String cql) {
        return cql.startsWith("CREATE TRIGGER ") && cql.endsWith(" USING '" + TRIGGER_CLASS + "'");
    }
}
