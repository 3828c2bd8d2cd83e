package io.schemafence.plugin.node;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.SSTableFormat;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.util.File;

/**
 * Cassandra starts only if the newest remaining file of an obsolete SSTable has the modification second in its transaction
 * log, which is that of the newest component except Statistics.db. Index files remain longest, so one of them needs that time.
 */
final class IndexFileTimes {
    private IndexFileTimes() {}

    /** Returns the SAI and SASI files of {@code sstable}. */
    static List<File> listIndexFiles(SSTableReader sstable) {
        Descriptor descriptor = sstable.descriptor;
        return sstable.getComponents().stream()
                .filter(component -> !descriptor.getFormat().allComponents().contains(component))
                .map(descriptor::fileFor)
                .toList();
    }

    /** Gives the smallest index file the SSTable's newest time, unless one has it. That time itself never changes. */
    static void alignModificationTime(SSTableReader sstable) {
        List<File> indexFiles = listIndexFiles(sstable);
        if (indexFiles.isEmpty()) {
            return;
        }
        long newestSecond = findNewestSecond(sstable.getComponents().stream()
                .filter(component -> !component.equals(SSTableFormat.Components.STATS))
                .map(sstable.descriptor::fileFor));
        if (findNewestSecond(indexFiles.stream()) < newestSecond) {
            indexFiles.stream()
                    .filter(File::exists)
                    .min(Comparator.comparingLong(File::length).thenComparing(File::name))
                    .ifPresent(file -> file.trySetLastModified(TimeUnit.SECONDS.toMillis(newestSecond)));
        }
    }

    private static long findNewestSecond(Stream<File> files) {
        return TimeUnit.MILLISECONDS.toSeconds(
                files.mapToLong(File::lastModified).max().orElse(0));
    }
}
