package io.schemafence.agent.restore;

import com.google.common.collect.ImmutableRangeSet;
import io.schemafence.agent.restore.TableTracker.Release;
import io.schemafence.agent.restore.plan.TokenSets;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.ImportSstablesRequest;
import io.schemafence.protocol.plugin.ImportSstablesResponse;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.IOException;
import java.util.List;

/** A table whose SSTables are all on this node's disk, built for {@code ranges}. */
record StagedTable(TableId sourceId, String name, ImmutableRangeSet<Long> ranges, List<StagedSstable> sstables) {
    long getDataBytes() {
        return sstables.stream()
                .mapToLong(sstable -> sstable.getComponentSizesOrThrow(SstableComponents.DATA))
                .sum();
    }

    /** Imports the SSTables, and compares what Cassandra has loaded with what was staged. */
    void importSstables(StagingClient plugin, Release release) throws IOException {
        ImportSstablesResponse loaded = plugin.importSstables(ImportSstablesRequest.newBuilder()
                .setTableId(release.targetId().toBytes())
                .setEpoch(release.epoch().value())
                .addAllRanges(TokenSets.toRanges(ranges))
                .addAllSstables(sstables)
                .build());
        if (loaded.getSstableCount() != sstables.size() || loaded.getDataBytes() != getDataBytes()) {
            throw new IOException("Cassandra has loaded " + loaded.getSstableCount() + " SSTables with "
                    + loaded.getDataBytes() + " bytes, expected " + sstables.size() + " with " + getDataBytes());
        }
    }
}
