package io.schemafence.testkit.workload;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchStatementBuilder;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.schemafence.testkit.workload.Operation.Kind;
import io.schemafence.testkit.workload.Operation.Outcome;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Inserts rows by batch, lightweight transaction and import. Each partition key is new and negative, so no other write supersedes them. */
public final class MixedWriter {
    private static final int PAYLOAD_SIZE = 200;
    private static final int IMPORTED_ROW_COUNT = 100;

    private final CqlSession session;
    private final History history;
    private final AtomicInteger lastPartitionKey = new AtomicInteger();

    public MixedWriter(CqlSession session, History history) {
        this.session = session;
        this.history = history;
    }

    /** Inserts the same two partitions into each of {@code tables}, and returns whether that was acknowledged. */
    public boolean sendBatch(BatchType type, List<String> tables) {
        List<Operation> inserts = Stream.generate(lastPartitionKey::decrementAndGet)
                .limit(2)
                .flatMap(key -> tables.stream().map(table -> createInsert(table, key)))
                .toList();
        BatchStatementBuilder batch = BatchStatement.builder(type);
        inserts.forEach(insert -> batch.addStatement(appendClause(insert, "USING TIMESTAMP " + insert.startMicros())));
        return history.sendStatement(session, batch.build(), inserts, ConsistencyLevel.QUORUM)
                .join();
    }

    /** Returns whether the insert was acknowledged. */
    public boolean sendConditionalInsert(String table) {
        Operation insert = createInsert(table, lastPartitionKey.decrementAndGet());
        return history.sendStatement(
                        session, appendClause(insert, "IF NOT EXISTS"), List.of(insert), ConsistencyLevel.QUORUM)
                .join();
    }

    /** Fills {@code stagingTable}. The rows count as acknowledged in {@code table} once {@code importer} has returned. */
    public void importRows(String stagingTable, String table, Runnable importer) {
        List<Operation> inserts = Stream.generate(() -> createInsert(table, lastPartitionKey.decrementAndGet()))
                .limit(IMPORTED_ROW_COUNT)
                .toList();
        history.recordOutcome(inserts, Outcome.UNKNOWN);
        inserts.stream()
                .map(Operation::toStatement)
                .forEach(statement ->
                        session.execute(statement.setQuery(statement.getQuery().replace(table, stagingTable))));
        importer.run();
        history.recordOutcome(inserts, Outcome.ACKNOWLEDGED);
    }

    private Operation createInsert(String table, int partitionKey) {
        return new Operation(
                Kind.INSERT,
                table,
                "",
                partitionKey,
                0,
                PAYLOAD_SIZE,
                history.nextTimestamp(),
                Long.MAX_VALUE,
                Outcome.UNKNOWN);
    }

    private static SimpleStatement appendClause(Operation insert, String clause) {
        SimpleStatement statement = insert.toStatement();
        return statement.setQuery(statement.getQuery() + " " + clause);
    }
}
