package io.schemafence.acceptance.continuous;

import static io.schemafence.acceptance.continuous.ContinuousBackups.assertRestoresTable;
import static io.schemafence.acceptance.continuous.ContinuousBackups.assertUsedLog;
import static io.schemafence.acceptance.continuous.ContinuousBackups.awaitBases;
import static io.schemafence.acceptance.continuous.ContinuousBackups.readRows;
import static io.schemafence.acceptance.continuous.ContinuousBackups.readTable;
import static io.schemafence.acceptance.continuous.ContinuousBackups.restoreRows;
import static io.schemafence.acceptance.continuous.ContinuousBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.repository.Repository;
import io.schemafence.repository.encryption.Keysets;
import io.schemafence.repository.manifest.DataEntries;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import io.schemafence.store.s3.S3ObjectStore;
import io.schemafence.store.s3.S3Settings;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.fault.TcpProxy;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.s3.S3Server;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bases, log, cut and restore on one node, with an encrypted repository on S3. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ContinuousBackupIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String ORDERS = "shop.orders";
    private static final String IDLE = "shop.idle";
    private static final String COUNTERS = "shop.counters";
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    private static TestCluster cluster;
    private static ServiceProcess agent;
    private static TcpProxy agentLink;
    private static ObjectStore bucket;
    private static int nextKey;

    @BeforeAll
    static void startCluster() throws IOException {
        S3Server server = FIXTURE.startS3Proxy();
        Path keyFile = FIXTURE.createDirectory().resolve("keyset.json");
        var unused = Keysets.createKeyFile(keyFile);
        bucket = FIXTURE.registerResource(new S3ObjectStore(
                server.getRepositoryUri("continuous"),
                S3Settings.forEndpoint(server.getEndpoint(), S3Server.ACCESS_KEY, S3Server.SECRET_KEY)));
        agentLink = FIXTURE.registerResource(new TcpProxy(
                FIXTURE.reserveSubnet() + ".1",
                0,
                new InetSocketAddress(
                        server.getEndpoint().getHost(), server.getEndpoint().getPort())));
        cluster = FIXTURE.createCluster(settings -> server.configureCluster(settings, "continuous")
                .nodeCount(1)
                .continuous(true)
                .putConfig("repository.encryption_key_file", keyFile.toString()));
        agent = cluster.getAgent(1);
        agent.putConfig("repository.s3.endpoint", agentLink.getHttpEndpoint().toString());
        cluster.start();
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
                "CREATE TABLE " + ORDERS + " (k int PRIMARY KEY, v text)",
                "CREATE TABLE " + IDLE + " (k int PRIMARY KEY, v text)",
                "CREATE TABLE " + COUNTERS + " (k int PRIMARY KEY, n counter)");
        cluster.executeCql("INSERT INTO " + IDLE + " (k, v) VALUES (1, 'constant')");
        changeRows();
        cluster.getNode(1).flushTables("shop");
        changeRows();
        takeBackup(cluster);
    }

    @BeforeEach
    void writeAfterBases() {
        awaitBases(cluster);
        changeRows();
    }

    @Test
    @Order(1)
    void restoreAppliesTheLogUpToTheCut() {
        cluster.getNode(1).flushTables("shop");
        cluster.getNode(1).compactTables("shop");
        cluster.executeDdl("ALTER TABLE " + ORDERS + " ADD note text");
        cluster.executeCql("UPDATE " + ORDERS + " SET note = 'new column' WHERE k = 2");
        List<String> expectedOrders = readRows(cluster, ORDERS);
        List<String> expectedCounters = readRows(cluster, COUNTERS);

        String id = takeBackup(cluster);
        changeRows();

        assertUsedLog(cluster, id, ORDERS);
        assertUsedLog(cluster, id, COUNTERS);
        assertThat(readTable(cluster, id, IDLE).get(0).base()).isPresent();
        cluster.runJson("verify", id, "--read-data");
        assertThat(restoreRows(cluster, id, ORDERS)).isEqualTo(expectedOrders);
        assertThat(restoreRows(cluster, id, COUNTERS)).isEqualTo(expectedCounters);
        assertRestoresTable(cluster, id, IDLE);
    }

    @Test
    void restoreReadsAMergedRun() {
        // Each cut stores a run, so only a merged run contains several.
        Set<Long> cutPositions = new HashSet<>();
        String id;
        List<LogRun> runs;
        do {
            assertThat(cutPositions).as("cuts without a merge").hasSizeLessThan(64);
            // A merge references large entries, and copies small ones.
            String value = "x".repeat(cutPositions.size() % 4 == 0 ? 100_000 : 10);
            cluster.executeCql("INSERT INTO " + ORDERS + " (k, v) VALUES (?, ?)", -1000 - cutPositions.size(), value);
            id = takeBackup(cluster, "--include", ORDERS);
            NodeManifest manifest = readTable(cluster, id, ORDERS).get(0).manifest();
            cutPositions.add(manifest.getCut().getPosition());
            runs = manifest.getLogRunsList();
        } while (runs.stream()
                .noneMatch(run -> cutPositions.stream()
                                .filter(position -> position > run.getStart() && position <= run.getEnd())
                                .count()
                        > 4));

        assertUsedLog(cluster, id, ORDERS);
        cluster.runJson("verify", id, "--read-data");
        assertRestoresTable(cluster, id, ORDERS);
    }

    @Test
    void partialBackupHasNoOtherTable() {
        String id = takeBackup(cluster, "--include", IDLE);

        ContinuousBackups.StoredTable orders = readTable(cluster, id, ORDERS).get(0);
        assertThat(orders.manifest().hasCut()).isTrue();
        assertThat(orders.base()).isEmpty();
        assertThat(orders.dataEntries()).isEmpty();
        assertThat(cluster.runCli("restore", id, "--include", ORDERS, "--rename", ORDERS + "=shop.absent")
                        .exitCode())
                .isNotZero();
    }

    @Test
    void mergedRunRestoresTheTablesThatShareItsExtents() {
        String id = await("a backup has a merged run")
                .atMost(TIMEOUT)
                .until(
                        () -> {
                            changeRows();
                            cluster.executeCql("INSERT INTO " + IDLE + " (k, v) VALUES (?, 'merged')", ++nextKey);
                            return takeBackup(cluster);
                        },
                        backupId -> readTable(cluster, backupId, ORDERS).get(0).manifest().getLogRunsList().stream()
                                .anyMatch(
                                        run -> ObjectKeys.hasKind(run.getIndex().getKey(), "segment")));

        assertUsedLog(cluster, id, ORDERS);
        cluster.runJson("verify", id, "--read-data");
        assertRestoresTable(cluster, id, ORDERS);
        assertRestoresTable(cluster, id, IDLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"run", "base"})
    void lostObjectCausesASnapshotThatYieldsABase(String owner) {
        ContinuousBackups.StoredTable stored =
                readTable(cluster, takeBackup(cluster), ORDERS).get(0);
        DataEntry entry = (owner.equals("run") ? stored.logEntries() : stored.dataEntries()).get(0);
        bucket.delete(List.of(DataEntries.listExtents(entry).get(0).getBlob().getKey()));

        String id = takeBackup(cluster);

        assertThat(findBase(id)).isNotEqualTo(stored.base());
        cluster.runJson("verify", id, "--read-data");
        assertNextBackupRestoresFromLog();
    }

    @ParameterizedTest
    @ValueSource(strings = {"run", "base"})
    void corruptPackFailsTheRestoreAndIsNotReused(String owner) {
        String damagedId = takeBackup(cluster);
        ContinuousBackups.StoredTable stored =
                readTable(cluster, damagedId, ORDERS).get(0);
        DataEntry entry = Iterables.getLast(owner.equals("run") ? stored.logEntries() : stored.dataEntries());
        DataEntries.listExtents(entry).stream()
                .map(extent -> extent.getBlob().getKey())
                .distinct()
                .forEach(ContinuousBackupIT::corruptObject);

        assertRestoreFailsAndNextBackupIsIntact(damagedId);
    }

    private static void assertRestoreFailsAndNextBackupIsIntact(String damagedId) {
        CommandResult restore =
                cluster.runCli("restore", damagedId, "--include", ORDERS, "--rename", ORDERS + "=shop.corrupt");

        // An unfinished table would make later backups incomplete.
        cluster.executeDdl("DROP TABLE IF EXISTS shop.corrupt");
        assertThat(restore.exitCode()).as("%s", restore).isOne();
        assertThat(readStatus(damagedId)).isEqualTo("damaged");
        // The restore has recorded only the first corrupt pack.
        assertThat(cluster.runCli("verify", damagedId, "--read-data").exitCode())
                .isOne();
        String id = takeBackup(cluster);
        cluster.runJson("verify", id, "--read-data");
        assertRestoresTable(cluster, id, ORDERS);
    }

    /** A run's index is in its pack, which has no copy. {@code RunMergerTest} covers the copy of a merged run's index. */
    @Test
    void corruptIndexOfARunFailsTheRestoreAndIsNotReused() {
        String damagedId = takeBackup(cluster);
        assertUsedLog(cluster, damagedId, ORDERS);
        BlobReference index = Iterables.getLast(Iterables.filter(
                        readTable(cluster, damagedId, ORDERS).get(0).manifest().getLogRunsList(), LogRun::hasIndex))
                .getIndex();
        byte[] pack = bucket.get(index.getKey());
        // The last block of the encryption holds the index.
        pack[pack.length - 1] ^= 1;
        bucket.put(index.getKey(), pack);

        assertRestoreFailsAndNextBackupIsIntact(damagedId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runWhoseUploadIsInterruptedIsStoredAgain(boolean killsAgent) {
        String table = "shop.interrupted";
        cluster.executeDdl("CREATE TABLE " + table + " (k int PRIMARY KEY, v blob)");
        awaitBases(cluster);
        Optional<TableBase> base = await("a backup has a base of " + table)
                .atMost(TIMEOUT)
                .until(
                        () -> readTable(cluster, takeBackup(cluster), table)
                                .get(0)
                                .base(),
                        Optional::isPresent);
        byte[] value = new byte[4 << 20];
        new Random(1).nextBytes(value);
        agentLink.setUploadRate(64 << 10);
        try {
            cluster.executeCql("INSERT INTO " + table + " (k, v) VALUES (0, ?)", ByteBuffer.wrap(value));
            long initialBytes = agentLink.getUploadedBytes();
            await().atMost(TIMEOUT).until(() -> agentLink.getUploadedBytes() - initialBytes > value.length / 16);
            if (killsAgent) {
                agent.kill();
            }
        } finally {
            agentLink.closeConnections();
            agentLink.setUploadRate(Double.MAX_VALUE);
        }
        agent.start();

        String id = takeBackup(cluster);

        assertThat(readTable(cluster, id, table).get(0).base()).isPresent().isEqualTo(base);
        cluster.runJson("verify", id, "--read-data");
        assertRestoresTable(cluster, id, table);
        cluster.executeDdl("DROP TABLE " + table);
    }

    @Test
    void killedAgentKeepsItsBases() {
        Optional<TableBase> base = findBase(takeBackup(cluster));
        agent.kill();
        changeRows();
        agent.start();

        assertThat(findBase(assertNextBackupRestoresFromLog())).isEqualTo(base);
    }

    @Test
    void oldOrEmptyStateDirectoryLosesNoRow() throws IOException {
        Map<Path, byte[]> oldFiles = new HashMap<>();
        agent.kill();
        for (Path file : listStateFiles()) {
            oldFiles.put(file, Files.readAllBytes(file));
            Files.delete(file);
        }
        changeRows();
        agent.start();
        assertRestoresTable(cluster, takeBackup(cluster), ORDERS);

        agent.kill();
        for (Map.Entry<Path, byte[]> file : oldFiles.entrySet()) {
            // The agent deletes the directory of its warm-up, which the first kill may have interrupted.
            MoreFiles.createParentDirectories(file.getKey());
            Files.write(file.getKey(), file.getValue());
        }
        changeRows();
        agent.start();
        assertRestoresTable(cluster, takeBackup(cluster), ORDERS);
    }

    @Test
    void nodeWhoseMachineHasCrashedGetsNewBases() throws IOException {
        TableBase oldBase = findBase(takeBackup(cluster)).orElseThrow();
        changeRows();
        cluster.getNode(1).kill();
        TableJournals.changeBootId(cluster.getNode(1));
        cluster.getNode(1).start();
        cluster.awaitConnectivity();
        assertRestoresTable(cluster, takeBackup(cluster), ORDERS);

        awaitBases(cluster);

        assertThat(findBase(assertNextBackupRestoresFromLog()).orElseThrow().getGeneration())
                .isNotEqualTo(oldBase.getGeneration());
    }

    @Test
    void spoolReplacesTheSegmentsInAStoreOutageAndOutlastsTheAgent() throws IOException {
        Optional<TableBase> base = findBase(takeBackup(cluster));
        Path links = cluster.getNode(1).getStorageDirectory().resolve("commitlog/schemafence-links");
        Path spool = agent.getStateDirectory().resolve("log/spool");
        agentLink.setBlocked(true);
        try {
            cluster.executeDdl("CREATE TABLE shop.padding (k int PRIMARY KEY, v text)");
            // More than the agent keeps in memory.
            for (int index = 0; index < 70; index++) {
                cluster.executeCql("INSERT INTO shop.padding (k, v) VALUES (0, ?)", "x".repeat(1 << 20));
                cluster.executeCql("INSERT INTO " + ORDERS + " (k, v) VALUES (?, 'spooled')", nextKey++);
            }
            List<Path> writtenSegments = MoreFiles.listFiles(links);
            cluster.executeDdl("DROP TABLE shop.padding");
            await().atMost(TIMEOUT).until(() -> {
                // The uploads fail without their timeout.
                agentLink.closeConnections();
                return writtenSegments.stream().noneMatch(Files::exists);
            });
            assertThat(spool).isNotEmptyDirectory();
            agent.kill();
        } finally {
            agentLink.setBlocked(false);
            agentLink.closeConnections();
        }
        agent.start();
        awaitBases(cluster);

        String id = takeBackup(cluster);

        assertThat(findBase(id)).isPresent().isEqualTo(base);
        assertRestoresTable(cluster, id, ORDERS);
        // The spool can end after the first cut, with marks that only a cut stores promptly.
        takeBackup(cluster);
        await().atMost(TIMEOUT).untilAsserted(() -> assertThat(spool).isEmptyDirectory());
    }

    @Test
    void backupThatStartsInAStoreOutageKeepsTheBases() {
        Optional<TableBase> base = findBase(takeBackup(cluster));
        agentLink.setBlocked(true);
        String id;
        try {
            changeRows();
            id = cluster.runJson("backup", "--detach").path("id").asText();
            await().atMost(TIMEOUT)
                    .until(() -> cluster.runJson("show", id)
                            .at("/nodes/0/snapshot_epoch")
                            .isNumber());
            assertThat(readStatus(id)).isEqualTo("running");
        } finally {
            agentLink.setBlocked(false);
            agentLink.closeConnections();
        }

        assertThat(await().atMost(TIMEOUT).until(() -> readStatus(id), status -> !status.equals("running")))
                .isEqualTo("restorable");
        assertThat(findBase(id)).isEqualTo(base);
        assertRestoresTable(cluster, id, ORDERS);
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void cleanupOfAClosedSessionKeepsOnlyWhatBackupsReference() {
        String id = takeBackup(cluster);
        assertUsedLog(cluster, id, ORDERS);
        List<String> expectedRows = readRows(cluster, ORDERS);
        Repository repository = FIXTURE.registerResource(ContinuousBackups.openRepository(cluster));
        SessionId session = Iterables.getOnlyElement(
                repository.getCatalog().read().sessions().open().keySet());
        Predicate<String> isRunOfSession = key -> key.contains(session + "/log-");
        changeRows();
        cluster.getManagers().forEach(ServiceProcess::stop);
        cluster.getManager(1).putConfig("continuous.base_age", "10s");
        // Recovery points keep their sessions for the whole window.
        cluster.getManager(1).putConfig("continuous.window", 0);
        cluster.getManager(1).start();
        // A session closes once a backup references what the agent still needs of it.
        await().atMost(TIMEOUT).pollInterval(Duration.ofSeconds(3)).until(() -> {
            NodeManifest manifest =
                    readTable(cluster, takeBackup(cluster), ORDERS).get(0).manifest();
            return ReferencedObjects.of(manifest).streamKeys().noneMatch(isRunOfSession)
                    && !repository.getCatalog().read().getProtectedSessions().contains(session);
        });

        cluster.runJson("cleanup");
        assertThat(bucket.list(ObjectKeys.NODES_PREFIX).map(StoredObject::key)).anyMatch(isRunOfSession);
        assertThat(restoreRows(cluster, id, ORDERS)).isEqualTo(expectedRows);

        List<String> oldIds = cluster.runJson("list")
                .valueStream()
                .map(backup -> backup.path("id").asText())
                .toList();
        String newId = takeBackup(cluster);
        cluster.runJson(
                Stream.concat(Stream.of("expire", "--yes"), oldIds.stream()).toArray(String[]::new));
        cluster.runJson("cleanup");
        assertThat(bucket.list(ObjectKeys.NODES_PREFIX).map(StoredObject::key)).noneMatch(isRunOfSession);
        assertThat(findBase(newId)).isPresent();
        assertRestoresTable(cluster, newId, ORDERS);
    }

    @CanIgnoreReturnValue
    private static String assertNextBackupRestoresFromLog() {
        changeRows();
        String id = takeBackup(cluster);
        assertUsedLog(cluster, id, ORDERS);
        assertRestoresTable(cluster, id, ORDERS);
        return id;
    }

    /** Inverts every byte after the header of the encryption, which keeps the object's length and key ID. */
    private static void corruptObject(String key) {
        byte[] content = bucket.get(key);
        for (int index = 64; index < content.length; index++) {
            content[index] = (byte) ~content[index];
        }
        bucket.put(key, content);
    }

    private static Optional<TableBase> findBase(String backupId) {
        return readTable(cluster, backupId, ORDERS).get(0).base();
    }

    private static String readStatus(String backupId) {
        return cluster.runCli("show", backupId, "--json")
                .parseJson()
                .path("status")
                .asText();
    }

    private static List<Path> listStateFiles() throws IOException {
        try (Stream<Path> files = Files.walk(agent.getStateDirectory())) {
            return files.filter(Files::isRegularFile).toList();
        }
    }

    /** Inserts ten orders, overwrites an earlier one and deletes another, and increments a counter. */
    private static void changeRows() {
        for (int index = 0; index < 10; index++) {
            cluster.executeCql("INSERT INTO " + ORDERS + " (k, v) VALUES (?, 'inserted')", nextKey++);
        }
        cluster.executeCql("UPDATE " + ORDERS + " SET v = ? WHERE k = 0", "overwritten at " + nextKey);
        cluster.executeCql("DELETE FROM " + ORDERS + " WHERE k = ?", nextKey / 2);
        cluster.executeCql("UPDATE " + COUNTERS + " SET n = n + 1 WHERE k = 0");
    }
}
