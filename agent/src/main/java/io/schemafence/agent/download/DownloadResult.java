package io.schemafence.agent.download;

import java.util.List;

/**
 * What a download has written.
 *
 * @param warnings the reasons why the files may not restore exactly
 */
public record DownloadResult(
        String backupId,
        String outputDirectory,
        int nodeCount,
        int tableCount,
        long sstableCount,
        long totalBytes,
        List<String> warnings) {
    public DownloadResult {
        warnings = List.copyOf(warnings);
    }
}
