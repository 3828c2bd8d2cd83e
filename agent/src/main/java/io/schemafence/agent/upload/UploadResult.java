package io.schemafence.agent.upload;

import com.google.protobuf.ByteString;
import io.schemafence.agent.reuse.EntrySummary;
import io.schemafence.agent.reuse.StoredEntry;
import io.schemafence.agent.reuse.TableHeader;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.SegmentReference;
import io.schemafence.protocol.format.TableFinding;
import io.schemafence.repository.manifest.ReferencedObjects;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A snapshot whose files and segments are all stored.
 *
 * @param manifest the fields of the node manifest that describe the data
 * @param headers every distinct serialization header of every table
 */
public record UploadResult(NodeManifest manifest, Set<TableHeader> headers) {
    static UploadResult of(
            List<StoredEntry> entries, Collection<TableFinding> corruptSstables, UploadCounters counters) {
        NodeManifest.Builder manifest = NodeManifest.newBuilder()
                .addAllCorruptSstables(corruptSstables)
                .setUploadedBytes(counters.uploadedBytes().get())
                .setRepackedBytes(counters.repackedBytes().get());
        ReferencedObjects objects = new ReferencedObjects();
        StoredEntry.groupBySegment(entries).forEach((segment, entryBits) -> {
            entryBits.flip(0, segment.getEntries().size());
            manifest.addSegments(SegmentReference.newBuilder()
                    .setIndex(segment.getIndex())
                    .setDeadEntries(ByteString.copyFrom(entryBits.toByteArray())));
            objects.add(segment.getIndex().getKey());
        });
        Set<TableHeader> headers = new HashSet<>();
        for (StoredEntry entry : entries) {
            EntrySummary summary = entry.getSummary();
            summary.packs().forEach(usage -> objects.add(usage.pack()));
            headers.add(summary.tableHeader());
            manifest.setTotalBytes(manifest.getTotalBytes() + summary.size())
                    .setFileCount(manifest.getFileCount() + summary.fileCount());
        }
        return new UploadResult(manifest.addAllObjects(objects.toSeries()).build(), headers);
    }
}
