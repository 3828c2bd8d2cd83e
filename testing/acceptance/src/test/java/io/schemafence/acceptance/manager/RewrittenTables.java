package io.schemafence.acceptance.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.Unchecked;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A keyspace with one table for each nodetool command that rewrites SSTables. */
final class RewrittenTables {
    private static final Map<String, String> COMMANDS_BY_TABLE = Map.of(
            "compacted", "compact %s %s",
            "split", "compact --split-output %s %s",
            "forced", "forcecompact %s %s 1",
            "collected", "garbagecollect %s %s",
            "scrubbed", "scrub --no-snapshot %s %s",
            "cleaned", "cleanup %s %s",
            "upgraded", "upgradesstables --include-all-sstables %s %s",
            "recompressed", "recompress_sstables %s %s",
            "anticompacted", "repair --partitioner-range %s %s");

    private final CassandraNode node;
    private final String keyspace;

    /** Gives each table an SSTable that {@code node} has flushed, and a copy of {@code foreignDataFile}. */
    RewrittenTables(TestCluster cluster, CassandraNode node, String keyspace, Path foreignDataFile) {
        this.node = node;
        this.keyspace = keyspace;
        // With two replicas, a cleanup finds rows to remove.
        cluster.executeDdl(Stream.concat(
                        Stream.of("CREATE KEYSPACE " + keyspace + SequenceTable.formatReplication(2)),
                        COMMANDS_BY_TABLE.keySet().stream()
                                .map(table -> "CREATE TABLE %s.%s (id int PRIMARY KEY, payload blob)"
                                        .formatted(keyspace, table)))
                .toArray(String[]::new));
        for (String table : COMMANDS_BY_TABLE.keySet()) {
            for (int id = 1_000; id < 1_030; id++) {
                cluster.executeCql("INSERT INTO %s.%s (id) VALUES (?)".formatted(keyspace, table), id);
            }
            importFile(node, keyspace, table, foreignDataFile);
        }
        node.flushTables(keyspace);
        cluster.executeDdl("ALTER TABLE " + keyspace + ".recompressed WITH compression = {'class': 'ZstdCompressor'}");
    }

    /** Runs each command, and asserts that it has replaced a file. */
    void rewriteFiles() {
        COMMANDS_BY_TABLE.entrySet().stream().toList().parallelStream().forEach(command -> {
            List<Path> previousFiles = listDataFiles(node, keyspace, command.getKey());
            node.runNodetool(command.getValue()
                            .formatted(keyspace, command.getKey())
                            .split(" "))
                    .requireSuccess();
            assertThat(listDataFiles(node, keyspace, command.getKey()))
                    .as(command.getValue())
                    .anyMatch(file -> !previousFiles.contains(file));
        });
    }

    static void importFile(CassandraNode node, String keyspace, String table, Path foreignDataFile) {
        // The last argument is copyData. The others disable validation and keep the metadata.
        node.getJmx()
                .invoke(
                        "org.apache.cassandra.db:type=Tables,keyspace=%s,table=%s".formatted(keyspace, table),
                        "importNewSSTables",
                        Set.of(String.valueOf(foreignDataFile.getParent())),
                        false,
                        false,
                        false,
                        false,
                        false,
                        false,
                        true);
    }

    static List<Path> listDataFiles(CassandraNode node, String keyspace, String table) {
        return listDirectory(node.getDataDirectory().resolve(keyspace)).stream()
                .filter(directory -> directory.getFileName().toString().startsWith(table + "-"))
                .flatMap(directory -> listDirectory(directory).stream())
                .filter(file -> file.toString().endsWith("-Data.db"))
                .toList();
    }

    private static List<Path> listDirectory(Path directory) {
        return Unchecked.call(() -> {
            try (Stream<Path> files = Files.list(directory)) {
                return files.toList();
            }
        });
    }
}
