package io.schemafence.agent.log;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.RetainedRun;
import io.schemafence.repository.manifest.DataEntries;
import io.schemafence.repository.manifest.LogRuns;
import io.schemafence.store.MetadataCopies;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds what the agent retains of a stored run. */
final class RunSummary {
    private RunSummary() {}

    /** {@code objectLengths} has the keys of {@code index} and of every extent of {@code entries}. */
    static RetainedRun summarizeRun(
            LogRun range, BlobReference index, List<DataEntry> entries, Map<String, Long> objectLengths) {
        Map<TableId, Long> tableSizes = new HashMap<>();
        entries.forEach(entry -> DataEntries.forEachTable(
                entry, (id, size) -> tableSizes.merge(TableId.fromBytes(id), size, Long::sum)));
        LogRun indexed = range.toBuilder().setIndex(index).build();
        RetainedRun.Builder run = RetainedRun.newBuilder()
                // An index in a pack has no copy, and is lost together with the records.
                .setRun(
                        MetadataCopies.isCopiedKind(index.getKey())
                                ? indexed
                                : LogRuns.addTableHashes(indexed, tableSizes.keySet()))
                .addAllObjects(RunObjects.encodeLengths(objectLengths))
                .setEntryCount(entries.stream()
                        .mapToInt(entry -> Math.max(1, entry.getSharedTableIdsCount()))
                        .sum());
        TableSizes.recordSizes(run, tableSizes);
        return run.build();
    }
}
