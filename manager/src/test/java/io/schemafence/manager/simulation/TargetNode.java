package io.schemafence.manager.simulation;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.agent.AwaitRestoreRequest;
import io.schemafence.protocol.agent.ImportTablesRequest;
import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.agent.TableMapping;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.fill.DrainClientRequestsRequest;
import io.schemafence.protocol.fill.DrainClientRequestsResponse;
import io.schemafence.protocol.fill.FillRecord;
import io.schemafence.protocol.fill.RestoreProtocol;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.format.WriteBlock;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.TruncationRecord;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/** One node of a {@link SimulatedTarget}: its disk, and the restore job of its agent. */
final class TargetNode {
    final int number;
    final HostId hostId;
    /** The restored rows that the node has. */
    final Set<Integer> keys = new TreeSet<>();

    private final SimulatedTarget target;
    private final Environment environment;
    boolean running = true;
    boolean agentPaused;
    boolean peerPortClosed;
    boolean peersUnreachable;
    boolean storeDenied;
    boolean missedDrop;
    int startCount;
    int agentProtocolVersion = RestoreProtocol.VERSION;
    int pluginProtocolVersion = RestoreProtocol.VERSION;
    /** Null if the node has none. */
    FillRecord fillRecord;

    TargetShuffle shuffle;

    private long dropLeaseEndMillis = -1;
    private int diskNumber;
    private List<TruncationRecord> truncations = List.of();
    private Job job;

    /** What the agent keeps in memory. */
    private static final class Job {
        StagingPlan plan;
        ImmutableRangeSet<Long> ranges;
        long stagedTimeMillis;
        TableMapping permittedImport;
        boolean imported;
        String failure = "";
    }

    TargetNode(SimulatedTarget target, int number) {
        this.target = target;
        this.number = number;
        environment = target.environment;
        hostId = new HostId(new UUID(7, number));
        shuffle = new TargetShuffle(target, this);
    }

    /** Returns the node's address. */
    @Override
    public String toString() {
        return "target-" + number;
    }

    ClusterMember describeMember() {
        return ClusterMember.newBuilder()
                .setHostId(hostId.toBytes())
                .setAddress(toString())
                .setDatacenter("datacenter1")
                .setState(target.hasJoined(this) ? "JOINED" : "BOOTSTRAPPING")
                .setAlive(running)
                .setCmsMember(true)
                .build();
    }

    NodeState describeState() {
        return NodeState.newBuilder()
                .setHostId(hostId.toBytes())
                .setAddress(toString())
                .setClusterName("target")
                .setAgentProtocolVersion(agentProtocolVersion)
                .setPluginProtocolVersion(pluginProtocolVersion)
                .setPeerPort(8482)
                .setEpoch(target.table.epoch)
                .setReady(target.hasJoined(this))
                .setNodeFingerprint(ByteString.copyFromUtf8(this + "/" + diskNumber))
                .addAllTruncations(truncations)
                .setTruncationDigest(ByteString.copyFromUtf8(truncations.toString()))
                .addAllMembers(target.getMembers().stream()
                        .map(TargetNode::describeMember)
                        .toList())
                .build();
    }

    /** Applies the drop that the node has missed, which revokes the grants on the table that has that name now. */
    void resumeNode() {
        running = true;
        startCount++;
        dropLeaseEndMillis = -1;
        if (missedDrop && target.getMembers().contains(this)) {
            target.table.revokeGrants();
        }
        missedDrop = false;
    }

    DrainClientRequestsResponse confirmBlock(DrainClientRequestsRequest request) {
        if (request.getDroppingTableIdsCount() > 0 && request.getDrainedHostIdsCount() == 0) {
            dropLeaseEndMillis = environment.scheduler.getTimeMillis() + WriteBlock.DROP_LEASE_DURATION.toMillis();
        }
        return DrainClientRequestsResponse.newBuilder()
                .setBlockId("start-" + startCount)
                .build();
    }

    boolean hasDropLease() {
        return environment.scheduler.getTimeMillis() <= dropLeaseEndMillis
                || target.bug == PlantedRestoreBug.DROP_IGNORES_LEASE;
    }

