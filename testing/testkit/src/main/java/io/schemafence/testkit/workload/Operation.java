package io.schemafence.testkit.workload;

import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/**
 * One statement that a client sent, and what it got back.
 *
 * @param table {@code keyspace.table}
 * @param column the column that a schema change adds or drops, or the added column that an insert also sets; else empty
 * @param startMicros when it was sent; unique in a history, and the write timestamp of a mutation
 * @param endMicros when it was acknowledged or failed
 */
public record Operation(
        Kind kind,
        String table,
        String column,
        int partitionKey,
        int clusteringKey,
        int payloadSize,
        long startMicros,
        long endMicros,
        Outcome outcome) {
    /** The kinds of statement. */
    public enum Kind {
        INSERT,
        DELETE_ROW,
        DELETE_PARTITION,
        TRUNCATE,
        CREATE_TABLE,
        DROP_TABLE,
        ADD_COLUMN,
        DROP_COLUMN;

        public boolean isSchemaChange() {
            return switch (this) {
                case CREATE_TABLE, DROP_TABLE, ADD_COLUMN, DROP_COLUMN -> true;
                case INSERT, DELETE_ROW, DELETE_PARTITION, TRUNCATE -> false;
            };
        }
    }

    /** What the client knows of the statement's effect. */
    public enum Outcome {
        /** Acknowledged by every replica, so none can apply it later. */
        ACKNOWLEDGED_BY_ALL,
        /** Acknowledged by a quorum. */
        ACKNOWLEDGED,
        /** Acknowledged at consistency ONE. */
        ACKNOWLEDGED_BY_ONE,
        /** A failed TRUNCATE that some replicas applied, the last one before {@code endMicros}. */
        PARTIALLY_APPLIED,
        /** Failed or in flight: it may take effect on any replica at any later time, or never. */
        UNKNOWN
    }

    public Operation withOutcome(long outcomeMicros, Outcome newOutcome) {
        return new Operation(
                kind, table, column, partitionKey, clusteringKey, payloadSize, startMicros, outcomeMicros, newOutcome);
    }

    /** Returns the incompressible payload of an insert, which is a function of its timestamp. */
    public ByteBuffer generatePayload() {
        byte[] payload = new byte[payloadSize];
        new SplittableRandom(startMicros).nextBytes(payload);
        return ByteBuffer.wrap(payload);
    }

    /** An insert stores its timestamp in {@code version} and in the added column, so each value names its write. */
    SimpleStatement toStatement() {
        SimpleStatement statement = switch (kind) {
            case INSERT ->
                column.isEmpty()
                        ? SimpleStatement.newInstance(
                                "INSERT INTO " + table + " (pk, ck, version, payload) VALUES (?, ?, ?, ?)",
                                partitionKey,
                                clusteringKey,
                                startMicros,
                                generatePayload())
                        : SimpleStatement.newInstance(
                                "INSERT INTO " + table + " (pk, ck, version, payload, " + column
                                        + ") VALUES (?, ?, ?, ?, ?)",
                                partitionKey,
                                clusteringKey,
                                startMicros,
                                generatePayload(),
                                startMicros);
            case DELETE_ROW ->
                SimpleStatement.newInstance(
                        "DELETE FROM " + table + " WHERE pk = ? AND ck = ?", partitionKey, clusteringKey);
            case DELETE_PARTITION ->
                SimpleStatement.newInstance("DELETE FROM " + table + " WHERE pk = ?", partitionKey);
            case TRUNCATE -> SimpleStatement.newInstance("TRUNCATE " + table);
            case CREATE_TABLE -> SimpleStatement.newInstance(WorkloadSettings.formatCreateTable(table));
            case DROP_TABLE -> SimpleStatement.newInstance("DROP TABLE " + table);
            case ADD_COLUMN -> SimpleStatement.newInstance("ALTER TABLE " + table + " ADD " + column + " bigint");
            case DROP_COLUMN -> SimpleStatement.newInstance("ALTER TABLE " + table + " DROP " + column);
        };
        return statement.setQueryTimestamp(startMicros);
    }
}
