package io.schemafence.agent.upload;

import io.schemafence.agent.reuse.KeySeries;
import io.schemafence.agent.reuse.ReuseIndex;
import io.schemafence.agent.reuse.ReuseScope;
import io.schemafence.agent.reuse.StoredEntry;
import io.schemafence.agent.upload.RepackPolicy.Occupancy;
import io.schemafence.protocol.format.PackCopy;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ObjectListing;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.pack.Extents;
import io.schemafence.repository.pack.PackIndexes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Assigns sparse packs to the keys that a node manifest reserves for {@link Repacker}. */
final class RepackPlan {
    private RepackPlan() {}

    /** Returns the copies to write after the backup. {@code newEntries} count too, because they can reuse stored extents. */
    static List<PackCopy> planCopies(
            ReuseScope scope,
            ReuseIndex reuseIndex,
            Map<NumberedKey, Integer> unchangedBytesByPack,
            List<StoredEntry> newEntries) {
        if (!scope.allowsPackCopies()) {
            return List.of();
        }
        Map<NumberedKey, Integer> liveBytes = new HashMap<>(unchangedBytesByPack);
        newEntries.forEach(entry -> entry.getSummary()
                .packs()
                .forEach(usage ->
                        liveBytes.computeIfPresent(usage.getPack(), (pack, bytes) -> bytes + usage.byteCount())));
        liveBytes
                .keySet()
                .removeIf(pack -> reuseIndex.getCopiedPacks().contains(pack)
                        || reuseIndex.getVanishedPacks().contains(pack));
        ObjectListing listing = reuseIndex.getListing();
        List<Occupancy<NumberedKey>> packs = liveBytes.entrySet().stream()
                .filter(pack -> pack.getValue() > 0)
                .map(pack -> new Occupancy<>(pack.getKey(), listing.getSize(pack.getKey()), pack.getValue()))
                .sorted(Comparator.comparingDouble(Occupancy::getLiveFraction))
                .toList();
        Instant now = Instant.now();
        Set<NumberedKey> selected =
                RepackPolicy.selectPacks(packs, pack -> listing.computeAge(pack, now), scope.retention());
        return groupPacks(
                packs.stream().filter(pack -> selected.contains(pack.object())).toList(),
                new KeySeries(scope, PackIndexes.PACK_KIND));
    }

    /** Groups {@code sparsePacks}, in their order, into copies of at most one pack's size. */
    private static List<PackCopy> groupPacks(List<Occupancy<NumberedKey>> sparsePacks, KeySeries keys) {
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
                        .setKey(keys.createKey())
                        .addAllSources(sources.toSeries())
                        .build())
                .toList();
    }
}
