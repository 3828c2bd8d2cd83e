package io.schemafence.testkit.dataset;

import java.util.List;
import java.util.Locale;

/** Tables that continuous backup must each treat in its own way. {@link KindWriter} writes and checks one. */
public enum TableKind {
    PLAIN,
    COUNTER,
    /** The base table of a view. */
    VIEWED,
    /** Without gc_grace_seconds, and most rows have a short TTL. */
    EXPIRING,
    /** Without gc_grace_seconds, and each write also deletes another row. */
    PURGING,
    /** A counter table with a tombstone. */
    DELETED_COUNTER,
    NOT_DURABLE,
    ACCORD;

    static final int TTL_SECONDS = 20;

    public String getTable() {
        return getKeyspace() + "." + this;
    }

    String getKeyspace() {
        return this == NOT_DURABLE ? "volatile_kinds" : "kinds";
    }

    boolean isCounter() {
        return this == COUNTER || this == DELETED_COUNTER;
    }

    /** Returns the statements that create the table, and its keyspace unless that exists. */
    public List<String> listCreateStatements(int replicationFactor) {
        String keyspace = "CREATE KEYSPACE IF NOT EXISTS " + getKeyspace()
                + " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': " + replicationFactor
                + "} AND durable_writes = " + (this != NOT_DURABLE);
        String table = "CREATE TABLE " + getTable() + " (p int, c int, v " + (isCounter() ? "counter" : "blob")
                + ", PRIMARY KEY (p, c))";
        return switch (this) {
            case PLAIN, COUNTER, DELETED_COUNTER, NOT_DURABLE -> List.of(keyspace, table);
            case VIEWED ->
                List.of(
                        keyspace,
                        table,
                        "CREATE MATERIALIZED VIEW " + getTable() + "_view AS SELECT * FROM " + getTable()
                                + " WHERE p IS NOT NULL AND c IS NOT NULL PRIMARY KEY (c, p)");
            case EXPIRING ->
                List.of(keyspace, table + " WITH gc_grace_seconds = 0 AND default_time_to_live = " + TTL_SECONDS);
            case PURGING -> List.of(keyspace, table + " WITH gc_grace_seconds = 0");
            case ACCORD -> List.of(keyspace, table + " WITH transactional_mode = 'full'");
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
