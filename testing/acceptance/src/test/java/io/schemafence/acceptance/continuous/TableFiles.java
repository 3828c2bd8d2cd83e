package io.schemafence.acceptance.continuous;

import com.google.common.collect.MoreCollectors;
import io.schemafence.testkit.cluster.CassandraNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Provides the SSTables and commit log segments that a test imports, streams or replays. */
public final class TableFiles {
    static final String COMMIT_LOG = "org.apache.cassandra.db:type=Commitlog";

    private TableFiles() {}

    /** Copies the node's active commit log segments into {@code directory}, and returns the copies. */
    static List<Path> copyCommitLog(CassandraNode node, Path directory) throws IOException {
        List<Path> copies = new ArrayList<>();
        for (Object name : (List<?>) node.getJmx().getAttribute(COMMIT_LOG, "ActiveSegmentNames")) {
            copies.add(Files.copy(
                    node.getStorageDirectory().resolve("commitlog/" + name), directory.resolve(name.toString())));
        }
        return copies;
    }

    /** Returns a directory that ends in {@code keyspace/table}, and holds the table's rows as SSTables. */
    public static Path exportTable(CassandraNode node, String keyspace, String table) {
        node.runNodetool("snapshot", "--tag", "export", "--table", table, keyspace)
                .requireSuccess();
        try (Stream<Path> directories = Files.list(node.getDataDirectory().resolve(keyspace))) {
            Path snapshot = directories
                    .map(directory -> directory.resolve("snapshots/export"))
                    .filter(Files::exists)
                    .collect(MoreCollectors.onlyElement());
            Path parent = Files.createDirectories(
                    node.getStorageDirectory().resolve("export").resolve(keyspace));
            return Files.move(snapshot, parent.resolve(table));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
