package io.schemafence.agent.restore.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Range;
import io.schemafence.agent.restore.stream.ExtentSpool;
import io.schemafence.agent.restore.stream.SavedFile;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.SerializationHeader;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.LogInput;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.repository.pack.Extents;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An SSTable, a memtable image or one table's log of a source node.
 *
 * @param log present for a log, whose files in all runs are concatenated as one Data.db
 * @param files the files that a restore can use, by component. No text of the manifest becomes a key
 * @param size the bytes of all components except those of secondary indexes
 * @param bounds the tokens from the first partition to the last
 * @param validRanges the tokens within the bounds that the source node replicated. Its rows outside them are stale: the
 *     tombstones that delete them went to other nodes
 */
public record ReplicaEntry(
        HostId hostId,
        String name,
        boolean memtableImage,
        Optional<LogInput> log,
        SerializationHeader header,
        Map<String, SavedFile> files,
        long size,
        Range<Long> bounds,
        ImmutableRangeSet<Long> validRanges) {
    private static final Interner<SerializationHeader> HEADERS = Interners.newWeakInterner();

    /** Returns the entry of a node that replicated {@code ownedRanges}. */
    static ReplicaEntry create(HostId hostId, DataEntry entry, ImmutableRangeSet<Long> ownedRanges, ExtentSpool spool) {
        boolean image = entry.getKind() == DataEntry.Kind.MEMTABLE_IMAGE;
        if (!image && entry.getKind() != DataEntry.Kind.SSTABLE) {
            throw new IllegalArgumentException("The manifest of node " + hostId + " lists an entry of kind "
                    + entry.getKind() + " among its SSTables");
        }
        Map<String, SavedFile> files = new HashMap<>();
        long size = 0;
        for (StoredFile file : entry.getFilesList()) {
            String component = image ? SstableComponents.DATA : getComponent(entry, file);
            size += component.startsWith("SAI") ? 0 : file.getSize();
            if (SstableComponents.FOR_COPY.contains(component) || SstableComponents.FOR_SEEK.contains(component)) {
                files.put(component, new SavedFile(file, spool));
            }
        }
        Range<Long> bounds = getBounds(entry);
        return new ReplicaEntry(
                hostId,
                entry.getName(),
                image,
                Optional.empty(),
                HEADERS.intern(entry.getHeader()),
                Map.copyOf(files),
                size,
                bounds,
                ownedRanges.subRangeSet(bounds));
    }

    static ReplicaEntry createForLog(HostId hostId, LogInput log, SavedFile data, ImmutableRangeSet<Long> ownedRanges) {
        SerializationHeader header = HEADERS.intern(log.getHeader());
        return new ReplicaEntry(
                hostId,
                "log-" + log.getReplayFrom() + "-" + log.getCutPosition(),
                false,
                Optional.of(log.toBuilder().setHeader(header).build()),
                header,
                Map.of(SstableComponents.DATA, data),
                data.getSize(),
                TokenRanges.WHOLE_RING.span(),
                ownedRanges);
    }

    /** Returns this log without its files that need the object {@code key}, or empty if it is no log or that is all or none. */
    Optional<ReplicaEntry> omitLogFiles(String key) {
        if (log.isEmpty()) {
            return Optional.empty();
        }
        SavedFile data = requireNonNull(files.get(SstableComponents.DATA));
        LogInput.Builder remaining = log.get().toBuilder().clearFileSizes().clearMessagingVersions();
        List<Extent> remainingExtents = new ArrayList<>();
        Iterator<Extent> extents = data.getExtents().iterator();
        for (int index = 0; index < log.get().getFileSizesCount(); index++) {
            List<Extent> fileExtents = new ArrayList<>();
            for (long byteCount = 0; byteCount < log.get().getFileSizes(index) && extents.hasNext(); ) {
                Extent extent = extents.next();
                fileExtents.add(extent);
                byteCount += Extents.getContentLength(extent);
            }
            if (fileExtents.stream()
                    .noneMatch(extent -> extent.getBlob().getKey().equals(key))) {
                remaining
                        .addFileSizes(log.get().getFileSizes(index))
                        .addMessagingVersions(log.get().getMessagingVersions(index));
                remainingExtents.addAll(fileExtents);
            }
        }
        return remainingExtents.isEmpty() || remainingExtents.size() == data.getExtentCount()
                ? Optional.empty()
                : Optional.of(createForLog(hostId, remaining.build(), data.selectExtents(remainingExtents), validRanges)
                        .markIncomplete(key));
    }

    /** Gives a log that lacks files another name, so that its staged result never passes for that of the whole log. */
    ReplicaEntry markIncomplete(String cause) {
        return isLog()
                ? new ReplicaEntry(
                        hostId,
                        name + "-" + size + "-without-" + cause,
                        false,
                        log,
                        header,
                        files,
                        size,
                        bounds,
                        validRanges)
                : this;
    }

    public boolean isLog() {
        return log.isPresent();
    }

    public boolean isSstable() {
        return !memtableImage && !isLog();
    }

    /** Returns the tokens that the entry can hold. The log that follows a base can hold any. */
    static Range<Long> getBounds(DataEntry entry) {
        return entry.getKind() == DataEntry.Kind.TABLE_BASE
                ? TokenRanges.WHOLE_RING.span()
                : Range.openClosed(Math.max(entry.getFirstToken(), Long.MIN_VALUE + 1) - 1, entry.getLastToken());
    }

    /** Returns whether a token can be found without reading the partitions before it. */
    boolean hasPartitionIndex() {
        return files.containsKey(SstableComponents.PARTITIONS)
                || (files.containsKey(SstableComponents.SUMMARY) && files.containsKey(SstableComponents.INDEX));
    }

    /** Returns the expected fraction of the partitions that lie in {@code ranges}, which are valid ones. */
    public double computeFraction(ImmutableRangeSet<Long> ranges) {
        return TokenRanges.countTokens(ranges) / TokenRanges.countTokens(validRanges);
    }

    private static String getComponent(DataEntry entry, StoredFile file) {
        String prefix = entry.getName() + "-";
        if (!file.getName().startsWith(prefix)) {
            throw new IllegalArgumentException(
                    "The manifest lists '" + file.getName() + "' as a file of the SSTable '" + entry.getName() + "'");
        }
        return file.getName().substring(prefix.length());
    }
}
