package io.schemafence.protocol.plugin;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The names of the SSTable components that a restore handles. */
public final class SstableComponents {
    public static final String DATA = "Data.db";
    public static final String STATISTICS = "Statistics.db";
    public static final String COMPRESSION_INFO = "CompressionInfo.db";
    public static final String SUMMARY = "Summary.db";
    public static final String INDEX = "Index.db";
    public static final String PARTITIONS = "Partitions.db";
    public static final String ROWS = "Rows.db";
    public static final String CRC = "CRC.db";

    /** What is needed to read all partitions in order. */
    public static final Set<String> FOR_SCAN = Set.of(DATA, STATISTICS, COMPRESSION_INFO);
    /** What is needed to read only the partitions of some token ranges. */
    public static final Set<String> FOR_SEEK =
            Set.of(DATA, STATISTICS, COMPRESSION_INFO, SUMMARY, INDEX, PARTITIONS, ROWS);
    /** What a copy keeps. Its table of contents, Bloom filter, index summary and secondary indexes are rebuilt. */
    public static final Set<String> FOR_COPY =
            Set.of(DATA, STATISTICS, COMPRESSION_INFO, INDEX, "Digest.crc32", CRC, PARTITIONS, ROWS);

    private SstableComponents() {}

    public static Path getStagedPath(StagedSstable sstable, String component) {
        return Path.of(sstable.getDirectory(), sstable.getName() + "-" + component);
    }

    /** Returns the size of every file of {@code result}. */
    public static Map<Path, Long> listFiles(BuildResult result) {
        Map<Path, Long> files = new HashMap<>();
        for (StagedSstable sstable : result.getSstablesList()) {
            sstable.getComponentSizesMap()
                    .forEach((component, size) -> files.put(getStagedPath(sstable, component), size));
        }
        if (result.hasDictionary()) {
            files.put(
                    Path.of(result.getDictionary().getPath()),
                    result.getDictionary().getSize());
        }
        return files;
    }
}
