package io.schemafence.testkit.workload;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import io.schemafence.testkit.workload.Operation.Kind;
import io.schemafence.testkit.workload.SchemaChanger.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Skewed inserts, deletes and schema changes on a session that the caller owns. Failed statements are not retried. */
public final class Workload implements AutoCloseable {
    private static final int MAX_IN_FLIGHT_COUNT = 512;
    private static final int MAX_BULK_IN_FLIGHT_COUNT = 64;
    private static final int ROWS_PER_PARTITION = 8;

    private final CqlSession session;
    private final WorkloadSettings settings;
    private final List<String> tableNames;
    private final Random random;
    private final History history = new History();
    private final SchemaChanger schemaChanger;
    private final Semaphore inFlightPermits = new Semaphore(MAX_IN_FLIGHT_COUNT);
    private final AtomicLong acknowledgedWriteCount = new AtomicLong();
    private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(2);
    private final List<Future<?>> tasks = new ArrayList<>();

    public Workload(CqlSession session, WorkloadSettings settings) {
        this.session = session;
        this.settings = settings;
        this.tableNames = settings.getTableNames();
        this.random = new Random(settings.seed());
        this.schemaChanger = new SchemaChanger(session, history, settings);
    }

    /** Creates the keyspaces and permanent tables that do not exist yet. */
    public void createSchema(int replicationFactor) {
        for (String keyspace : settings.getKeyspaceNames()) {
            session.execute("CREATE KEYSPACE IF NOT EXISTS " + keyspace
                    + " WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': "
                    + replicationFactor + "}");
        }
        for (String table : tableNames) {
            Polling.waitUntil(
                    table + " is created", () -> schemaChanger.sendChange(Kind.CREATE_TABLE, new Target(table, "")));
        }
    }

    /** Starts the writes and schema changes in the background. */
    public void start() {
        tasks.add(executor.scheduleAtFixedRate(
                () -> sendWrite(inFlightPermits),
                0,
                TimeUnit.SECONDS.toNanos(1) / settings.writesPerSecond(),
                TimeUnit.NANOSECONDS));
        if (!settings.schemaChangeInterval().isZero()) {
            tasks.add(executor.scheduleWithFixedDelay(
                    schemaChanger::changeSchema,
                    0,
                    settings.schemaChangeInterval().toNanos(),
                    TimeUnit.NANOSECONDS));
        }
    }

    /** Sends {@code writeCount} writes as fast as the cluster answers, and waits for their outcomes. */
    public void sendWrites(long writeCount) {
        Semaphore permits = new Semaphore(MAX_BULK_IN_FLIGHT_COUNT);
        for (long index = 0; index < writeCount; index++) {
            sendWrite(permits);
        }
        permits.acquireUninterruptibly(MAX_BULK_IN_FLIGHT_COUNT);
    }

    /** Executes one random schema change and waits for its outcome. */
    public void changeSchema() {
        schemaChanger.changeSchema();
    }

    /** Cassandra flushes all tables when it drops one, so memtables live long only while drops are disabled. */
    public void setTableDropsEnabled(boolean enabled) {
        schemaChanger.setTableDropsEnabled(enabled);
    }

    /** Returns when no schema change is in flight. Cassandra can fail a stream whose table changes. */
    public void setSchemaChangesPaused(boolean paused) {
        schemaChanger.setPaused(paused);
    }

    public History getHistory() {
        return history;
    }

    public long getAcknowledgedWriteCount() {
        return acknowledgedWriteCount.get();
    }

    public long getAcknowledgedSchemaChangeCount() {
        return schemaChanger.getAcknowledgedCount();
    }

    /** Stops sending, waits for the outstanding outcomes, and throws if a background task ended with an exception. */
    @Override
    public void close() {
        executor.shutdown();
        Polling.waitUntil(
                "the workload has stopped",
                () -> executor.isTerminated() && inFlightPermits.availablePermits() == MAX_IN_FLIGHT_COUNT);
        tasks.stream().filter(task -> !task.isCancelled()).forEach(task -> Unchecked.run(task::get));
    }

    private void sendWrite(Semaphore permits) {
        permits.acquireUninterruptibly();
        CompletableFuture<Void> unused = history.sendOperation(
                        session,
                        generateWrite(),
                        random.nextDouble() >= settings.consistencyOneFraction()
                                ? ConsistencyLevel.QUORUM
                                : ConsistencyLevel.ONE)
                .thenAccept(acknowledged -> {
                    acknowledgedWriteCount.addAndGet(acknowledged ? 1 : 0);
                    permits.release();
                });
    }

    /** A third of the writes go to new tables and columns, which is where a stale schema shows. */
    private Operation generateWrite() {
        List<Target> targets = schemaChanger.getTargets();
        Target target = !targets.isEmpty() && random.nextInt(3) == 0
                ? targets.get(random.nextInt(targets.size()))
                : new Target(tableNames.get(drawZipfIndex(tableNames.size())), "");
        int percentile = random.nextInt(100);
        Kind deletion = percentile < 2 ? Kind.DELETE_PARTITION : Kind.DELETE_ROW;
        return new Operation(
                percentile < 10 ? deletion : Kind.INSERT,
                target.table(),
                target.column(),
                drawZipfIndex(settings.partitionCount()),
                random.nextInt(ROWS_PER_PARTITION),
                settings.payloadSize(),
                history.nextTimestamp(),
                Long.MAX_VALUE,
                Operation.Outcome.UNKNOWN);
    }

    /** Inverts the continuous form of the Zipf distribution with exponent 1. */
    private int drawZipfIndex(int count) {
        return Math.min(count, (int) Math.pow(count + 1.0, random.nextDouble())) - 1;
    }
}
