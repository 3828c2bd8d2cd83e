package io.schemafence.repository.verify;

import com.google.common.collect.Lists;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.NodeSchema;
import io.schemafence.protocol.format.SegmentReference;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.manifest.DataEntries;
import io.schemafence.repository.manifest.LogRuns;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ObjectListing;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.pack.Extents;
import io.schemafence.repository.pack.PackIndexes;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Verifies one node's part of a backup. Memory depends on the number of packs, not of files. Used once. */
final class NodeVerifier {
    /** Extents are grouped by pack within batches of this many, so that small files share requests. */
    private static final int BATCH_EXTENT_COUNT = 20_000;

    private final ObjectStore store;
    private final HostId hostId;
    private final Findings findings;
    private final Executor readExecutor;
    private final List<TableExtent> batch = new ArrayList<>();
    private final List<TableExtent> lastBlockBatch = new ArrayList<>();

    NodeVerifier(ObjectStore store, HostId hostId, Findings findings, Executor readExecutor) {
        this.store = store;
        this.hostId = hostId;
        this.findings = findings;
        this.readExecutor = readExecutor;
    }

    void verifyManifest(String manifestKey, NodeManifest manifest, VerifyOptions options) {
        ReferencedObjects referenced = ReferencedObjects.of(manifest);
        Set<String> archivedKeys = ConcurrentHashMap.newKeySet();
        Predicate<StoredObject> filter = object -> {
            if (referenced.contains(MetadataCopies.getOriginalKey(object.key())) && !object.isAvailableIn(store)) {
                archivedKeys.add(object.key());
                return false;
            }
            return true;
        };
        ObjectListing listing = ObjectListing.read(store, hostId, List.of(manifest), Set.of(), filter, readExecutor);
        referenced.streamKeys().forEach(key -> {
            findings.objectCount.increment();
            if (listing.lacksObject(NumberedKey.parse(key))) {
                findings.addObject(
                        key,
                        hostId,
                        archivedKeys.contains(key)
                                ? ObjectNotFoundException.forArchivedObject(key)
                                : new ObjectNotFoundException(key));
            }
        });
        ReferencedObjects sampledPacks = samplePacks(referenced, options);
        Map<TableId, TableBase> bases = new HashMap<>();
        for (SegmentReference segment : manifest.getSegmentsList()) {
            NodeManifestReader reader = NodeManifestReader.forSegment(store, segment);
            findings.runCheck(
                    hostId,
                    () -> reader.forEachEntry(tableId -> true, entry -> {
                        if (entry.getKind() == DataEntry.Kind.TABLE_BASE) {
                            bases.put(TableId.fromBytes(entry.getTableId()), entry.getBase());
                        }
                        checkEntry(entry, referenced, listing, sampledPacks);
                    }));
        }
        bases.forEach((tableId, base) -> {
            if (findings.readOrRecord(hostId, () -> LogRuns.selectRuns(manifestKey, manifest, base))
                    .isEmpty()) {
                findings.addTable(manifestKey, tableId);
            }
        });
        for (LogRun run : manifest.getLogRunsList()) {
            findings.runCheck(
                    hostId,
                    () -> NodeManifestReader.forRun(store, run)
                            .forEachEntry(
                                    LogRuns.selectTables(run, bases, manifest.getCut()),
                                    entry -> checkEntry(entry, referenced, listing, sampledPacks)));
        }
        readBatch();
        if (options.readData()) {
            findings.runCheck(hostId, () -> new PackReader(store).verifyExtents(listSchemaExtents(manifest)));
        }
    }

    /** Returns the extents of the node's own schema, which no entry references. */
    static List<Extent> listSchemaExtents(NodeManifest manifest) {
        NodeSchema schema = manifest.getNodeSchema();
        return Stream.concat(Stream.of(schema.getSchema()), schema.getRawFilesList().stream())
                .flatMap(file -> file.getExtentsList().stream())
                .toList();
    }

