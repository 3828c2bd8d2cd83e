package io.schemafence.acceptance.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.MoreCollectors;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.agent.source.PluginSnapshot;
import io.schemafence.agent.source.SourceEntry;
import io.schemafence.agent.source.SourceFile;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.testkit.cluster.CassandraNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Flips bits in the files of nodes 1 (BIG format) and 2 (BTI format). */
class CorruptComponentIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final int ROW_COUNT = 24;
    private static final String UNCOMPRESSED = "{'enabled': false}";
    private static final String LZ4 = describeCompression("LZ4Compressor", "");
    private static final Set<String> VALIDATED_COMPONENTS =
            Set.of("Data.db", "Digest.crc32", "Statistics.db", "CompressionInfo.db");

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        // The backups must save each node, but a corrupt replica rules out --require-all-replicas.
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(3)
                .cmsCount(1)
                .putConfig("backup.unreachable_node_timeout", "2m")
                .configureEachNode((number, node) ->
                        node.putYaml("sstable", Map.of("selected_format", number == 2 ? "bti" : "big"))));
        cluster.pauseRenewals();
    }

    @Test
    void replicaWithUnreadableComponentNeverCountsAndEveryRowRestores() throws IOException {
        createKeyspace("flipped", 3);
        List<String> tables = new ArrayList<>();
        for (int node = 1; node <= 2; node++) {
            for (String component : VALIDATED_COMPONENTS) {
                for (String compression :
                        component.equals("CompressionInfo.db") ? List.of(LZ4) : List.of(LZ4, UNCOMPRESSED)) {
                    String table = "flipped.t" + tables.size();
                    tables.add(table);
                    createTable(table, compression);
                    flushKeyspace("flipped");
                    SourceFile file = BitFlipSweep.getComponent(describeOnlyEntry(node, table), component);
                    BitFlipSweep.flipBit(file.path(), Byte.SIZE * file.size() - 1);
                }
            }
        }

        // From the third backup on, the agent answers from its memory.
        JsonNode backup = null;
        for (int run = 0; run < 3; run++) {
            backup = cluster.runJson("backup", "--include", "flipped.*");
            assertThat(backup.get("table_problems").findValuesAsText("table"))
                    .containsExactlyInAnyOrderElementsOf(tables);
            assertThat(backup.get("coverage").asText()).isEqualTo("quorum");
        }

        cluster.runJson("restore", backup.get("id").asText(), "--rename", "flipped=copy_flipped");
        tables.forEach(table -> assertRows("copy_" + table));
    }

    @Test
    void restoreOfTheOnlyReplicaDoesNotDependOnADerivedComponent() throws IOException {
        createKeyspace("derived", 1);
        List<List<String>> groups = List.of(
                List.of("Index.db", "Partitions.db"),
                List.of("Summary.db"),
                List.of("Filter.db"),
                List.of("CRC.db", "TOC.txt", "SAI+"));
        // Above 1 MiB, a restore copies an SSTable or seeks in it.
        String padding = "x".repeat(200 << 10);
        for (int index = 0; index < groups.size(); index++) {
            String table = "derived.t" + index;
            createTable(table, UNCOMPRESSED);
            cluster.executeDdl(
                    "ALTER TABLE " + table + " ADD padding text", "CREATE INDEX ON " + table + " (value) USING 'sai'");
            IntStream.range(0, 2 * ROW_COUNT)
                    .forEach(
                            id -> cluster.executeCql("UPDATE " + table + " SET padding = ? WHERE id = ?", padding, id));
        }
        flushKeyspace("derived");
        cluster.getNodes().forEach(node -> node.compactTables("derived"));
        Random random = new Random(1);
        for (int node = 1; node <= 2; node++) {
            for (int index = 0; index < groups.size(); index++) {
                for (SourceFile file :
                        describeOnlyEntry(node, "derived.t" + index).files()) {
                    if (groups.get(index).stream()
                            .anyMatch(component -> file.name().contains("-" + component))) {
                        // The second half holds no header, so the file still opens.
                        for (long offset = file.size() / 2; offset < file.size() * 3 / 4; offset++) {
                            BitFlipSweep.flipBit(file.path(), Byte.SIZE * offset + random.nextInt(Byte.SIZE));
                        }
                    }
                }
            }
        }

        JsonNode backup = cluster.runJson("backup", "--include", "derived.*");
        cluster.runJson("restore", backup.get("id").asText(), "--rename", "derived=copy_derived");

        for (int index = 0; index < groups.size(); index++) {
            assertRows("copy_derived.t" + index);
            assertThat(cluster.executeCql("SELECT id FROM copy_derived.t" + index + " WHERE value = ?", createValue(5))
                            .map(row -> row.getInt(0))
                            .all())
                    .containsExactly(5);
        }
    }

    @Test
    void corruptMemtableImageIsLeftOutAndCapturedAgain() throws IOException {
        createKeyspace("spooled", 3);
        createTable("spooled.items", LZ4);
        SourceFile image = describeOnlyEntry(1, "spooled.items").files().get(0);
        BitFlipSweep.flipBit(image.path(), Byte.SIZE * (image.offset() + image.size() - 10));

        JsonNode first = cluster.runJson("backup", "--include", "spooled.*");
        JsonNode second = cluster.runJson("backup", "--include", "spooled.*");

        assertThat(first.get("table_problems").findValuesAsText("table")).containsExactly("spooled.items");
        assertThat(first.get("coverage").asText()).isEqualTo("quorum");
        assertThat(second.get("coverage").asText()).isEqualTo("all");
        cluster.runJson("restore", first.get("id").asText(), "--rename", "spooled=copy_spooled");
        assertRows("copy_spooled.items");
    }

    @Test
    void everySingleBitFlipInAValidatedComponentIsDetected() throws IOException, InterruptedException {
        createKeyspace("swept", 3);
        Map<String, String> compressions = Map.of(
                "plain", UNCOMPRESSED,
                "lz4", LZ4,
                "mixed",
                        describeCompression(
                                "LZ4Compressor", ", 'min_compress_ratio': 1.7, 'lz4_compressor_type': 'high'"),
                "snappy", describeCompression("SnappyCompressor", ""),
                "deflate", describeCompression("DeflateCompressor", ""),
                "noop", describeCompression("NoopCompressor", ""),
                "zstd", describeCompression("ZstdCompressor", ", 'compression_level': 5"),
                "dictionary", describeCompression("ZstdDictionaryCompressor", ""));
        compressions.forEach((table, compression) -> createTable("swept." + table, compression));
        flushKeyspace("swept");
        trainDictionary("swept", "dictionary");
        // A flush replaces a slow compressor by LZ4.
        cluster.getNodes().forEach(node -> node.compactTables("swept"));

        Map<String, Long> bitCounts = new TreeMap<>();
        for (int node = 1; node <= 2; node++) {
            for (String table : compressions.keySet()) {
                BitFlipSweep sweep =
                        new BitFlipSweep(describeOnlyEntry(node, "swept." + table), FIXTURE.createDirectory());
                assertThat(sweep.isAccepted())
                        .as("intact %s on node %d", table, node)
                        .isTrue();
                boolean compressed = !table.equals("plain");
                for (String component :
                        List.of("Data.db", "Digest.crc32", compressed ? "CompressionInfo.db" : "Statistics.db")) {
                    assertThat(sweep.findUndetectedFlips(component))
                            .as("%s of %s on node %d", component, table, node)
                            .isEmpty();
                    bitCounts.merge(component, sweep.countBits(component), Long::sum);
                }
                if (compressed) {
                    assertThat(sweep.findUndetectedLoadedLengths())
                            .as("data length of %s on node %d", table, node)
                            .isEmpty();
                }
                if (table.equals("dictionary") && node == 1) {
                    assertThat(sweep.countBits("CompressionInfo.db")).isGreaterThan(256 * Byte.SIZE);
                }
            }
        }
        System.out.println("Detected flips: " + bitCounts);
    }

    /** Training needs more rows than a sweep should read, so they are written and truncated. */
    private static void trainDictionary(String keyspace, String table) {
        writeRows(keyspace + "." + table, 2000);
        flushKeyspace(keyspace);
        cluster.getNode(1)
                .runNodetool("compressiondictionary", "train", "--force", "--max-dict-size", "1KiB", keyspace, table)
                .requireSuccess();
        cluster.executeCql("TRUNCATE " + keyspace + "." + table);
        writeRows(keyspace + "." + table, ROW_COUNT);
        flushKeyspace(keyspace);
    }

    private static String describeCompression(String compressor, String options) {
        return "{'class': '" + compressor + "', 'chunk_length_in_kb': 1" + options + "}";
    }

    private static void createKeyspace(String keyspace, int replicationFactor) {
        cluster.executeDdl("CREATE KEYSPACE " + keyspace
                + " WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': " + replicationFactor
                + "}");
    }

    private static void createTable(String table, String compression) {
        cluster.executeDdl(
                "CREATE TABLE " + table + " (id int PRIMARY KEY, value text) WITH compression = " + compression);
        writeRows(table, ROW_COUNT);
    }

    private static void writeRows(String table, int rowCount) {
        for (int id = 0; id < rowCount; id++) {
            cluster.executeOnNode(
                    1,
                    ConsistencyLevel.ALL,
                    "INSERT INTO " + table + " (id, value) VALUES (?, ?)",
                    id,
                    createValue(id));
        }
    }

    private static String createValue(int id) {
        byte[] bytes = new byte[id % ROW_COUNT * 2];
        new Random(id).nextBytes(bytes);
        return HexFormat.of().formatHex(bytes) + " compressible".repeat(4);
    }

    private static void flushKeyspace(String keyspace) {
        cluster.getNodes().forEach(node -> node.flushTables(keyspace));
    }

    /** Reads by key, which needs the restored indexes and filters. */
    private static void assertRows(String table) {
        IntStream.range(0, ROW_COUNT)
                .forEach(id -> assertThat(cluster.executeCql("SELECT value FROM " + table + " WHERE id = ?", id)
                                .map(row -> row.getString(0))
                                .all())
                        .as("row %d of %s", id, table)
                        .containsExactly(createValue(id)));
    }

    private static SourceEntry describeOnlyEntry(int nodeNumber, String table) throws IOException {
        CassandraNode node = cluster.getNode(nodeNumber);
        TableId tableId = new TableId(cluster.executeCql(
                        "SELECT id FROM system_schema.tables WHERE keyspace_name = ? AND table_name = ?",
                        (Object[]) table.split("\\."))
                .one()
                .getUuid(0));
        try (var snapshot = new PluginProbe(node).openSnapshot(table)) {
            return new PluginSnapshot(snapshot.client(), new AttemptId(snapshot.attemptId()), snapshot.pinned())
                    .describeEntries(snapshot.pinned().getHandlesList()).stream()
                            .filter(entry -> entry.description().getTableId().equals(tableId.toBytes()))
                            // A table with a dictionary also has an image without partitions.
                            .filter(entry -> !table.endsWith(".dictionary")
                                    || entry.description().getKind() == DataEntry.Kind.SSTABLE)
                            .collect(MoreCollectors.onlyElement());
        }
    }
}
