package io.schemafence.acceptance.continuous;

import com.google.common.collect.MoreCollectors;
import io.schemafence.testkit.cluster.CassandraNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Provides SSTables that a test imports or streams. */
public final class TableFiles {
    private TableFiles() {}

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
