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

/** A table whose SSTables are all on this node's disk. Once they are imported, the node holds all rows of {@code ranges}. */
record StagedTable(TableId sourceId, String name, ImmutableRangeSet<Long> ranges, List<BuildResult> results) {
    long getDataBytes() {
        return listSstables().stream()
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
        if (loaded.getSstableCount() != sstables.size() || loaded.getDataBytes() != getDataBytes()) {
            throw new IOException("Cassandra has loaded " + loaded.getSstableCount() + " SSTables with "
                    + loaded.getDataBytes() + " bytes, expected " + sstables.size() + " with " + getDataBytes());
        }
    }

    private List<StagedSstable> listSstables() {
        return results.stream()
                .flatMap(result -> result.getSstablesList().stream())
                .toList();
    }
}
