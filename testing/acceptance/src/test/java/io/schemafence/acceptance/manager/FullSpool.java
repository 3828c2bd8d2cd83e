package io.schemafence.acceptance.manager;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import io.schemafence.testkit.cluster.CassandraNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Makes writes to new spool files fail with ENOSPC, without root access, by linking their paths to /dev/full. */
final class FullSpool {
    private static final int MAX_FILE_NUMBER = 2_000;

    private FullSpool() {}

    /** Calls {@code action} while {@code node} cannot write a new spool file with {@code extension}. */
    static <T> T callWhileFull(CassandraNode node, String extension, Supplier<T> action) throws IOException {
        List<Path> links = new ArrayList<>();
        try {
            Path directory = Iterables.getOnlyElement(
                    MoreFiles.listFiles(node.getDataDirectory().resolve("schemafence-plugin/spool")));
            for (int number = 1; number <= MAX_FILE_NUMBER; number++) {
                Path file = directory.resolve(number + "." + extension);
                if (Files.notExists(file)) {
                    links.add(Files.createSymbolicLink(file, Path.of("/dev/full")));
                }
            }
            return action.get();
        } finally {
            for (Path link : links) {
                Files.deleteIfExists(link);
            }
        }
    }
}
