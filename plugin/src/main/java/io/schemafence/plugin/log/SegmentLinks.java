package io.schemafence.plugin.log;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Futures;
import io.schemafence.plugin.node.PluginDirectory;
import io.schemafence.plugin.transaction.TransactionFinisher;
import io.schemafence.protocol.log.SealedLog;
import io.schemafence.protocol.log.SealedSegment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.commitlog.CommitLogDescriptor;
import org.apache.cassandra.db.commitlog.CommitLogSegment;

/** Hard links to consecutive commit log segments, which outlast Cassandra's deletion of the files. Thread-safe. */
final class SegmentLinks implements AutoCloseable {
    private static final int MAX_LINK_COUNT = 20_000;
    private static final int HOOKED_SEGMENT_COUNT = 4;

    private final Path directory;
    private final Future<?> deletionHook;

    /** By the IDs of {@link LogPositions}. */
    private final NavigableMap<Long, LinkedSegment> segments = new ConcurrentSkipListMap<>();

    private long nextSegmentId;
    private boolean isClosed;

    /** {@code beforeDeletion} runs on a thread of Cassandra's that is about to delete an unlinked segment. It must not throw. */
    SegmentLinks(Path directory, Runnable beforeDeletion) {
        this.directory = directory;
        this.deletionHook = Futures.lazyTransform(Futures.immediateFuture(true), result -> {
            beforeDeletion.run();
            return result;
        });
    }

    /** Starts at the current segment. */
    synchronized LogPositions startLinks() {
        nextSegmentId = CommitLog.instance.getCurrentPosition().segmentId;
        return new LogPositions(nextSegmentId);
    }

    /**
     * Starts with the segments of {@code sealed}, followed by the later ones that Cassandra still has. It has flushed all
     * writes of the others before this method returns.
     *
     * @param firstPosition a position in the first of those segments
     */
    synchronized LogPositions resumeLinks(SealedLog sealed, long firstPosition) throws IOException {
        NavigableMap<Long, CommitLogSegment> active =
                new TreeMap<>(Maps.uniqueIndex(listActiveSegments(), segment -> segment.id));
        long lastSealedId = sealed.getSegmentsCount() == 0
                ? sealed.getStoredEnd().getSegmentId()
                : Iterables.getLast(sealed.getSegmentsList()).getId();
        if (sealed.getProcessStartMillis() != TransactionFinisher.getProcessStartMillis()
                && active.firstKey() <= lastSealedId) {
            throw new IOException("Commit log segment %d does not follow the sealed segment %d"
                    .formatted(active.firstKey(), lastSealedId));
        }
        List<LinkedSegment> linked = new ArrayList<>();
        for (SealedSegment segment : sealed.getSegmentsList()) {
            CommitLogSegment open = active.get(segment.getId());
            linked.add(open == null ? new LinkedSegment(segment, directory) : new LinkedSegment(open, directory));
        }
        deleteOtherFiles(linked);
        for (CommitLogSegment segment : active.tailMap(lastSealedId, false).values()) {
            linked.add(new LinkedSegment(segment, directory));
        }
        nextSegmentId = active.lastKey() + 1;
        long firstId = nextSegmentId - linked.size();
        for (int index = 0; index < linked.size(); index++) {
            segments.put(firstId + index, linked.get(index));
        }
        return new LogPositions(firstId - new LogPositions(0).getSegmentId(firstPosition));
    }

    private void deleteOtherFiles(List<LinkedSegment> retained) throws IOException {
        Set<Path> links = retained.stream().map(LinkedSegment::getLink).collect(Collectors.toSet());
        MoreFiles.listFiles(directory).stream()
                .filter(file -> !links.contains(file))
                .forEach(PluginDirectory::deleteTemporaryFile);
    }

    List<SealedSegment> sealSegmentsFrom(long segmentId) {
        return segments.tailMap(segmentId).values().stream()
                .map(LinkedSegment::sealSegment)
                .toList();
    }

    /** Links every segment up to the current one, or throws if one is lost. */
    synchronized void linkNewSegments() throws IOException {
        long currentId = CommitLog.instance.getCurrentPosition().segmentId;
        if (isClosed || nextSegmentId > currentId) {
            return;
        }
        for (CommitLogSegment segment : listActiveSegments()) {
            if (segment.id == nextSegmentId) {
                segments.put(segment.id, new LinkedSegment(segment, directory));
                CommitLog.instance.archiver.archivePending.remove(segment.getName(), deletionHook);
                nextSegmentId++;
            }
        }
        if (nextSegmentId <= currentId) {
            throw new IOException("Cassandra deleted commit log segment " + nextSegmentId + " before it was linked");
        }
        // Each dropped table ends a segment, so one can exist for less than any polling interval. Cassandra calls get()
        // on a segment's entry in this map before it deletes the file. An archive_command replaces the entry.
        for (long id = nextSegmentId; id < nextSegmentId + HOOKED_SEGMENT_COUNT; id++) {
            CommitLog.instance.archiver.archivePending.putIfAbsent(
                    new CommitLogDescriptor(id, null, null).fileName(), deletionHook);
        }
    }

    private static List<CommitLogSegment> listActiveSegments() {
        // Under this monitor, a segment becomes the current one and is then added to the collection.
        synchronized (CommitLog.instance.segmentManager) {
            return List.copyOf(CommitLog.instance.segmentManager.getActiveSegments());
        }
    }

    LinkedSegment getSegment(long segmentId) throws IOException {
        LinkedSegment segment = segments.get(segmentId);
        if (segment == null) {
            throw new IOException("Commit log segment " + segmentId + " is not retained");
        }
        return segment;
    }

    /** Throws if the links take more space than Cassandra allows its own commit log. For one thread only. */
    void checkDiskLimit() throws IOException {
        long limitBytes = DatabaseDescriptor.getTotalCommitlogSpaceInMiB() << 20;
        long linkedBytes = segments.values().stream()
                .mapToLong(LinkedSegment::measureClosedFile)
                .sum();
        if (linkedBytes > limitBytes || segments.size() > MAX_LINK_COUNT) {
            throw new IOException(
                    "%d bytes in %d segments are not stored yet; the limits are %d bytes (commitlog_total_space) and %d segments"
                            .formatted(linkedBytes, segments.size(), limitBytes, MAX_LINK_COUNT));
        }
    }

    /** Does not hold the monitor, for which a thread of Cassandra's may be waiting. */
    void releaseSegmentsBefore(long segmentId) {
        segments.headMap(segmentId).forEach((id, segment) -> {
            segments.remove(id);
            PluginDirectory.deleteTemporaryFile(segment.getLink());
        });
    }

    /** Stops linking, and deletes no link. */
    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
        }
        CommitLog.instance.archiver.archivePending.values().removeIf(deletionHook::equals);
    }
}
