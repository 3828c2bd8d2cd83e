package io.schemafence.plugin.snapshot;

import io.schemafence.plugin.base.BasePlanner;
import io.schemafence.plugin.memtable.MemtableCapture;
import io.schemafence.plugin.node.OrphanedIndexFiles;
import io.schemafence.plugin.node.PluginDirectory;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import java.nio.file.Path;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.service.StorageService;

/** The node's snapshots. Ends one when its lease expires, or the node drains or runs low on disk space. Thread-safe. */
final class Snapshots implements AutoCloseable {
    private final Map<AttemptId, Snapshot> snapshots = new ConcurrentHashMap<>();
    private final ScheduledExecutorService monitor =
            Executors.newSingleThreadScheduledExecutor(PluginThreads.createFactory("lease"));
    private final MemtableCapture memtables;
    private final BasePlanner planner;
    private final OrphanedIndexFiles indexFiles;
    private volatile OptionalLong lastMinimumFreeBytes = OptionalLong.empty();

    private Snapshots(MemtableCapture memtables, BasePlanner planner, OrphanedIndexFiles indexFiles) {
        this.memtables = memtables;
        this.planner = planner;
        this.indexFiles = indexFiles;
    }

    static Snapshots start(MemtableCapture memtables, BasePlanner planner, OrphanedIndexFiles indexFiles) {
        Snapshots snapshots = new Snapshots(memtables, planner, indexFiles);
        var unused = snapshots.monitor.scheduleWithFixedDelay(snapshots::enforceLimits, 1, 1, TimeUnit.SECONDS);
        return snapshots;
    }

    /** Returns the attempt's snapshot, which is {@code candidate} if the attempt is new. */
    Snapshot addIfAbsent(AttemptId attemptId, Snapshot candidate) {
        lastMinimumFreeBytes = OptionalLong.of(candidate.getRequest().getMinimumFreeBytes());
        Snapshot snapshot = snapshots.computeIfAbsent(attemptId, key -> candidate);
        if (monitor.isShutdown()) {
            snapshot.end(new PluginException(CallStatus.Code.UNAVAILABLE, "The plugin is being replaced"));
        }
        endIfNodeIsDraining(snapshot);
        endIfDiskIsLow(snapshot);
        return snapshot;
    }

    Snapshot renewSnapshot(AttemptId attemptId) {
        Snapshot snapshot = snapshots.get(attemptId);
        if (snapshot == null) {
            throw createEndedError(attemptId);
        }
        snapshot.checkActive();
        snapshot.renewLease();
        return snapshot;
    }

    void endSnapshot(AttemptId attemptId) {
        Snapshot snapshot = snapshots.remove(attemptId);
        if (snapshot != null) {
            snapshot.end(createEndedError(attemptId));
        }
    }

    void endSnapshotsForDrain() {
        snapshots.values().forEach(Snapshots::endIfNodeIsDraining);
    }

    private static void endIfNodeIsDraining(Snapshot snapshot) {
        if (StorageService.instance.isShutdown()) {
            snapshot.end(new PluginException(CallStatus.Code.UNAVAILABLE, "Cassandra is draining or has drained"));
        }
    }

    private void enforceLimits() {
        try {
            snapshots.forEach((attemptId, snapshot) -> {
                if (snapshot.isLeaseExpired()) {
                    endSnapshot(attemptId);
                } else if (snapshot.isActive()) {
                    endIfDiskIsLow(snapshot);
                }
            });
            memtables.removeObsoleteImages();
            planner.enforceLimits(lastMinimumFreeBytes);
            indexFiles.scheduleDeletion();
        } catch (RuntimeException | Error e) {
            // An exception would cancel the periodic task.
            PluginThreads.logFailure("Cannot check the snapshots' leases", e);
        }
    }

    private void endIfDiskIsLow(Snapshot snapshot) {
        long minimumBytes = snapshot.getRequest().getMinimumFreeBytes();
        for (Path directory : PluginDirectory.getDataDirectories()) {
            long usableBytes = directory.toFile().getUsableSpace();
            if (usableBytes < minimumBytes) {
                memtables.removeAllImages();
                snapshot.end(new PluginException(
                        CallStatus.Code.RESOURCE_EXHAUSTED,
                        "Data directory %s has %d bytes of free space, below the minimum of %d"
                                .formatted(directory, usableBytes, minimumBytes)));
            }
        }
    }

    private static PluginException createEndedError(AttemptId attemptId) {
        return new PluginException(
                CallStatus.Code.NOT_FOUND,
                "Snapshot " + attemptId + " does not exist: it was ended, its lease expired, or the node restarted");
    }

    @Override
    public void close() {
        monitor.shutdown();
        snapshots.keySet().forEach(this::endSnapshot);
    }
}
