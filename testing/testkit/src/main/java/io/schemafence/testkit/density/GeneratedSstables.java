package io.schemafence.testkit.density;

import java.util.List;

/** The names of generated SSTables, whether they exist as files or only in manifests. */
public final class GeneratedSstables {
    public static final List<String> COMPONENTS = List.of(
            "CompressionInfo.db",
            "Data.db",
            "Digest.crc32",
            "Filter.db",
            "Index.db",
            "Statistics.db",
            "Summary.db",
            "TOC.txt");

    private GeneratedSstables() {}

    public static String getName(long number) {
        return "pa-" + number + "-big";
    }

    public static String getFileName(long number, String component) {
        return getName(number) + "-" + component;
    }
}
