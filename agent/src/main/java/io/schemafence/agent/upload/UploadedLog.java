package io.schemafence.agent.upload;

import io.schemafence.agent.reuse.EntrySet;
import io.schemafence.protocol.format.LogCut;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.SizedSeries;
import java.util.List;
import java.util.Map;

/**
 * The stored log from the earliest base of a manifest to its cut.
 *
 * @param objects the packs and segments of {@code runs}
 * @param bytesByTable the uncompressed bytes of each table in the runs that end after its base
 */
public record UploadedLog(LogCut cut, List<LogRun> runs, List<SizedSeries> objects, Map<TableId, Long> bytesByTable) {
    /** Returns the bytes of the tables that have a base in {@code entries}. */
    long sumBytes(EntrySet entries) {
        return bytesByTable.entrySet().stream()
                .filter(table -> entries.findBase(table.getKey()).isPresent())
                .mapToLong(Map.Entry::getValue)
                .sum();
    }
}
