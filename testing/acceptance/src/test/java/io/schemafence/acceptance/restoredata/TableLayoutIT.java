package io.schemafence.acceptance.restoredata;

import static io.schemafence.acceptance.restoredata.TableRows.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.SnapshotMode;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.JmxClient;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares restored tables with the saved ones, on two nodes that each hold all rows in BTI files on four disks. */
@SnapshotMode
class TableLayoutIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    /** Not in the order in which Cassandra assigns tokens to them. */
    private static final List<String> DISKS =
            List.of("storage/data", "storage/disk3", "storage/disk1", "storage/disk2");

    private static final String COLUMNS = " (k int PRIMARY KEY, v blob)";

    private static TestCluster cluster;
    private static CassandraNode node;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(2)
                .rackCount(2)
                .cmsCount(1)
                .configureNodes(TableRows::extendTimeouts)
                .configureNodes(builder -> builder.skipSchemaFlushes()
                        .putYaml("data_file_directories", DISKS)
                        .putYaml("storage_compatibility_mode", "NONE")
                        .putYaml("sstable", Map.of("selected_format", "bti"))));
        node = cluster.getNode(1);
        cluster.executeDdl(TableRows.createKeyspace("saved", 2));
    }

    @Test
    void eachDiskGetsTheRowsThatCassandraPutsThere() {
        createTable("spread", "'class': 'SizeTieredCompactionStrategy'");
        TableRows.insertBlobs(cluster, "saved.spread", 0, 4000, 10_000);
        flushTable("spread");
        // The bound on downloads is that of files. Each data directory reads all of a log.
        cluster.renewBases("saved.spread");

        JsonNode restore = restoreTable("spread");

        for (String disk : DISKS) {
            long savedBytes = sumDataBytes("saved", "spread", disk);
            // One misplaced row would make a greater difference.
            assertThat(sumDataBytes("restored", "spread", disk))
                    .isPositive()
                    .isBetween(savedBytes - 5000, savedBytes + 5000);
        }
        assertThat(restore.get("downloaded_bytes").asLong()).isLessThan(2 * 2 * 44_000_000L);
    }

    @Test
    void keepsTimeWindowsApartAlthoughReplicasFlushedDifferently() {
        cluster.executeDdl(
                "CREATE TABLE saved.events (k int, c int, v blob, PRIMARY KEY (k, c)) WITH compaction = {'class': 'TimeWindowCompactionStrategy', 'enabled': false}");
        for (int day = 0; day < 6; day++) {
            long timestamp = TimeUnit.DAYS.toMicros(20_000 + day);
            for (int key = 0; key < 100; key++) {
                cluster.executeCql(
                        "INSERT INTO saved.events (k, c, v) VALUES (?, ?, 0x01) USING TIMESTAMP ?",
                        key,
                        day,
                        timestamp + key);
            }
            node.flushTables("saved", "events");
        }
        flushTable("events");

        restoreTable("events");

        assertThat(TableFiles.listDataFiles(node, "saved", "events")).hasSize(6 * DISKS.size());
        assertThat(cluster.getNodes())
                .allSatisfy(replica -> assertThat(TableFiles.listDataFiles(replica, "restored", "events"))
                        .hasSize(6 * DISKS.size()));
        String metadata = node.runTool(
                        "org.apache.cassandra.tools.SSTableMetadataViewer",
                        TableFiles.listDataFiles(node, "restored", "events").stream()
                                .map(Path::toString)
                                .toArray(String[]::new))
                .requireSuccess()
                .stdout();
        assertThat(findDays(metadata, "Minimum")).hasSize(6 * DISKS.size()).isEqualTo(findDays(metadata, "Maximum"));
    }

    @Test
    void putsALeveledTableInOneLevelOfBoundedFiles() {
        createTable("leveled", "'class': 'LeveledCompactionStrategy', 'sstable_size_in_mb': 1, 'fanout_size': 3");
        TableRows.insertBlobs(cluster, "saved.leveled", 0, 2400, 10_000);
        flushTable("leveled");

        restoreTable("leveled");

        List<Path> files = TableFiles.listDataFiles(node, "restored", "leveled");
        assertThat(files).hasSizeBetween(23, 27).allMatch(file -> file.toFile().length() < 1_100_000);
        assertThat((int[]) node.getJmx()
                        .getAttribute(
                                "org.apache.cassandra.db:type=Tables,keyspace=restored,table=leveled",
                                "SSTableCountPerLevel"))
                .startsWith(0, 0, files.size());
    }

    @Test
    void dividesAUnifiedTableIntoTheShardsOfACompaction() {
        createTable(
                "unified", "'class': 'UnifiedCompactionStrategy', 'min_sstable_size': '64KiB', 'base_shard_count': 4");
        TableRows.insertBlobs(cluster, "saved.unified", 0, 800, 10_000);
        flushTable("unified");
        node.compactTables("saved", "unified");

        restoreTable("unified");

        Function<String, List<Long>> countRows =
                keyspace -> TableFiles.listDataFiles(node, keyspace, "unified").stream()
                        .map(file -> Math.round((double) file.toFile().length() / 10_060))
                        .sorted()
                        .toList();
        assertThat(countRows.apply("restored")).hasSize(4 * DISKS.size()).isEqualTo(countRows.apply("saved"));
    }

    @Test
    void keepsRepairedAndUnrepairedRowsApartAndRepairsChangeNoRow() {
        createTable("repaired", "'class': 'SizeTieredCompactionStrategy'");
        TableRows.insertBlobs(cluster, "saved.repaired", 0, 300, 1000);
        flushTable("repaired");
        cluster.getNodes()
                .forEach(replica -> replica.getJmx()
                        .invoke(
                                JmxClient.STORAGE_SERVICE,
                                "mutateSSTableRepairedState",
                                true,
                                false,
                                "saved",
                                new ArrayList<>(List.of("repaired"))));
        cluster.renewBases("saved.repaired");
        TableRows.insertBlobs(cluster, "saved.repaired", 300, 100, 1000);

        restoreTable("repaired");

        assertThat(cluster.getNodes())
                .allSatisfy(replica -> assertThat((double) replica.getJmx()
                                .getAttribute(
                                        "org.apache.cassandra.metrics:type=Table,keyspace=restored,scope=repaired,name=PercentRepaired",
                                        "Value"))
                        .isBetween(74.0, 76.0));
        assertThat(node.runNodetool("repair", "--validate", "restored", "repaired")
                        .stdout())
                .contains("Repaired data is in sync");
        assertThat(node.runNodetool("repair", "--full", "--preview", "restored", "repaired")
                        .stdout())
                .contains("Previewed data was in sync");

        node.runNodetool("repair", "--full", "restored", "repaired").requireSuccess();
        node.runNodetool("repair", "restored", "repaired").requireSuccess();

        assertThat(readRows(cluster, "SELECT k, v, writetime(v) FROM restored.repaired"))
                .hasSize(400)
                .isEqualTo(readRows(cluster, "SELECT k, v, writetime(v) FROM saved.repaired"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDictionaryFollowsItsTableToANewName(boolean usedByAFile) {
        String table = "dictionary_" + usedByAFile;
        cluster.executeDdl("CREATE TABLE saved." + table + COLUMNS
                + " WITH compression = {'class': 'ZstdDictionaryCompressor', 'chunk_length_in_kb': 4}");
        for (int key = 0; key < 2000; key++) {
            byte[] value = new byte[1000];
            new Random(key % 30).nextBytes(value);
            cluster.executeCql("INSERT INTO saved." + table + " (k, v) VALUES (?, ?)", key, ByteBuffer.wrap(value));
        }
        flushTable(table);
        node.runNodetool("compressiondictionary", "train", "--force", "saved", table)
                .requireSuccess();
        if (usedByAFile) {
            node.compactTables("saved", table);
        }

        restoreTable(table);

        node.compactTables("saved", table);
        long savedBytes = sumDataBytes("saved", table, "storage");
        assertThat(savedBytes).isLessThan(500_000);
        assertThat(sumDataBytes("restored", table, "storage")).isCloseTo(savedBytes, withinPercentage(10));
        String query = "SELECT dict_id, dict FROM system_distributed.compression_dictionaries WHERE table_name = '"
                + table + "' AND keyspace_name = ";
        assertThat(TableRows.formatRows(cluster.executeCql(query + "'restored'")))
                .hasSize(1)
                .isEqualTo(TableRows.formatRows(cluster.executeCql(query + "'saved'")));
    }

    private static List<Long> findDays(String metadata, String bound) {
        return Pattern.compile(bound + " timestamp: .*?(\\d{16})")
                .matcher(metadata)
                .results()
                .map(match -> TimeUnit.MICROSECONDS.toDays(Long.parseLong(match.group(1))))
                .toList();
    }

    /** Compaction is off, so that the files stay as the restore wrote them. */
    private static void createTable(String table, String compaction) {
        cluster.executeDdl(
                "CREATE TABLE saved." + table + COLUMNS + " WITH compaction = {" + compaction + ", 'enabled': false}");
    }

    private static void flushTable(String table) {
        cluster.getNodes().forEach(replica -> replica.flushTables("saved", table));
    }

    private static JsonNode restoreTable(String table) {
        String backupId = cluster.runJson("backup", "--include", "saved." + table)
                .get("id")
                .asText();
        JsonNode restore =
                cluster.runJson("restore", backupId, "--include", "saved." + table, "--rename", "saved=restored");
        assertThat(readRows(cluster, "SELECT * FROM restored." + table))
                .isNotEmpty()
                .isEqualTo(readRows(cluster, "SELECT * FROM saved." + table));
        return restore;
    }

    private static long sumDataBytes(String keyspace, String table, String directory) {
        return TableFiles.sumSizes(TableFiles.listDataFiles(node, keyspace, table).stream()
                .filter(file -> file.toString().contains("/" + directory + "/"))
                .toList());
    }
}
