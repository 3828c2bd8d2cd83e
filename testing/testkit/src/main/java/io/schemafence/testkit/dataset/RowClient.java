package io.schemafence.testkit.dataset;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.google.common.collect.Streams;
import dev.failsafe.Failsafe;
import dev.failsafe.FailsafeExecutor;
import dev.failsafe.RetryPolicy;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Reads and writes generated rows at {@code QUORUM}. Every idempotent request is retried.
 *
 * <p>The session keeps no schema metadata and prepares statements only for the busiest tables,
 * since both cost the driver time for each table and node.
 */
public final class RowClient implements AutoCloseable {
    private static final int WRITE_CONCURRENCY = 128;
    /** The number of tables with prepared statements, multiplied by the number of nodes. */
    private static final int MAX_PREPARATION_COUNT = 12_000;

    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final ScheduledExecutorService retryExecutor = Executors.newScheduledThreadPool(2);
    private final FailsafeExecutor<Object> retries = Failsafe.with(RetryPolicy.builder()
                    .withBackoff(Duration.ofMillis(100), Duration.ofSeconds(5))
                    .withMaxAttempts(30)
                    .build())
            .with(retryExecutor);
    private final Map<String, CompletableFuture<PreparedStatement>> preparedStatements = new ConcurrentHashMap<>();
    private final CqlSession session;
    private final int preparedTableCount;

    public RowClient(InetSocketAddress contactPoint) {
        DriverConfigLoader configuration = DriverConfigLoader.programmaticBuilder()
                .withString(DefaultDriverOption.LOAD_BALANCING_POLICY_CLASS, "DcInferringLoadBalancingPolicy")
                .withString(DefaultDriverOption.PROTOCOL_VERSION, "V4")
                .withString(DefaultDriverOption.REQUEST_CONSISTENCY, ConsistencyLevel.QUORUM.name())
                .withBoolean(DefaultDriverOption.METADATA_SCHEMA_ENABLED, false)
                .withBoolean(DefaultDriverOption.METADATA_TOKEN_MAP_ENABLED, false)
                .withBoolean(DefaultDriverOption.REQUEST_LOG_WARNINGS, false)
                .withDuration(DefaultDriverOption.CONTROL_CONNECTION_AGREEMENT_TIMEOUT, Duration.ZERO)
                .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, TIMEOUT)
                .withDuration(DefaultDriverOption.CONNECTION_INIT_QUERY_TIMEOUT, TIMEOUT)
                .withDuration(DefaultDriverOption.CONTROL_CONNECTION_TIMEOUT, TIMEOUT)
                .withInt(DefaultDriverOption.NETTY_IO_SHUTDOWN_QUIET_PERIOD, 0)
                .withInt(DefaultDriverOption.NETTY_ADMIN_SHUTDOWN_QUIET_PERIOD, 0)
                .build();
        session = CqlSession.builder()
                .addContactPoints(List.of(contactPoint))
                .withConfigLoader(configuration)
                .build();
        preparedTableCount =
                MAX_PREPARATION_COUNT / session.getMetadata().getNodes().size();
    }

    /** Writes the rows of {@code prefix} whose sequence number passes {@code filter}, and waits for all acknowledgements. */
    public void writeRows(StreamPrefix prefix, LongPredicate filter) {
        Semaphore permits = new Semaphore(WRITE_CONCURRENCY);
        AtomicReference<Throwable> firstFailure = new AtomicReference<>();
        for (long sequence = 0; sequence < prefix.rowCount() && firstFailure.get() == null; sequence++) {
            if (filter.test(sequence)) {
                permits.acquireUninterruptibly();
                var unused = writeRow(prefix.stream(), sequence).whenComplete((result, failure) -> {
                    firstFailure.compareAndSet(null, failure);
                    permits.release();
                });
            }
        }
        permits.acquireUninterruptibly(WRITE_CONCURRENCY);
        if (firstFailure.get() != null) {
            throw new IllegalStateException(
                    "a write of stream " + prefix.stream().getId() + " failed: " + firstFailure.get(),
                    firstFailure.get());
        }
    }

    CompletableFuture<?> writeRow(RowStream stream, long sequence) {
        if (stream.isIncrement(sequence)) {
            return Counters.incrementCounter(this, stream, sequence);
        }
        RowWrite write = RowWrite.of(stream, sequence);
        return executeOnTable(write.tableIndex(), write.query(), write.values().toArray());
    }

    CompletableFuture<?> readRow(RowStream stream, long sequence) {
        long rowNumber = stream.getRowNumber(sequence);
        int tableIndex = stream.getTableIndex(rowNumber);
        return executeOnTable(
                tableIndex,
                "SELECT payload FROM " + Dataset.getQualifiedName(tableIndex) + RowWrite.ROW_CONDITION,
                stream.getKey(rowNumber),
                stream.getId(),
                rowNumber);
    }

    /** Executes an idempotent statement. */
    public CompletableFuture<AsyncResultSet> executeStatement(String statement) {
        return executeWithRetries(SimpleStatement.newInstance(statement));
    }

    /** Reports whether the peers of one node, dead ones included, show one schema version at this moment. */
    public boolean hasSchemaAgreement() {
        AsyncResultSet peers =
                executeStatement("SELECT schema_version FROM system.peers_v2").join();
        return Streams.stream(peers.currentPage())
                        .map(row -> row.getUuid(0))
                        .distinct()
                        .count()
                <= 1;
    }

    void scanRows(String query, Consumer<Row> consumer) {
        scanRows(SimpleStatement.newInstance(query), consumer);
    }

    void scanRows(SimpleStatement query, Consumer<Row> consumer) {
        SimpleStatement statement = query.setPageSize(200);
        do {
            AsyncResultSet page = executeWithRetries(statement).join();
            page.currentPage().forEach(consumer);
            statement = statement.setPagingState(page.getExecutionInfo().getPagingState());
        } while (statement.getPagingState() != null);
    }

    private CompletableFuture<AsyncResultSet> executeOnTable(int tableIndex, String query, Object... values) {
        if (tableIndex >= preparedTableCount) {
            return executeWithRetries(SimpleStatement.newInstance(query, values));
        }
        return executePrepared(query, values);
    }

    CompletableFuture<AsyncResultSet> executePrepared(String query, Object... values) {
        return prepareStatement(query).thenCompose(prepared -> executeWithRetries(prepared.bind(values)));
    }

    /** Executes a statement that is not idempotent. */
    CompletableFuture<AsyncResultSet> executeOnce(String query, Object... values) {
        return prepareStatement(query).thenCompose(prepared -> session.executeAsync(prepared.bind(values)));
    }

    CompletableFuture<AsyncResultSet> executeOnce(Statement<?> statement) {
        return session.executeAsync(statement).toCompletableFuture();
    }

    /** Repeats an idempotent request until it succeeds. */
    CompletableFuture<AsyncResultSet> retryRequest(Supplier<CompletableFuture<AsyncResultSet>> request) {
        return retries.getStageAsync(request::get);
    }

    private CompletableFuture<PreparedStatement> prepareStatement(String query) {
        return preparedStatements.computeIfAbsent(
                query, key -> retries.getStageAsync(() -> session.prepareAsync(query)));
    }

    private CompletableFuture<AsyncResultSet> executeWithRetries(Statement<?> statement) {
        return executeOnce(statement).exceptionallyCompose(failure -> retryRequest(() -> executeOnce(statement)));
    }

    @Override
    public void close() {
        retryExecutor.shutdownNow();
        session.close();
    }
}
