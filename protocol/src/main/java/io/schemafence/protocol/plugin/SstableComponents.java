package io.schemafence.protocol.plugin;

import java.nio.file.Path;
import java.util.Set;

/** The names of the SSTable components that a restore handles. */
public final class SstableComponents {
    public static final String DATA = "Data.db";
    public static final String STATISTICS = "Statistics.db";
    public static final String COMPRESSION_INFO = "CompressionInfo.db";
    public static final String SUMMARY = "Summary.db";
    public static final String INDEX = "Index.db";

    /** What is needed to read all partitions in order. */
    public static final Set<String> FOR_SCAN = Set.of(DATA, STATISTICS, COMPRESSION_INFO);
    /** What is needed to read only the partitions of some token ranges. */
    public static final Set<String> FOR_SEEK = Set.of(DATA, STATISTICS, COMPRESSION_INFO, SUMMARY, INDEX);
    /** Every component but the table of contents and those of secondary indexes, which are always rebuilt. */
    public static final Set<String> FOR_COPY = Set.of(
            DATA,
            STATISTICS,
            COMPRESSION_INFO,
            SUMMARY,
            INDEX,
            "Filter.db",
            "Digest.crc32",
            "CRC.db",
            "Partitions.db",
            "Rows.db");

    private SstableComponents() {}

    public static Path getStagedPath(StagedSstable sstable, String component) {
        return Path.of(sstable.getDirectory(), sstable.getName() + "-" + component);
    }
}
