package io.schemafence.repository.verify;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.SegmentReference;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.manifest.DataEntries;
import io.schemafence.repository.manifest.LogRuns;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.manifest.SegmentReader;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.store.ObjectStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the damaged tables in one node's manifests. Each segment is read once, however many of them share it. */
final class NodeDamageScanner {
    private record SuspectExtent(int entryIndex, TableId tableId, Extent extent) {
        String getKey() {
            return extent.getBlob().getKey();
        }
    }

    /** {@code unreadableKey} is null unless the segment itself is damaged. */
    private record ScannedSegment(
            List<SuspectExtent> extents, @Nullable String unreadableKey) {}

    private final ObjectStore store;
    private final HostId hostId;
    private final SuspectObjects suspects;
    private final Map<BlobReference, ScannedSegment> segments = new HashMap<>();
    private final Set<Extent> checkedExtents = new HashSet<>();
    private final Set<Extent> damagedExtents = new HashSet<>();

    NodeDamageScanner(ObjectStore store, HostId hostId, SuspectObjects suspects) {
        this.store = store;
        this.hostId = hostId;
        this.suspects = suspects;
    }

    /** Adds to {@code damage} what the node manifest needs of the suspect objects and cannot get. */
    void scanManifest(BlobReference reference, BackupDamage damage) {
        Consumer<String> addNode = key -> damage.addNode(key, hostId);
        suspects.readOrReport(() -> NodeManifests.read(store, reference), addNode)
                .ifPresent(manifest -> {
                    ReferencedObjects referenced = ReferencedObjects.of(manifest);
                    manifest.getSegmentsList().forEach(segment -> addSegmentDamage(segment, referenced, damage));
                    addLogDamage(reference.getKey(), manifest, referenced, damage);
                    List<Extent> schemaExtents = NodeVerifier.listSchemaExtents(manifest).stream()
                            .filter(this::isSuspect)
                            .toList();
                    suspects.runCheck(() -> new PackReader(store).verifyExtents(schemaExtents), addNode);
                });
    }

    private void addSegmentDamage(SegmentReference reference, ReferencedObjects referenced, BackupDamage damage) {
        ScannedSegment segment = segments.computeIfAbsent(reference.getIndex(), this::scanSegment);
        if (segment.unreadableKey() != null) {
            damage.addNode(segment.unreadableKey(), hostId);
        }
        BitSet deadEntries = BitSet.valueOf(reference.getDeadEntries().toByteArray());
        for (SuspectExtent suspect : segment.extents()) {
            if (!deadEntries.get(suspect.entryIndex()) && isLost(suspect, referenced)) {
                damage.addTable(suspect.getKey(), hostId, suspect.tableId());
            }
        }
    }

    /** Few manifests share a run, so the runs and bases of a manifest are read only if it references a suspect object. */
    private void addLogDamage(
            String manifestKey, NodeManifest manifest, ReferencedObjects referenced, BackupDamage damage) {
        if (!manifest.hasCut()
                || Stream.concat(Stream.of(manifestKey), referenced.streamKeys())
                        .noneMatch(suspects::isSuspect)) {
            return;
        }
        Map<TableId, TableBase> bases = suspects.readOrReport(
                        new NodeManifestReader(store, manifest)::readBases, key -> damage.addNode(key, hostId))
                .orElse(Map.of());
        bases.forEach((tableId, base) -> {
            var unused = suspects.readOrReport(
                    () -> LogRuns.selectRuns(manifestKey, manifest, base),
                    key -> damage.addTable(key, hostId, tableId));
        });
        for (LogRun run : Iterables.filter(manifest.getLogRunsList(), LogRun::hasIndex)) {
            Predicate<TableId> isReplayed = LogRuns.selectTables(run, bases, manifest.getCut());
            ScannedSegment segment = segments.computeIfAbsent(run.getIndex(), this::scanSegment);
            if (segment.unreadableKey() != null) {
                bases.keySet().stream()
                        .filter(tableId -> isReplayed.test(tableId) && LogRuns.mayHaveRecords(run, tableId))
                        .forEach(tableId -> damage.addTable(run.getIndex().getKey(), hostId, tableId));
            }
            for (SuspectExtent suspect : segment.extents()) {
                if (isReplayed.test(suspect.tableId()) && isLost(suspect, referenced)) {
                    damage.addTable(suspect.getKey(), hostId, suspect.tableId());
                }
            }
        }
    }

    /** Cleanup does not protect a pack that the manifest's list of objects lacks. */
    private boolean isLost(SuspectExtent suspect, ReferencedObjects referenced) {
        return damagedExtents.contains(suspect.extent()) || !referenced.contains(suspect.getKey());
    }

    private ScannedSegment scanSegment(BlobReference index) {
        Optional<List<SuspectExtent>> extents = suspects.readOrReport(() -> listSuspectExtents(index), key -> {});
        if (extents.isEmpty()) {
            return new ScannedSegment(List.of(), index.getKey());
        }
        Map<String, List<Extent>> uncheckedByPack = new HashMap<>();
        for (SuspectExtent suspect : extents.get()) {
            if (checkedExtents.add(suspect.extent())) {
                uncheckedByPack
                        .computeIfAbsent(suspect.getKey(), key -> new ArrayList<>())
                        .add(suspect.extent());
            }
        }
        uncheckedByPack.values().forEach(this::checkExtents);
        return new ScannedSegment(extents.get(), null);
    }

    private List<SuspectExtent> listSuspectExtents(BlobReference index) {
        SegmentReader reader = SegmentReader.open(store, index);
        BitSet allEntries = new BitSet();
        allEntries.set(0, reader.getEntryCount());
        List<SuspectExtent> extents = new ArrayList<>();
        reader.forEachEntry(
                allEntries,
                (entry, entryIndex) -> DataEntries.listExtents(entry).stream()
                        .filter(this::isSuspect)
                        .forEach(extent -> extents.add(
                                new SuspectExtent(entryIndex, TableId.fromBytes(entry.getTableId()), extent))));
        return extents;
    }

    /** Bisects the extents of one pack, because a corrupt byte affects only one of them. */
    private void checkExtents(List<Extent> extents) {
        suspects.runCheck(() -> new PackReader(store).verifyExtents(extents), key -> {
            if (extents.size() == 1 || suspects.isKnownMissing(key)) {
                damagedExtents.addAll(extents);
            } else {
                Lists.partition(extents, (extents.size() + 1) / 2).forEach(this::checkExtents);
            }
        });
    }

    private boolean isSuspect(Extent extent) {
        return suspects.isSuspect(extent.getBlob().getKey());
    }
}
