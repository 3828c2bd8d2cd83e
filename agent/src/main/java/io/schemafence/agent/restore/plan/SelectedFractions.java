package io.schemafence.agent.restore.plan;

import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.manifest.LogRuns;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.repository.pack.PackIndexes;
import io.schemafence.store.ObjectKeys;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Estimates how much of a saved node a restore needs, which decides whether its packs are read whole. */
final class SelectedFractions {
    private SelectedFractions() {}

    /**
     * Returns the lesser of the shares of {@code tables} in the node's bases and in its log. An empty base counts too. The log
     * also has the tables that the backup did not select.
     */
    static double computeFraction(NodeManifestReader manifest, List<PlannedTable> tables) {
        Set<TableId> tableIds = tables.stream().map(PlannedTable::id).collect(Collectors.toSet());
        Map<TableId, Long> sizes = manifest.sumByTable(size -> size + 1);
        long totalBytes = sizes.values().stream().mapToLong(Long::longValue).sum();
        long selectedBytes = tableIds.stream()
                .mapToLong(tableId -> sizes.getOrDefault(tableId, 0L))
                .sum();
        // The runs of 0.3.0 have no hashes, and their indexes are not in packs.
        List<LogRun> runs = manifest.getManifest().getLogRunsList().stream()
                .filter(run -> run.hasTableHashes()
                        || ObjectKeys.hasKind(run.getIndex().getKey(), PackIndexes.PACK_KIND))
                .toList();
        return Math.min(
                (double) selectedBytes / (double) Math.max(1, totalBytes),
                LogRuns.estimateSelectedFraction(runs, tableIds));
    }
}
