package io.schemafence.agent.upload;

import com.google.common.collect.Lists;
import io.schemafence.agent.reuse.EntrySet;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.PackCopy;
import io.schemafence.protocol.format.TableFinding;
import io.schemafence.protocol.format.UnusableObjects;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.SizedSeries;
import io.schemafence.repository.manifest.ReferencedObjects;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A snapshot whose files and segments are all stored. */
public record UploadResult(
        EntrySet entries,
        List<TableFinding> corruptSstables,
        long uploadedBytes,
        long repackedBytes,
        List<PackCopy> packCopies,
        UnusableObjects unusableObjects,
        Optional<UploadedLog> log) {
    public UploadResult withLog(UploadedLog uploadedLog) {
        return new UploadResult(
                entries,
                corruptSstables,
                uploadedBytes,
                repackedBytes,
                packCopies,
                unusableObjects,
                Optional.of(uploadedLog));
    }

    /** Returns this result without the entries of kind {@code TABLE_BASE} of {@code tableIds}. */
    public UploadResult omitBases(Set<TableId> tableIds) {
        return new UploadResult(
                entries.removeBases(tableIds),
                corruptSstables,
                uploadedBytes,
                repackedBytes,
                packCopies,
                unusableObjects,
                log);
    }

    /** Returns this result without the entries and findings of {@code tableIds}. */
    public UploadResult omitTables(Set<TableId> tableIds) {
        return new UploadResult(
                entries.removeTables(tableIds),
                corruptSstables.stream()
                        .filter(finding -> !tableIds.contains(TableId.fromBytes(finding.getTableId())))
                        .toList(),
                uploadedBytes,
                repackedBytes,
                packCopies,
                unusableObjects,
                log);
    }

    /** Returns the fields of the node manifest that describe the data. */
    public NodeManifest toManifest() {
        NodeManifest.Builder manifest = NodeManifest.newBuilder()
                .addAllCorruptSstables(corruptSstables)
                .setUploadedBytes(uploadedBytes)
                .setRepackedBytes(repackedBytes)
                .setUnusableObjects(unusableObjects)
                .addAllSegments(entries.listReferences())
                .setTotalBytes(entries.getSize())
                .setFileCount(entries.getFileCount());
        ReferencedObjects objects = entries.collectObjects();
        if (entries.countBases() > 0) {
            UploadedLog uploadedLog = log.orElseThrow();
            objects.addSeries(Lists.transform(uploadedLog.objects(), SizedSeries::getKeys));
            manifest.setCut(uploadedLog.cut())
                    .addAllLogRuns(uploadedLog.runs())
                    .setTotalBytes(manifest.getTotalBytes() + uploadedLog.sumBytes(entries));
        }
        packCopies.forEach(copy -> objects.add(copy.getKey()));
        return manifest.addAllPackCopies(packCopies)
                .addAllObjects(objects.toSeries())
                .build();
    }
}
