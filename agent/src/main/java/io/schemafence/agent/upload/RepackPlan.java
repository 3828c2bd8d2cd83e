package io.schemafence.agent.upload;

import com.google.common.collect.Sets;
import io.schemafence.agent.reuse.EntrySet;
import io.schemafence.agent.reuse.ReuseIndex;
import io.schemafence.agent.upload.RepackPolicy.Occupancy;
import io.schemafence.protocol.format.PackCopy;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.pack.Extents;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Assigns sparse packs to the keys that a node manifest reserves for {@link Repacker}. */
final class RepackPlan {
    private RepackPlan() {}

    /** Returns the copies to write after the backup of {@code entries}, which has pinned the tables {@code pinnedIds}. */
    static List<PackCopy> planCopies(
            ReuseIndex reuseIndex,
            EntrySet entries,
            Set<TableId> pinnedIds,
            Duration retention,
            Supplier<String> keys) {
        Map<NumberedKey, Integer> liveBytes = new HashMap<>();
        addUnselectedEntries(reuseIndex, entries, pinnedIds)
                .streamSharedPacks()
                .forEach(usage -> liveBytes.merge(usage.getPack(), usage.byteCount(), Integer::sum));
        // The index has no size of a pack that is new or unusable.
        List<Occupancy<NumberedKey>> packs = liveBytes.entrySet().stream()
                .filter(pack -> !reuseIndex.getCopiedPacks().contains(pack.getKey()))
                .map(pack -> new Occupancy<>(pack.getKey(), reuseIndex.getSize(pack.getKey()), pack.getValue()))
                .filter(pack -> pack.size() > 0)
                .toList();
        Instant now = Instant.now();
        Set<NumberedKey> selected =
                RepackPolicy.selectPacks(packs, pack -> reuseIndex.computeAge(pack, now), retention);
        return groupPacks(
                packs.stream()
                        .filter(pack -> selected.contains(pack.object()))
                        .sorted(Comparator.comparingDouble(Occupancy::getLiveFraction))
                        .toList(),
                keys);
    }

    /** The entries of tables that are not selected stay live, or backing up one table would repack all of it. */
    private static EntrySet addUnselectedEntries(ReuseIndex reuseIndex, EntrySet entries, Set<TableId> pinnedIds) {
        EntrySet live = entries;
        for (EntrySet candidates : reuseIndex.listCandidates()) {
            EntrySet counted = live;
            EntrySet others = candidates.subtract(counted);
            Set<TableId> unselectedIds = Set.copyOf(Sets.filter(
                    others.listTableIds(), tableId -> !pinnedIds.contains(tableId) && !entries.containsTable(tableId)));
            live = counted.unite(EntrySet.copyOf(others.selectTables(unselectedIds)
                    .streamEntries()
                    .filter(entry ->
                            counted.findEntry(entry.getSummary().fingerprint()).isEmpty())
                    .toList()));
        }
        return live;
    }

    /** Groups {@code sparsePacks}, in their order, into copies of at most one pack's size. */
    private static List<PackCopy> groupPacks(List<Occupancy<NumberedKey>> sparsePacks, Supplier<String> keys) {
        List<ReferencedObjects> groups = new ArrayList<>();
        long freeBytes = 0;
        for (Occupancy<NumberedKey> pack : sparsePacks) {
            if (pack.liveBytes() > freeBytes) {
                groups.add(new ReferencedObjects());
                freeBytes = Extents.MAX_LENGTH;
            }
            groups.get(groups.size() - 1).add(pack.object());
            freeBytes -= pack.liveBytes();
        }
        return groups.stream()
                .map(sources -> PackCopy.newBuilder()
                        .setKey(keys.get())
                        .addAllSources(sources.toSeries())
                        .build())
                .toList();
    }
}
