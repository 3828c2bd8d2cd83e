package io.schemafence.acceptance.agent;

import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.id.TableId;
import io.schemafence.testkit.cluster.JmxClient;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** An uncompressed table of {@code (id int, value text)} with one replica, which is compacted only on request. */
record TextTable(TestCluster cluster, String keyspace, String name) {
    private static final AtomicInteger COPY_COUNT = new AtomicInteger();

    static TextTable create(TestCluster cluster, String keyspace, String name) {
        cluster.executeDdl(
                "CREATE KEYSPACE IF NOT EXISTS " + keyspace
                        + " WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': 1}",
                "CREATE TABLE " + keyspace + "." + name
                        + " (id int PRIMARY KEY, value text) WITH compression = {'enabled': false}"
                        + " AND compaction = {'class': 'SizeTieredCompactionStrategy', 'enabled': false}");
        return new TextTable(cluster, keyspace, name);
    }

    TableId readId() {
        return new TableId(cluster.executeCql(
                        "SELECT id FROM system_schema.tables WHERE keyspace_name = ? AND table_name = ?",
                        keyspace,
                        name)
                .one()
                .getUuid(0));
    }

    void writeAndFlush(Map<Integer, String> rows) {
        rows.forEach(
                (id, value) -> cluster.executeCql("INSERT INTO " + this + " (id, value) VALUES (?, ?)", id, value));
        cluster.getNode(1).flushTables(keyspace, name);
    }

    /** Restores the table from {@code backup} under a new name and returns its rows. */
    Map<Integer, String> restoreRows(StoredBackup backup) {
        String copy = "copy" + COPY_COUNT.incrementAndGet();
        cluster.runJson("restore", backup.id(), "--include", toString(), "--rename", keyspace + "=" + copy);
        return cluster.executeCql("SELECT id, value FROM " + copy + "." + name).all().stream()
                .collect(Collectors.toMap(row -> row.getInt(0), row -> row.getString(1)));
    }

    /** Returns the Data.db files in the table's directories, without those in subdirectories. */
    List<Path> listDataFiles() throws IOException {
        String tableDirectory =
                keyspace + "/" + name + "-" + readId().toString().replace("-", "");
        List<Path> dataFiles = new ArrayList<>();
        for (String root : (String[])
                cluster.getNode(1).getJmx().getAttribute(JmxClient.STORAGE_SERVICE, "AllDataFileLocations")) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(Path.of(root, tableDirectory), "*-Data.db")) {
                files.forEach(dataFiles::add);
            }
        }
        return dataFiles;
    }

    @Override
    public String toString() {
        return keyspace + "." + name;
    }
}
