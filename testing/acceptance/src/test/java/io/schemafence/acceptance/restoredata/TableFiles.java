package io.schemafence.acceptance.restoredata;

import com.google.common.io.MoreFiles;
import io.schemafence.testkit.cluster.CassandraNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Inspects a node's files. */
final class TableFiles {
    private TableFiles() {}

    /** Returns the regular files under a directory that may be changing. */
    static List<Path> listFiles(Path directory) {
        List<Path> files = new ArrayList<>();
        for (java.io.File file : com.google.common.io.Files.fileTraverser().breadthFirst(directory.toFile())) {
            if (file.isFile()) {
                files.add(file.toPath());
            }
        }
        return files;
    }

    /** Returns the table's files in all data directories. */
    static List<Path> listTableFiles(CassandraNode node, String keyspace, String table) {
        return listFiles(node.getStorageDirectory()).stream()
                .filter(file -> file.toString().contains("/" + keyspace + "/" + table + "-"))
                .toList();
    }

    static List<Path> listDataFiles(CassandraNode node, String keyspace, String table) {
        return listTableFiles(node, keyspace, table).stream()
                .filter(file -> file.toString().endsWith("-Data.db"))
                .toList();
    }

    static List<Path> listStagedFiles(CassandraNode node) {
        return listFiles(node.getStorageDirectory()).stream()
                .filter(file -> file.toString().contains("/.schemafence-restore/backups/"))
                .toList();
    }

    /** Returns the files that the node holds as a reader of any restore. */
    static List<Path> listFragmentFiles(CassandraNode node) {
        return listFiles(node.getStorageDirectory()).stream()
                .filter(file -> file.toString().contains("/.schemafence-restore/fragments/"))
                .toList();
    }

    static long sumSizes(List<Path> files) {
        return files.stream().mapToLong(file -> file.toFile().length()).sum();
    }

    /** Returns the partition keys in the node's SSTables, according to Cassandra's sstabledump. */
    static Set<Integer> readKeys(CassandraNode node, String keyspace, String table) {
        Set<Integer> keys = new HashSet<>();
        for (Path file : listDataFiles(node, keyspace, table)) {
            node.runTool("org.apache.cassandra.tools.SSTableExport", file.toString(), "-e")
                    .requireSuccess()
                    .parseJson()
                    .forEach(key -> keys.add(key.get(0).asInt()));
        }
        return keys;
    }

    static void copyFiles(Path source, Path destination) throws IOException {
        for (Path file : TableFiles.listFiles(source)) {
            Path copy = destination.resolve(source.relativize(file));
            MoreFiles.createParentDirectories(copy);
            Files.write(copy, Files.readAllBytes(file));
        }
    }
}