    void eraseDisk() {
        keys.clear();
        fillRecord = null;
        truncations = List.of();
        endJob();
        diskNumber += target.bug == PlantedRestoreBug.NEW_DISK_KEEPS_FINGERPRINT ? 0 : 1;
    }

    void truncateTable() {
        keys.clear();
        if (target.bug != PlantedRestoreBug.TRUNCATION_NOT_REPORTED) {
            truncations = List.of(TruncationRecord.newBuilder()
                    .setTableId(target.table.getId())
                    .setTruncatedAtMillis(environment.scheduler.getTimeMillis())
                    .build());
        }
    }

    void copyRow(int key, TargetNode source) {
        if (source.keys.contains(key)) {
            keys.add(key);
        }
    }

    List<Integer> selectKeys(List<TokenRange> ranges) {
        RangeSet<Long> tokens = TokenRanges.toRangeSet(ranges);
        return target.keys.stream().filter(key -> tokens.contains(key + 1L)).toList();
    }

    void stageTables(StagingPlan plan) {
        if (job == null || !job.plan.getAssignmentId().equals(plan.getAssignmentId())) {
            job = new Job();
            job.plan = plan;
            job.ranges = TokenRanges.toRangeSet(
                    plan.getAssignedRanges(plan.getKeyspaces(0).getAssignedRangesIndex())
                            .getRangesList());
            shuffle.stagedBatches.clear();
            job.stagedTimeMillis = environment.scheduler.getTimeMillis() + environment.random.nextInt(8_000);
            advanceJob(job);
        }
    }

    void importTables(ImportTablesRequest request) {
        requireJob(job != null).permittedImport = request.getTables(0);
    }

    NodeRestoreProgress getProgress(AwaitRestoreRequest request) {
        requireJob(job != null
                && job.plan.getAssignmentId().equals(request.getAssignmentId())
                && (job.permittedImport != null || request.getReleasedTableCount() == 0));
        if (request.hasSchedule()) {
            shuffle.schedule = request.getSchedule();
        }
        return NodeRestoreProgress.newBuilder()
                .setScheduleVersion(shuffle.schedule.getVersion())
                .setStagedBatches(ByteString.copyFrom(shuffle.stagedBatches.toByteArray()))
                .setStagedBytes(shuffle.stagedBatches.cardinality())
                .setStagedTableCount(isStaged() ? 1 : 0)
                .addAllFailedReaders(shuffle.listFailedReaders())
                .setStoreDenied(storeDenied)
                .setFailure(storeDenied ? "Access Denied" : job.failure)
                .setMilestoneReached(
                        request.getMilestone() == AwaitRestoreRequest.Milestone.IMPORTED ? job.imported : isStaged())
                .build();
    }

    void endJob() {
        job = null;
        shuffle = new TargetShuffle(target, this);
    }

    @CanIgnoreReturnValue
    private Job requireJob(boolean isKnown) {
        if (!isKnown) {
            throw new AgentException(AgentException.Kind.UNKNOWN_OPERATION, "The agent does not run this job");
        }
        return job;
    }

    private boolean isStaged() {
        return job.plan.getBatchesCount() == 0
                ? environment.scheduler.getTimeMillis() >= job.stagedTimeMillis
                : job.ranges.isEmpty() || shuffle.stagedBatches.cardinality() == job.plan.getBatchesCount();
    }

    private void advanceJob(Job startedJob) {
        if (!startedJob.equals(job)) {
            return;
        }
        environment.scheduler.schedule(TargetShuffle.STEP_MILLIS, () -> advanceJob(startedJob));
        if (!running || agentPaused || storeDenied || !job.failure.isEmpty()) {
            return;
        }
        shuffle.advanceStep(job.ranges);
        if (!isStaged() || job.permittedImport == null || job.imported) {
            return;
        }
        if (job.permittedImport.getRequiresFillMark()
                && !target.table.isMarked()
                && target.bug != PlantedRestoreBug.IMPORT_IGNORES_MARK) {
            job.failure = "The table is not marked";
        } else {
            target.checkImport();
            keys.addAll(selectKeys(TokenRanges.toRanges(job.ranges)));
            job.imported = true;
        }
    }
}
