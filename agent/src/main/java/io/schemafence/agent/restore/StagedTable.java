package io.schemafence.agent.restore;

import com.google.common.collect.ImmutableRangeSet;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.ImportSstablesRequest;
import io.schemafence.protocol.plugin.ImportSstablesResponse;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.IOException;
import java.util.List;

/**
 * A table whose SSTables are all on this node's disk. Once they are imported, the node holds all rows of {@code ranges}.
 *
 * @param earlierBytes the size of the Data.db files that an earlier job has imported
 */
record StagedTable(
        TableId sourceId, String name, ImmutableRangeSet<Long> ranges, List<BuildResult> results, long earlierBytes) {
    /** Returns the size of all Data.db files that the restore gives the table on this node. */
    long getTotalBytes() {
        return earlierBytes + sumDataBytes(results);
    }

    static long sumDataBytes(List<BuildResult> results) {
        return results.stream()
                .flatMap(result -> result.getSstablesList().stream())
                .mapToLong(sstable -> sstable.getComponentSizesOrThrow(SstableComponents.DATA))
                .sum();
    }

    /** Imports the SSTables, and compares what Cassandra has loaded with what was staged. */
    void importSstables(StagingClient plugin, TableTracker.Release release) throws IOException {
        List<StagedSstable> sstables = listSstables();
        ImportSstablesResponse loaded = plugin.importSstables(ImportSstablesRequest.newBuilder()
                .setTableId(release.targetId().toBytes())
                .setEpoch(release.epoch().value())
                .setFillingRestoreId(
                        release.fillingRestoreId().map(RestoreId::value).orElse(""))
                .addAllSstables(sstables)
                .addAllDictionaries(results.stream()
                        .filter(BuildResult::hasDictionary)
                        .map(BuildResult::getDictionary)
                        .toList())
                .build());
        if (loaded.getSstableCount() != sstables.size() || loaded.getDataBytes() != sumDataBytes(results)) {
            throw new IOException("Cassandra has loaded " + loaded.getSstableCount() + " SSTables with "
                    + loaded.getDataBytes() + " bytes, expected " + sstables.size() + " with " + sumDataBytes(results));
        }
    }

    private List<StagedSstable> listSstables() {
        return results.stream()
                .flatMap(result -> result.getSstablesList().stream())
                .toList();
    }
}
