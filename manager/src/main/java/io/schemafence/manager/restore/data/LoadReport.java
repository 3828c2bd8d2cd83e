package io.schemafence.manager.restore.data;

import static java.util.Objects.requireNonNullElse;

import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.agent.SkippedReplica;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What the nodes have reported about their loads, added up. */
public final class LoadReport {
    private static final int MAX_SKIPPED_REPLICA_COUNT = 20;

    /** Reports of missing rows matter more than those of replicas that others make up for. */
    private static final int MAX_MISSING_FILE_COUNT = 200;

    private final Map<HostId, NodeRestoreProgress> lastReports = new HashMap<>();

    /** An agent counts these over all of its jobs. */
    private final Map<HostId, Long> downloadedBytesByNode = new HashMap<>();

    private final Map<HostId, NodeTimeline> timelines = new TreeMap<>();
    private final Set<SkippedReplica> skippedReplicas = new LinkedHashSet<>();
    private final Set<String> damagedObjectKeys = new TreeSet<>();
    private final Map<String, String> importRejections = new HashMap<>();
    private long downloadedBytes;
    private long importedBytes;
    private long importedTableCount;
    private long firstReportCount;
    private long changeCount;
    private long importCount;

    public long getDownloadedBytes() {
        return downloadedBytes;
    }

    public long getImportedBytes() {
        return importedBytes;
    }

    long getImportedTableCount() {
        return importedTableCount;
    }

    /** Returns how many nodes have answered with work that they had done before this manager asked. */
    public long getFirstReportCount() {
        return firstReportCount;
    }

    /** Returns a number that grows while any node makes progress. */
    public long getChangeCount() {
        return changeCount;
    }

    /** Returns how often a node has finished importing an assignment. */
    public long getImportCount() {
        return importCount;
    }

    public List<SkippedReplica> getSkippedReplicas() {
        return List.copyOf(skippedReplicas);
    }

    public List<String> getDamagedObjectKeys() {
        return List.copyOf(damagedObjectKeys);
    }

    /** Returns why some node has not imported the table {@code targetId}. */
    public Optional<String> findImportRejection(TableId targetId) {
        return Optional.ofNullable(importRejections.get(targetId.toString()));
    }

    /** Returns the times and totals of each node that has reported. */
    public List<String> describeTimelines() {
        return timelines.values().stream().map(NodeTimeline::describeFigures).toList();
    }

    NodeTimeline getTimeline(HostId hostId, String address) {
        return timelines.computeIfAbsent(hostId, unused -> new NodeTimeline(address));
    }

    void addReport(HostId hostId, NodeRestoreProgress report) {
        NodeRestoreProgress last = lastReports.getOrDefault(hostId, NodeRestoreProgress.getDefaultInstance());
        if (lastReports.put(hostId, report) == null && report.getDownloadedBytes() + report.getStagedBytes() > 0) {
            firstReportCount++;
        }
        long lastDownloadedBytes =
                requireNonNullElse(downloadedBytesByNode.put(hostId, report.getDownloadedBytes()), 0L);
        downloadedBytes += computeIncrease(lastDownloadedBytes, report.getDownloadedBytes());
        importedBytes += computeIncrease(last.getImportedBytes(), report.getImportedBytes());
        importedTableCount += computeIncrease(last.getImportedTableCount(), report.getImportedTableCount());
        if (report.getFailure().isEmpty()
                && (report.getPeerBytes() > last.getPeerBytes()
                        || report.getDownloadedBytes() > lastDownloadedBytes
                        || report.getStagedTableCount() > last.getStagedTableCount()
                        || report.getImportedTableCount() > last.getImportedTableCount())) {
            changeCount++;
        }
        importRejections.putAll(report.getImportRejectionsMap());
        damagedObjectKeys.addAll(report.getDamagedObjectKeysList());
        for (SkippedReplica skipped : report.getSkippedReplicasList()) {
            if (skippedReplicas.size()
                    < (skipped.getRowsMissing() ? MAX_MISSING_FILE_COUNT : MAX_SKIPPED_REPLICA_COUNT)) {
                skippedReplicas.add(skipped);
            }
        }
    }

    void addChange() {
        changeCount++;
    }

    void addImport() {
        importCount++;
    }

    /** Records that the node's counters start from 0 again. */
    void resetNode(HostId hostId) {
        lastReports.remove(hostId);
    }

    /** A counter that has fallen belongs to a restarted job. */
    static long computeIncrease(long last, long current) {
        return current >= last ? current - last : current;
    }
}