    private static ReferencedObjects samplePacks(ReferencedObjects referenced, VerifyOptions options) {
        ReferencedObjects sample = new ReferencedObjects();
        if (options.readData()) {
            List<NumberedKey> packs = referenced
                    .streamKeys()
                    .filter(key -> ObjectKeys.hasKind(key, PackIndexes.PACK_KIND))
                    .map(key -> NumberedKey.parse(key).intern())
                    .collect(Collectors.toCollection(ArrayList::new));
            Collections.shuffle(packs);
            packs.subList(0, (int) Math.ceil(packs.size() * options.samplePercent() / 100))
                    .forEach(sample::add);
        }
        return sample;
    }

    private void checkEntry(
            DataEntry entry, ReferencedObjects referenced, ObjectListing listing, ReferencedObjects sampledPacks) {
        findings.fileCount.add(entry.getFilesCount());
        TableId tableId = TableId.fromBytes(entry.getTableId());
        for (Extent extent : DataEntries.listExtents(entry)) {
            String key = extent.getBlob().getKey();
            if (!referenced.contains(key)) {
                recordDamage(key, tableId, "the node manifest's list of objects lacks it");
            } else if (!listing.containsBlob(extent.getBlob())) {
                recordDamage(key, tableId, "it is shorter than " + Extents.getEndOffset(extent.getBlob()) + " bytes");
            } else if (sampledPacks.contains(key)) {
                batch.add(new TableExtent(tableId, extent));
            } else if (LastBlockChecker.endsInLastBlock(
                    store, listing.getSize(NumberedKey.parse(key)), Extents.getEndOffset(extent.getBlob()))) {
                lastBlockBatch.add(new TableExtent(tableId, extent));
            }
        }
        if (batch.size() + lastBlockBatch.size() >= BATCH_EXTENT_COUNT) {
            readBatch();
        }
    }

    private void recordDamage(String key, TableId tableId, String reason) {
        findings.addObject(key, hostId, new CorruptObjectException(key, reason));
        findings.addTable(key, tableId);
    }

    private void readBatch() {
        readPacks(batch, this::readPack);
        readPacks(lastBlockBatch, this::readLastBlock);
    }

    /** Passes the extents of each pack to {@code reader}, and clears {@code pendingExtents}. */
    private void readPacks(List<TableExtent> pendingExtents, Consumer<List<TableExtent>> reader) {
        List<CompletableFuture<Void>> reads =
                pendingExtents.stream().collect(Collectors.groupingBy(TableExtent::getKey)).values().stream()
                        .map(extents -> CompletableFuture.runAsync(() -> reader.accept(extents), readExecutor))
                        .toList();
        pendingExtents.clear();
        reads.forEach(CompletableFuture::join);
    }

    /** All {@code extents} end in the last block of one pack, which a truncation of its trailer makes unreadable. */
    private void readLastBlock(List<TableExtent> extents) {
        String key = extents.get(0).getKey();
        long offset = Extents.getEndOffset(extents.get(0).extent().getBlob()) - 1;
        if (findings.readOrRecord(hostId, () -> store.readRange(key, offset, 1)).isEmpty()) {
            extents.forEach(extent -> findings.addTable(key, extent.tableId()));
        }
    }

    /** After a failure, bisects by table to find those that are affected. */
    private void readPack(List<TableExtent> extents) {
        if (findings.runCheck(
                hostId, () -> new PackReader(store).verifyExtents(Lists.transform(extents, TableExtent::extent)))) {
            extents.stream()
                    .map(verified -> verified.extent().getBlob())
                    .distinct()
                    .forEach(blob -> findings.readBytes.add(blob.getLength()));
            return;
        }
        List<TableId> tableIds =
                extents.stream().map(TableExtent::tableId).distinct().toList();
        if (tableIds.size() == 1) {
            findings.addTable(extents.get(0).getKey(), tableIds.get(0));
        } else {
            Set<TableId> firstHalf = Set.copyOf(tableIds.subList(0, tableIds.size() / 2));
            extents.stream()
                    .collect(Collectors.partitioningBy(extent -> firstHalf.contains(extent.tableId())))
                    .values()
                    .forEach(this::readPack);
        }
    }

    private record TableExtent(TableId tableId, Extent extent) {
        String getKey() {
            return extent.getBlob().getKey();
        }
    }
}
