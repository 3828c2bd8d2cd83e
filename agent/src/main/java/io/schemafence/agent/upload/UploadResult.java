package io.schemafence.agent.upload;

import com.google.protobuf.ByteString;
import io.schemafence.agent.reuse.EntrySummary;
import io.schemafence.agent.reuse.StoredEntry;
import io.schemafence.agent.reuse.TableHeader;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.PackCopy;
import io.schemafence.protocol.format.SegmentReference;
import io.schemafence.protocol.format.TableFinding;
import io.schemafence.protocol.format.UnusableObjects;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.manifest.ReferencedObjects;
import java.util.List;
import java.util.Set;

/** A snapshot whose files and segments are all stored. */
public record UploadResult(
        List<StoredEntry> entries,
        List<TableFinding> corruptSstables,
        long uploadedBytes,
        long repackedBytes,
        List<PackCopy> packCopies,
        UnusableObjects unusableObjects) {

    /** Returns this result without the entries and findings of {@code tableIds}. */
    public UploadResult omitTables(Set<TableId> tableIds) {
        return new UploadResult(
                entries.stream()
                        .filter(entry -> !tableIds.contains(
                                entry.getSummary().tableHeader().tableId()))
                        .toList(),
                corruptSstables.stream()
                        .filter(finding -> !tableIds.contains(TableId.fromBytes(finding.getTableId())))
                        .toList(),
                uploadedBytes,
                repackedBytes,
                packCopies,
                unusableObjects);
    }

    /** Returns the headers that the schema must describe. A legacy index has its own layout, and a restore rebuilds it. */
    public List<TableHeader> listDistinctHeaders() {
        return entries.stream()
                .map(entry -> entry.getSummary().tableHeader())
                .filter(header -> !header.legacyIndex())
                .distinct()
                .toList();
    }

    /** Returns the fields of the node manifest that describe the data. */
    public NodeManifest toManifest() {
        NodeManifest.Builder manifest = NodeManifest.newBuilder()
                .addAllCorruptSstables(corruptSstables)
                .setUploadedBytes(uploadedBytes)
                .setRepackedBytes(repackedBytes)
                .setUnusableObjects(unusableObjects);
        ReferencedObjects objects = new ReferencedObjects();
        StoredEntry.groupBySegment(entries).forEach((segment, entryBits) -> {
            entryBits.flip(0, segment.getEntries().size());
            manifest.addSegments(SegmentReference.newBuilder()
                    .setIndex(segment.getIndex())
                    .setDeadEntries(ByteString.copyFrom(entryBits.toByteArray())));
            objects.add(segment.getIndex().getKey());
        });

        for (StoredEntry entry : entries) {
            EntrySummary summary = entry.getSummary();
            summary.packs().forEach(usage -> objects.add(usage.getPack()));

            manifest.setTotalBytes(manifest.getTotalBytes() + summary.size())
                    .setFileCount(manifest.getFileCount() + summary.fileCount());
        }
        packCopies.forEach(copy -> objects.add(copy.getKey()));
        return manifest.addAllPackCopies(packCopies)
                .addAllObjects(objects.toSeries())
                .build();
    }
}
