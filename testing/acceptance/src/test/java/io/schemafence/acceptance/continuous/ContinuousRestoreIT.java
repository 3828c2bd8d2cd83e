package io.schemafence.acceptance.continuous;

import static io.schemafence.acceptance.continuous.ContinuousBackups.assertUsedLog;
import static io.schemafence.acceptance.continuous.ContinuousBackups.awaitBases;
import static io.schemafence.acceptance.continuous.ContinuousBackups.readRows;
import static io.schemafence.acceptance.continuous.ContinuousBackups.readTable;
import static io.schemafence.acceptance.continuous.ContinuousBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.Row;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.id.TableId;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restores bases and logs of three replicas with each option, into their own cluster and into one of a single node. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ContinuousRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    /** Its base has SSTables and memtables, and its schema changes during the log. */
    private static final String ORDERS = "shop.orders";

    /** Its base is empty. */
    private static final String EVENTS = "shop.events";

    /** It has one replica. */
    private static final String ITEMS = "single.items";

    private static final int VALUE_BYTES = 5000;
    private static final Map<String, List<String>> EXPECTED_ROWS = new HashMap<>();
    private static final Random RANDOM = new Random(1);

    private static Path repository;
    private static TestCluster source;
    private static TestCluster target;
    private static String backupId;

    @BeforeAll
    static void createBackup() {
        repository = FIXTURE.createDirectory();
        CompletableFuture<TestCluster> targetStart = FIXTURE.startClusterAsync(settings -> settings.nodeCount(1)
                .repository(repository.toUri())
                .configureNodes(NodeSettings.Builder::skipSchemaFlushes));
        source = FIXTURE.startCluster(settings -> settings.nodeCount(3)
                .cmsCount(1)
                .continuous(true)
                .repository(repository.toUri())
                .putConfig("backup.barrier_timeout", "15s")
                .configureNodes(NodeSettings.Builder::skipSchemaFlushes));
        source.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'NetworkTopologyStrategy', 'datacenter1': 3}",
                "CREATE KEYSPACE single WITH replication = {'class': 'NetworkTopologyStrategy', 'datacenter1': 1}",
                "CREATE TYPE shop.address (city text)",
                "CREATE TABLE shop.orders (k int, c int, v blob, s int STATIC, tags set<int>, labels set<int>, home address, note bigint, PRIMARY KEY (k, c))",
                "CREATE TABLE shop.events (k int, c int, v blob, PRIMARY KEY (k, c))",
                "CREATE TABLE shop.removed (k int, c int, v blob, PRIMARY KEY (k, c))",
                "CREATE TABLE single.items (k int, c int, v blob, PRIMARY KEY (k, c))");
        insertRows(ORDERS, 0, 300);
        insertRows(ITEMS, 0, 40);
        source.getNodes().forEach(node -> node.flushTables("shop"));
        insertRows(ORDERS, 290, 320);
        // Adding a dropped column again ends the table's base, so it precedes the log.
        executeOnAll("UPDATE shop.orders SET tags = {1, 2} WHERE k = ? AND c = 1", 1);
        source.executeDdl("ALTER TABLE shop.orders DROP tags", "ALTER TABLE shop.orders ADD tags set<int>");
        takeBackup(source);
        awaitBases(source);

        changeOrders();
        insertRows(EVENTS, 0, 100);
        insertRows(ITEMS, 20, 60);
        backupId = takeBackup(source);
        for (String table : List.of(ORDERS, EVENTS, ITEMS)) {
            assertUsedLog(source, backupId, table);
            EXPECTED_ROWS.put(table, readRows(source, table));
        }
        target = targetStart.join();
    }

    @Test
    void smallerClusterRestoresEveryTableWithoutWritingToTheRepository() {
        target.runJson("restore", backupId, "--read-only", "--rename", "shop=other", "--replication", "datacenter1=1");

        assertRows(target, "other.orders", ORDERS);
        assertRows(target, "other.events", EVENTS);
        assertRows(target, ITEMS, ITEMS);
        String query = "SELECT k, WRITETIME(v), WRITETIME(s), WRITETIME(tags) FROM ";
        assertThat(target.executeCql(query + "other.orders")
                        .map(Row::getFormattedContents)
                        .all())
                .isEqualTo(source.executeCql(query + ORDERS)
                        .map(Row::getFormattedContents)
                        .all());
    }

    @Test
    void listAndShowIncludeATableThatIsOnlyInTheLog() {
        assertThat(source.runJson("list", "--table", EVENTS).findValuesAsText("id"))
                .contains(backupId);
        assertThat(source.runJson("show", backupId).get("total_bytes").asLong())
                .isGreaterThan(source.runJson("list").get(0).get("total_bytes").asLong() + 3 * 100 * VALUE_BYTES);
    }

    @Test
    void dryRunEstimatesATableThatIsOnlyInTheLog() {
        JsonNode plan = restoreCopy(target, backupId, EVENTS, "estimated", "--dry-run")
                .requireSuccess()
                .parseJson();
        JsonNode restore = restoreCopy(target, backupId, EVENTS, "estimated")
                .requireSuccess()
                .parseJson();

        assertRows(target, "estimated.events", EVENTS);
        assertThat(plan.findValue("download_bytes").asLong())
                .isCloseTo(restore.get("downloaded_bytes").asLong(), withinPercentage(20));
        assertThat(plan.findValue("restored_bytes").asLong())
                .isCloseTo(
                        listDataFiles(target.getNode(1), "estimated").stream()
                                .mapToLong(file -> file.toFile().length())
                                .sum(),
                        withinPercentage(20));
    }

    @Test
    void ownFilesKeepsTheSstablesOfABaseAndAddsItsLog() {
        restoreCopy(source, backupId, ORDERS, "own", "--own-files").requireSuccess();

        assertRows(source, "own.orders", ORDERS);
        for (CassandraNode node : source.getNodes()) {
            assertThat(Lists.cartesianProduct(listDataFiles(node, "shop"), listDataFiles(node, "own")))
                    .anyMatch(pair -> Unchecked.call(() -> Files.mismatch(pair.get(0), pair.get(1))) == -1);
        }
    }

    @Test
    void stockImportAcceptsADownload() throws IOException {
        Path output = FIXTURE.createDirectory();
        String hostId = source.getNode(2).getHostId();
        source.runJson(
                "download", backupId, "--output-directory", output.toString(), "--include", "shop.*", "--node", hostId);

        target.executeDdl(Files.readString(output.resolve("schema.cql")).strip().split(";\\s*"));
        target.executeDdl(
                "ALTER KEYSPACE shop WITH replication = {'class': 'NetworkTopologyStrategy', 'datacenter1': 1}");
        for (String table : List.of("orders", "events")) {
            Path directory = output.resolve(Path.of(hostId, "shop", table));
            target.getNode(1)
                    .runNodetool("import", "--extended-verify", "shop", table, directory.toString())
                    .requireSuccess();
            assertRows(target, "shop." + table, "shop." + table);
        }
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void replaceDiscardsLaterWritesAndItsSafetyBackupHoldsThem() {
        insertRows(ITEMS, 50, 70);
        List<String> laterRows = readRows(source, ITEMS);

        JsonNode restore = source.runJson("restore", backupId, "--include", ITEMS, "--replace", "--yes");

        assertRows(source, ITEMS, ITEMS);
        restoreCopy(target, restore.get("safety_backup_id").asText(), ITEMS, "safety")
                .requireSuccess();
        assertThat(readRows(target, "safety.items")).isEqualTo(laterRows);
    }

    @Test
    @Order(Order.DEFAULT + 2)
    void restoresWithoutOneDamagedLogButNotWithoutTwo() throws IOException {
        source.runJson("verify", backupId, "--read-data");
        List<ContinuousBackups.StoredTable> replicas = readTable(source, backupId, EVENTS);
        invertLogByte(replicas.get(0));

        JsonNode restore = restoreCopy(target, backupId, EVENTS, "damaged")
                .requireSuccess()
                .parseJson();

        assertRows(target, "damaged.events", EVENTS);
        assertThat(restore.get("warnings").toString()).contains("The log of the saved node");
        assertThat(source.runCli("show", backupId, "--json")
                        .parseJson()
                        .get("status")
                        .asText())
                .isEqualTo("damaged");

        invertLogByte(replicas.get(1));
        CommandResult refusal = restoreCopy(target, backupId, EVENTS, "uncovered");
        assertThat(refusal.exitCode()).isEqualTo(1);
        assertThat(refusal.stdout()).contains("too few saved replicas");
        assertThat(source.runCli("verify", backupId, "--read-data").exitCode()).isEqualTo(1);
    }

    @Test
    @Order(Order.DEFAULT + 3)
    void restoresATableThatWasDroppedAfterTheCuts() {
        takeBackup(source);
        awaitBases(source);
        insertRows("shop.removed", 0, 20);
        List<String> expected = readRows(source, "shop.removed");
        TableId tableId = new TableId(source.executeCql(
                        "SELECT id FROM system_schema.tables WHERE keyspace_name = 'shop' AND table_name = 'removed'")
                .one()
                .getUuid(0));
        String id;
        // The backup waits for node 3, which holds the only replica of some rows of single.items.
        source.getAgent(3).pause();
        try {
            id = source.runJson("backup", "--detach").get("id").asText();
            Polling.waitUntil(
                    "nodes 1 and 2 have their cuts",
                    () -> Stream.of(1, 2)
                            .allMatch(
                                    number -> source.getAgent(number).readLog().contains(id + ": pinned")));
            source.executeDdl("DROP TABLE shop.removed");
        } finally {
            source.getAgent(3).resume();
        }
        Polling.waitUntil(
                "the backup has ended", () -> source.runJson("show", id).hasNonNull("finished_at"));
        assertThat(readTable(source, id, tableId))
                .allMatch(stored -> stored.dataEntries().isEmpty())
                .anyMatch(stored -> !stored.logEntries().isEmpty());

        restoreCopy(target, id, "shop.removed", "dropped", "--dropped").requireSuccess();

        assertThat(readRows(target, "dropped.removed")).isEqualTo(expected);
    }

    @Test
    @Order(Order.DEFAULT + 4)
    void restoresADataOnlyBackupOfASingleReplica() {
        awaitBases(source);
        source.executeDdl("ALTER TABLE shop.events ADD note text");
        executeOnAll("INSERT INTO shop.events (k, c, note) VALUES (1, 1, 'new column')");
        List<String> expected = readRows(source, EVENTS);
        source.getAgent(2).kill();
        source.getNode(1).kill();
        JsonNode backup = source.runCli("backup", "--json").parseJson();
        assertThat(backup.path("status").asText()).as(backup.toString()).isEqualTo("data_only");
        String id = backup.get("id").asText();
        assertUsedLog(source, id, EVENTS);

        restoreCopy(target, id, EVENTS, "unproven", "--schema-from", "newest", "--allow-incomplete")
                .requireSuccess();

        assertThat(readRows(target, "unproven.events")).isEqualTo(expected);
    }

    private static void changeOrders() {
        insertRows(ORDERS, 310, 360);
        for (int key = 0; key < 10; key++) {
            executeOnAll(
                    "UPDATE shop.orders SET s = 1, labels = {1, 2}, home = {city: 'Bern'}, note = 7 WHERE k = ? AND c = 1",
                    key);
        }
        executeOnAll("DELETE FROM shop.orders WHERE k = 20");
        executeOnAll("DELETE FROM shop.orders WHERE k = 21 AND c > 1");
        executeOnAll("DELETE v FROM shop.orders WHERE k = 22 AND c = 0");
        source.executeDdl(
                "ALTER TABLE shop.orders DROP (note, labels)",
                "ALTER TABLE shop.orders RENAME c TO note",
                "ALTER TABLE shop.orders ADD codes set<int>",
                "ALTER TYPE shop.address ADD zip int");
        executeOnAll(
                "UPDATE shop.orders USING TTL 86400 SET tags = tags + {3}, codes = {4}, home.zip = 3000 WHERE k = 1 AND note = 1");
    }

    private static void insertRows(String table, int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            byte[] value = new byte[VALUE_BYTES];
            RANDOM.nextBytes(value);
            executeOnAll(
                    "INSERT INTO " + table + " (k, c, v) VALUES (?, ?, ?)",
                    index / 4,
                    index % 4,
                    ByteBuffer.wrap(value));
        }
    }

    private static void executeOnAll(String query, Object... values) {
        source.executeOnNode(1, ConsistencyLevel.ALL, query, values);
    }

    /** Restores {@code table} into a new keyspace that every node of {@code cluster} replicates. */
    private static CommandResult restoreCopy(
            TestCluster cluster, String id, String table, String keyspace, String... options) {
        String[] arguments = {
            "restore",
            id,
            "--json",
            "--include",
            table,
            "--rename",
            table.substring(0, table.indexOf('.')) + "=" + keyspace,
            "--replication",
            "datacenter1=" + cluster.getNodes().size()
        };
        return cluster.runCli(ObjectArrays.concat(arguments, options, String.class));
    }

    private static void assertRows(TestCluster cluster, String copy, String table) {
        assertThat(readRows(cluster, copy)).as(copy).isNotEmpty().isEqualTo(EXPECTED_ROWS.get(table));
    }

    private static List<Path> listDataFiles(CassandraNode node, String keyspace) {
        return Streams.stream(MoreFiles.fileTraverser()
                        .breadthFirst(node.getDataDirectory().resolve(keyspace)))
                .filter(file -> file.toString().endsWith("-Data.db"))
                .toList();
    }

    private static void invertLogByte(ContinuousBackups.StoredTable replica) throws IOException {
        BlobReference blob =
                replica.logEntries().get(0).getFiles(0).getExtents(0).getBlob();
        Path pack = repository.resolve(blob.getKey());
        byte[] content = Files.readAllBytes(pack);
        content[Math.toIntExact(blob.getOffset())] ^= (byte) 0xff;
        Files.write(pack, content);
    }
}
