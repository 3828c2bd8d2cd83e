package io.schemafence.agent.upload;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.schemafence.agent.log.RunObjects;
import io.schemafence.agent.reuse.EntrySummary;
import io.schemafence.agent.reuse.StoredEntry;
import io.schemafence.agent.reuse.TableHeader;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.PackCopy;
import io.schemafence.protocol.format.TableFinding;
import io.schemafence.protocol.format.UnusableObjects;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.SizedSeries;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ReferencedObjects;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A snapshot whose files and segments are all stored. */
public record UploadResult(
        List<StoredEntry> entries,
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

    /** Returns this result with entries of kind {@code TABLE_BASE} for {@code tableIds} only. */
    public UploadResult retainBaseEntries(Set<TableId> tableIds) {
        List<StoredEntry> retained = entries.stream()
                .filter(entry -> entry.getSummary().base().isEmpty()
                        || tableIds.contains(entry.getSummary().tableHeader().tableId()))
                .toList();
        return new UploadResult(
                retained, corruptSstables, uploadedBytes, repackedBytes, packCopies, unusableObjects, log);
    }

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
                unusableObjects,
                log);
    }

    /** Returns the headers that the schema must describe. A legacy index has its own layout, and a restore rebuilds it. */
    public List<TableHeader> listDistinctHeaders() {
        return entries.stream()
                .map(entry -> entry.getSummary().tableHeader())
                .filter(header -> !header.legacyIndex())
                .distinct()
                .toList();
    }

    /** Returns the end offset of each reference to a pack or segment. */
    public Stream<Map.Entry<NumberedKey, Long>> streamNeededLengths() {
        return Streams.concat(
                entries.stream()
                        .map(StoredEntry::segment)
                        .distinct()
                        .map(segment ->
                                Map.entry(NumberedKey.parse(segment.getIndex().getKey()), segment.getSize())),
                streamPackLengths(),
                log.stream().flatMap(uploadedLog -> RunObjects.streamLengths(uploadedLog.objects())));
    }

    /** Returns the end offset of each entry in each of its packs. Unlike a run, an entry does not record a pack's length. */
    public Stream<Map.Entry<NumberedKey, Long>> streamPackLengths() {
        return entries.stream()
                .flatMap(entry -> entry.getSummary().packs().stream())
                .map(usage -> Map.entry(usage.getPack(), (long) usage.endOffset()));
    }

    /** Returns the fields of the node manifest that describe the data. */
    public NodeManifest toManifest() {
        NodeManifest.Builder manifest = NodeManifest.newBuilder()
                .addAllCorruptSstables(corruptSstables)
                .setUploadedBytes(uploadedBytes)
                .setRepackedBytes(repackedBytes)
                .setUnusableObjects(unusableObjects);
        ReferencedObjects objects = new ReferencedObjects();
        manifest.addAllSegments(StoredEntry.createReferences(entries));
        StoredEntry.streamObjects(entries).forEach(objects::add);
        List<TableId> logTableIds = new ArrayList<>();
        for (StoredEntry entry : entries) {
            EntrySummary summary = entry.getSummary();
            summary.base()
                    .ifPresent(base -> logTableIds.add(summary.tableHeader().tableId()));

            manifest.setTotalBytes(manifest.getTotalBytes() + summary.size())
                    .setFileCount(manifest.getFileCount() + summary.fileCount());
        }
        if (!logTableIds.isEmpty()) {
            UploadedLog uploadedLog = log.orElseThrow();
            objects.addSeries(Lists.transform(uploadedLog.objects(), SizedSeries::getKeys));
            manifest.setCut(uploadedLog.cut())
                    .addAllLogRuns(uploadedLog.runs())
                    .setTotalBytes(manifest.getTotalBytes() + uploadedLog.sumBytes(logTableIds));
        }
        packCopies.forEach(copy -> objects.add(copy.getKey()));
        return manifest.addAllPackCopies(packCopies)
                .addAllObjects(objects.toSeries())
                .build();
    }
}
