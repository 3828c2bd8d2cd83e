package io.schemafence.testkit.workload;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import io.schemafence.testkit.workload.Operation.Kind;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Sends the caller's mutations to one table at QUORUM, and records them. Failed statements are not retried. */
public final class TableWriter {
    private static final int MAX_IN_FLIGHT_COUNT = 32;
    private static final int PAYLOAD_SIZE = 1000;

    private final CqlSession session;
    private final String table;
    private final History history = new History();
    private final Semaphore permits = new Semaphore(MAX_IN_FLIGHT_COUNT);

    /** {@code table} has the columns of {@link WorkloadSettings#formatCreateTable}, and need not exist yet. */
    public TableWriter(CqlSession session, String table) {
        this.session = session;
        this.table = table;
    }

    /** Returns without waiting for the outcome. */
    public void sendMutation(Kind kind, int partitionKey, int clusteringKey) {
        permits.acquireUninterruptibly();
        Operation operation = new Operation(
                kind,
                table,
                "",
                partitionKey,
                clusteringKey,
                PAYLOAD_SIZE,
                history.nextTimestamp(),
                Long.MAX_VALUE,
                Operation.Outcome.UNKNOWN);
        CompletableFuture<Void> unused = history.sendOperation(session, operation, ConsistencyLevel.QUORUM)
                .thenRun(permits::release);
    }

    /** Returns all mutations so far, once each has been acknowledged or has failed. */
    public List<Operation> awaitOperations() {
        permits.acquireUninterruptibly(MAX_IN_FLIGHT_COUNT);
        permits.release(MAX_IN_FLIGHT_COUNT);
        return history.getOperations();
    }
}
