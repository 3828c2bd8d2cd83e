package io.schemafence.agent.download;

import java.util.List;

/**
 * What a download has written.
 *
 * @param droppedTables the selected tables that were dropped during the backup, whose files are not written
 * @param warnings the reasons why the files may not restore exactly
 */
public record DownloadResult(
        String backupId,
        String outputDirectory,
        int nodeCount,
        int tableCount,
        long sstableCount,
        long totalBytes,
        List<String> droppedTables,
        List<String> warnings) {
    public DownloadResult {
        droppedTables = List.copyOf(droppedTables);
        warnings = List.copyOf(warnings);
    }
}
