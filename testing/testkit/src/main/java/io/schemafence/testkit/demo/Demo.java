package io.schemafence.testkit.demo;

import static com.google.common.base.Preconditions.checkState;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.testkit.checker.BackupWindow;
import io.schemafence.testkit.checker.CheckReport;
import io.schemafence.testkit.checker.RestoreChecker;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.cluster.SubnetReservation;
import io.schemafence.testkit.process.Directories;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import io.schemafence.testkit.workload.History;
import io.schemafence.testkit.workload.Workload;
import io.schemafence.testkit.workload.WorkloadSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** Backs up a cluster under load twice, destroys it, restores into a new one and checks every row. */
public final class Demo implements AutoCloseable {
    private static final int NODE_COUNT = 3;
    private static final int INITIAL_WRITE_COUNT = 20_000;
    private static final int SCHEMA_CHANGES_PER_BACKUP = 4;
    private static final WorkloadSettings WORKLOAD =
            new WorkloadSettings(1, 2, 10, 100_000, 500, 200, Duration.ofMillis(500), 0);

    /** The figures of a demo. The backups are the JSON documents of the {@code backup} command. */
    public record Result(
            JsonNode firstBackup,
            JsonNode incrementalBackup,
            long writeCount,
            long schemaChangeCount,
            int checkedTableCount,
            long checkedRowCount) {}

    private final Consumer<String> progress;
    private final Path directory = Unchecked.call(() -> Files.createTempDirectory("schemafence-demo"));
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private boolean closed;

    /** Reports each step to {@code progress}, one line per call. */
    public Demo(Consumer<String> progress) {
        this.progress = progress;
    }

    /** Throws if a step fails or a restored row is wrong. */
    public Result run() {
        LocalCluster source = startCluster("source");
        JsonNode firstBackup;
        JsonNode incrementalBackup;
        BackupWindow window;
        CqlSession session = source.openSession();
        Workload workload = new Workload(session, WORKLOAD);
        try (session;
                workload) {
            loadData(source, workload);
            awaitSchemaChanges(workload);
            firstBackup = runBackup(source, "first");
            awaitBases(source);
            awaitSchemaChanges(workload);
            long requestMicros = workload.getHistory().nextTimestamp();
            incrementalBackup = runBackup(source, "incremental");
            window =
                    BackupWindow.fromBackup(requestMicros, workload.getHistory().nextTimestamp(), incrementalBackup);
        }
        destroyCluster(source);

        CheckReport report = restoreAndCheck(incrementalBackup.path("id").asText(), workload.getHistory(), window);
        return new Result(
                firstBackup,
                incrementalBackup,
                workload.getAcknowledgedWriteCount(),
                workload.getAcknowledgedSchemaChangeCount(),
                report.tableCount(),
                report.rowCount());
    }

    /** Kills every process and deletes every file. Another thread may call it while {@link #run} is in progress. */
    @Override
    public synchronized void close() {
        closed = true;
        while (!resources.isEmpty()) {
            Unchecked.run(resources.pop()::close);
        }
        Directories.deleteRecursively(directory);
    }

    private synchronized void destroyCluster(LocalCluster source) {
        progress.accept("Destroying the source cluster: processes, disks and credentials");
        source.close();
        Directories.deleteRecursively(source.getDirectory());
    }

    private void loadData(LocalCluster source, Workload workload) {
        progress.accept("Sending " + INITIAL_WRITE_COUNT + " writes to " + WORKLOAD.tableCount() + " tables");
        workload.createSchema(NODE_COUNT);
        source.awaitSchemaAgreement();
        workload.sendWrites(INITIAL_WRITE_COUNT);
        source.getNodes().forEach(node -> WORKLOAD.getKeyspaceNames().forEach(node::flushTables));
        progress.accept("Starting writes, deletes and schema changes, which continue during both backups");
        workload.start();
    }

    private static void awaitSchemaChanges(Workload workload) {
        long expectedCount = workload.getAcknowledgedSchemaChangeCount() + SCHEMA_CHANGES_PER_BACKUP;
        Polling.waitUntil(
                expectedCount + " schema changes are acknowledged",
                () -> workload.getAcknowledgedSchemaChangeCount() >= expectedCount);
    }

    private void awaitBases(LocalCluster source) {
        progress.accept("Waiting until every node has stored its bases and stores its commit log");
        Polling.waitUntil(
                "every node has bases",
                () -> source.getCli()
                                .run("status", "--json")
                                .parseJson()
                                .at("/continuous/nodes")
                                .valueStream()
                                .filter(node -> node.path("base_count").asInt() > 0)
                                .count()
                        == NODE_COUNT);
    }

    private JsonNode runBackup(LocalCluster source, String label) {
        progress.accept("Taking the " + label + " backup");
        return source.getCli().runJson("backup");
    }

    private CheckReport restoreAndCheck(String backupId, History history, BackupWindow window) {
        LocalCluster target = startCluster("target");
        progress.accept("Restoring " + backupId + " from the repository");
        target.getCli().runJson("restore", backupId);
        progress.accept("Checking every row against the record of acknowledged writes");
        try (CqlSession session = target.openSession()) {
            return new RestoreChecker(session, ConsistencyLevel.ONE)
                    .checkRestore(history.getOperations(), window)
                    .requireNoViolation();
        }
    }

    private LocalCluster startCluster(String name) {
        progress.accept(
                "Starting the " + name + " cluster: " + NODE_COUNT + " Cassandra nodes, their agents and a manager");
        LocalCluster cluster = createCluster(name);
        cluster.start();
        return cluster;
    }

    private synchronized LocalCluster createCluster(String name) {
        checkState(!closed, "the demo was interrupted");
        SubnetReservation reservation = SubnetReservation.reserveSubnet();
        resources.push(reservation);
        LocalCluster cluster = LocalCluster.create(
                directory.resolve(name),
                ClusterSettings.builder()
                        .subnet(reservation.getSubnet())
                        .nodeCount(NODE_COUNT)
                        .continuous(true)
                        .repository(directory.resolve("repository").toUri())
                        .configureNodes(NodeSettings.Builder::skipSyncCalls)
                        .build());
        resources.push(cluster);
        return cluster;
    }
}
