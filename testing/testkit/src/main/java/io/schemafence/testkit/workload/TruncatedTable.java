package io.schemafence.testkit.workload;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.workload.Operation.Kind;

/**
 * A table whose rows are written at ALL, so that a later TRUNCATE must remove them. That holds only while no node
 * streams, because a stream can deliver the rows after the truncation. Not thread-safe.
 */
public final class TruncatedTable {
    private static final int ROWS_PER_STEP = 4;
    private static final int PAYLOAD_SIZE = 512;

    private final CqlSession session;
    private final History history;
    private final String table;
    private int stepCount;

    public TruncatedTable(CqlSession session, History history, String keyspace) {
        this.session = session;
        this.history = history;
        this.table = keyspace + ".truncated";
    }

    public void createTable() {
        Polling.waitUntil(table + " is created", () -> executeOperation(Kind.CREATE_TABLE, 0));
    }

    /** Inserts a new partition. Every second call truncates the table first. */
    public void runStep() {
        if (++stepCount % 2 == 0) {
            executeOperation(Kind.TRUNCATE, 0);
        }
        for (int clusteringKey = 0; clusteringKey < ROWS_PER_STEP; clusteringKey++) {
            executeOperation(Kind.INSERT, clusteringKey);
        }
    }

    private boolean executeOperation(Kind kind, int clusteringKey) {
        Operation operation = new Operation(
                kind,
                table,
                "",
                stepCount,
                clusteringKey,
                PAYLOAD_SIZE,
                history.nextTimestamp(),
                Long.MAX_VALUE,
                Operation.Outcome.UNKNOWN);
        return history.sendOperation(session, operation, ConsistencyLevel.ALL).join();
    }
}
