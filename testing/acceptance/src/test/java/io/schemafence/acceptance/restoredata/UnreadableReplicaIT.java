package io.schemafence.acceptance.restoredata;

import static io.schemafence.acceptance.restoredata.TableRows.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.protocol.id.HostId;
import io.schemafence.store.MetadataCopies;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores into a live cluster of three replicas from inputs that are damaged or exhaust a heap. No node may exit. */
class UnreadableReplicaIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        // Each backup must save three nodes, but a corrupt replica rules out --require-all-replicas.
        // A continuous backup waits a fifth of this timeout, so as long as a snapshot backup does by default.
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(3)
                .cmsCount(1)
                .putConfig("backup.unreachable_node_timeout", "50s")
                .configureNodes(TableRows::extendTimeouts)
                .configureNodes(NodeSettings.Builder::skipSchemaFlushes));
        cluster.executeDdl(TableRows.createKeyspace("shop", 3));
    }

    @Test
    void restoresAPartitionWhoseRowsTogetherExceedEveryHeap() {
        cluster.executeDdl(
                "CREATE TABLE shop.wide (k int, c int, v blob, PRIMARY KEY (k, c)) WITH compaction = {'class': 'SizeTieredCompactionStrategy', 'enabled': false}");
        ByteBuffer value = ByteBuffer.allocate(12_000_000);
        for (int row = 0; row < 40; row++) {
            cluster.executeOnNode(
                    1,
                    ConsistencyLevel.ALL,
                    "INSERT INTO shop.wide (k, c, v) VALUES (1, ?, ?)",
                    row,
                    value.putInt(0, row));
            cluster.getNodes().forEach(node -> node.flushTables("shop", "wide"));
        }

        CompletableFuture<CommandResult> restore =
                CompletableFuture.supplyAsync(() -> restoreCopy(backUpTable("wide"), "wide", "wide_copy"));
        AtomicLong peakKibibytes = new AtomicLong();
        Polling.waitUntil("the restore has ended", () -> {
            findWorker().ifPresent(worker -> peakKibibytes.accumulateAndGet(readPeakKibibytes(worker), Math::max));
            return restore.isDone();
        });
        restore.join().requireSuccess();

        // The log is merged through temporary files, so it need not exhaust the first heap.
        if (!cluster.hasImplicitLog()) {
            assertThat(cluster.getAgent(1).readLog()).contains("The SSTable worker ran out of memory");
            assertThat(peakKibibytes.get()).isGreaterThanOrEqualTo(1L << 19);
        }
        System.out.printf("Peak resident memory of a worker: %d KiB%n", peakKibibytes.get());
        assertThat(peakKibibytes.get()).isBetween(1L, 2L << 20);
        for (int row = 0; row < 40; row++) {
            ByteBuffer restored = cluster.executeOnNode(
                            row % 3 + 1,
                            ConsistencyLevel.ALL,
                            "SELECT v FROM shop.wide_copy WHERE k = 1 AND c = ?",
                            row)
                    .one()
                    .getByteBuffer(0);
            assertThat(restored.mismatch(value.putInt(0, row))).isEqualTo(-1);
        }
    }

    @Test
    void restoresAlthoughOneReplicaHadAWrongChunkOffset() throws IOException {
        List<String> expected = createTable("offsets");
        Path info = TableFiles.listTableFiles(cluster.getNode(2), "shop", "offsets").stream()
                .filter(file -> file.toString().endsWith("CompressionInfo.db"))
                .findFirst()
                .orElseThrow();
        byte[] content = Files.readAllBytes(info);
        content[content.length - 10 * Long.BYTES - 4] ^= 0x40;
        Files.write(info, content);
        // The corrupt replica gets no new base, so the backup takes its snapshot.
        cluster.invalidateBases("shop.offsets");

        // The corrupt replica cannot count, so this backup does not require all.
        restoreCopy(
                        getIdOfThreeNodeBackup(cluster.runJson("backup", "--include", "shop.offsets")),
                        "offsets",
                        "offsets_copy")
                .requireSuccess();

        assertEveryReplicaHolds("offsets_copy", expected);
        // The other methods wait until every table has its bases.
        cluster.executeDdl("DROP TABLE shop.offsets");
    }

    @ParameterizedTest
    @ValueSource(strings = {"pack", "segment", "manifest"})
    void restoresWithoutOneDamagedReplicaButNotWithoutTwo(String objectKind) throws IOException {
        List<String> expected = createTable(objectKind);
        String backupId = backUpTable(objectKind);

        List<Path> secondObjects = listObjects(backupId, 2, objectKind, objectKind);
        for (Path object : listObjects(backupId, 1, objectKind, objectKind)) {
            Files.delete(object);
        }
        restoreCopy(backupId, objectKind, objectKind + "_copy").requireSuccess();
        assertEveryReplicaHolds(objectKind + "_copy", expected);

        for (Path object : secondObjects) {
            Files.write(object, new byte[Math.toIntExact(Files.size(object))]);
        }
        CommandResult refusal = restoreCopy(backupId, objectKind, objectKind + "_uncovered");
        assertThat(refusal.exitCode()).isEqualTo(1);
        // The plan of a backup with recorded damage reads every manifest. Only staging finds a corrupt pack.
        assertThat(refusal.stdout())
                .contains(
                        "shop." + objectKind,
                        objectKind.equals("pack") ? "too few saved replicas" : "is damaged in this backup");
        assertThat(cluster.getNodes())
                .allMatch(node -> TableFiles.listDataFiles(node, "shop", objectKind + "_uncovered")
                        .isEmpty());
    }

    /** With one target replica each node reads the repository, and with three they exchange the rows. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void allowIncompleteRestoresTheOtherFilesOfTheOnlyReplica(int replicationFactor) throws IOException {
        String keyspace = "single" + replicationFactor;
        String table = keyspace + ".items";
        cluster.executeDdl(
                TableRows.createKeyspace(keyspace, 1), "CREATE TABLE " + table + " (k int PRIMARY KEY, v blob)");
        TableRows.insertBlobs(cluster, table, 0, 300, 5000);
        cluster.getNodes().forEach(node -> node.flushTables(keyspace));
        cluster.renewBases(table);
        Set<Integer> lostKeys = TableFiles.readKeys(cluster.getNode(1), keyspace, "items");
        ContinuousBackups.stopPoints(cluster);
        try {
            String firstId =
                    cluster.runJson("backup", "--include", table).get("id").asText();
            List<String> lostPacks = ContinuousBackups.readTable(cluster, firstId, table).stream()
                    .filter(stored -> stored.manifest()
                            .getHostId()
                            .equals(HostId.parse(cluster.getNode(1).getHostId()).toBytes()))
                    .flatMap(stored -> stored.listPackKeys().stream())
                    .filter(key -> !key.contains("/log-"))
                    .distinct()
                    .toList();
            TableRows.insertBlobs(cluster, table, 300, 30, 10);
            String backupId =
                    cluster.runJson("backup", "--include", table).get("id").asText();
            for (String key : lostPacks) {
                Files.delete(cluster.getRepositoryDirectory().resolve(key));
            }

            JsonNode restore = cluster.runJson(
                    "restore",
                    backupId,
                    "--allow-incomplete",
                    "--rename",
                    keyspace + "=" + keyspace + "_rest",
                    "--replication",
                    NodeSettings.DEFAULT_DATACENTER + "=" + replicationFactor);

            assertThat(lostPacks).anyMatch(restore.get("warnings").toString()::contains);
        } finally {
            cluster.runJson("schedule", "resume");
        }
        assertThat(cluster.executeOnNode(1, ConsistencyLevel.ALL, "SELECT k FROM " + keyspace + "_rest.items")
                        .map(row -> row.getInt(0))
                        .all())
                .hasSizeLessThan(330)
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 330)
                        .boxed()
                        .filter(key -> !lostKeys.contains(key))
                        .toList());
    }

    @Test
    void aNodeWhoseOwnFilesAreLostReadsTheOtherReplicas() throws IOException {
        List<String> expected = createTable("own");
        // A recovery point would record the lost packs, and the restore would be refused before it reads them.
        ContinuousBackups.stopPoints(cluster);
        try {
            String backupId = backUpTable("own");
            for (Path object : listObjects(backupId, 3, "own", "pack")) {
                Files.delete(object);
            }

            restoreCopy(backupId, "own", "own_copy", "--own-files").requireSuccess();
        } finally {
            cluster.runJson("schedule", "resume");
        }

        assertEveryReplicaHolds("own_copy", expected);
    }

    @Test
    void aRestoreObeysTheRateLimitAndSurvivesAKilledWorker() {
        List<String> expected = createTable("killed");
        cluster.renewBases("shop.killed");
        String backupId = backUpTable("killed");
        cluster.runJson("rate-limit", "500KiB/s");
        Stopwatch stopwatch = Stopwatch.createStarted();
        try {
            CompletableFuture<CommandResult> restore =
                    CompletableFuture.supplyAsync(() -> restoreCopy(backupId, "killed", "killed_copy"));
            Polling.waitUntil(
                    "the worker writes an SSTable",
                    () -> restore.isDone()
                            || TableFiles.listStagedFiles(cluster.getNode(1)).stream()
                                    .anyMatch(file -> file.toString().endsWith("Data.db")));
            findWorker().orElseThrow().destroyForcibly();
            restore.join().requireSuccess();
        } finally {
            cluster.runJson("rate-limit", "unlimited");
        }

        // Each node downloads 4.5 MB, of which the limit lets the last 256 KiB pass at once.
        assertThat(stopwatch.elapsed()).isGreaterThan(Duration.ofSeconds(8));
        assertThat(cluster.getAgent(1).readLog())
                .contains("shop.killed_copy alone. The SSTable worker exited with code 137");
        assertEveryReplicaHolds("killed_copy", expected);
    }

    @Test
    void aWorkerEndsWithItsAgent() {
        createTable("orphan");
        restoreCopy(backUpTable("orphan"), "orphan", "orphan_copy").requireSuccess();
        ProcessHandle worker = findWorker().orElseThrow();

        cluster.getAgent(1).kill();

        // A process that has ended has no command line, even before its new parent has collected it.
        Polling.waitUntil(
                "the worker has ended", () -> worker.info().arguments().isEmpty());
        cluster.getAgent(1).start();
    }

    private static Optional<ProcessHandle> findWorker() {
        return cluster.getAgent(1).findWorkers().stream().findFirst();
    }

    /** Returns 0 if the process has just ended. */
    private static long readPeakKibibytes(ProcessHandle process) {
        try {
            return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
                    .filter(line -> line.startsWith("VmHWM:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException e) {
            return 0;
        }
    }

    private static List<String> createTable(String table) {
        cluster.executeDdl("CREATE TABLE shop." + table + " (k int PRIMARY KEY, v blob) WITH read_repair = 'NONE'");
        TableRows.insertBlobs(cluster, "shop." + table, table.hashCode() / 2, 300, 5000);
        cluster.getNodes().forEach(node -> node.flushTables("shop", table));
        return readRows(cluster, "SELECT * FROM shop." + table);
    }

    private static String backUpTable(String table) {
        return getIdOfThreeNodeBackup(
                cluster.runJson("backup", "--require-all-replicas", "--include", "shop." + table));
    }

    private static String getIdOfThreeNodeBackup(JsonNode backup) {
        assertThat(backup.get("nodes")).hasSize(3);
        return backup.get("id").asText();
    }

    private static CommandResult restoreCopy(String backupId, String table, String copy, String... options) {
        CompletableFuture<CommandResult> restore = cluster.getCli()
                .runAsync(Stream.concat(
                                Stream.of(
                                        "restore",
                                        backupId,
                                        "--json",
                                        "--include",
                                        "shop." + table,
                                        "--rename",
                                        "shop." + table + "=shop." + copy),
                                Stream.of(options))
                        .toArray(String[]::new));
        Polling.waitUntil(
                "the restore or a node has ended",
                () -> restore.isDone() || cluster.getRunningNodes().size() < 3);
        assertThat(cluster.getRunningNodes()).hasSize(3);
        return restore.join();
    }

    /** Returns the node's objects of one kind that the backup wrote or that hold the table's log, with their copies. */
    private static List<Path> listObjects(String backupId, int nodeNumber, String table, String kind) {
        HostId hostId = HostId.parse(cluster.getNode(nodeNumber).getHostId());
        List<String> prefixes = new ArrayList<>(List.of(hostId + "/" + backupId + "/"));
        for (ContinuousBackups.StoredTable stored : ContinuousBackups.readTable(cluster, backupId, "shop." + table)) {
            if (stored.manifest().getHostId().equals(hostId.toBytes())) {
                prefixes.addAll(stored.listPackKeys());
                prefixes.addAll(stored.segmentKeys());
                stored.manifest().getLogRunsList().stream()
                        .filter(run -> run.hasIndex())
                        .forEach(run -> prefixes.add(run.getIndex().getKey()));
            }
        }
        List<Path> objects = TableFiles.listFiles(cluster.getRepositoryDirectory()).stream()
                .filter(file -> file.getFileName().toString().startsWith(kind)
                        && prefixes.stream()
                                .anyMatch(prefix -> prefix.endsWith("/")
                                        ? file.toString().contains(prefix)
                                        : MetadataCopies.getOriginalKey(file.toString())
                                                .endsWith(prefix)))
                .toList();
        assertThat(objects).isNotEmpty();
        return objects;
    }

    private static void assertEveryReplicaHolds(String table, List<String> expected) {
        assertThat(readRows(cluster, "SELECT * FROM shop." + table)).isEqualTo(expected);
        assertThat(cluster.getNodes())
                .allSatisfy(node -> assertThat(TableFiles.sumSizes(TableFiles.listDataFiles(node, "shop", table)))
                        .isBetween(1_500_000L, 1_600_000L));
    }
}
