package io.schemafence.manager.simulation;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.fill.RestoreProtocol;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.DataGapReport;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.log.TablePurge;
import io.schemafence.protocol.plugin.BackupProtocol;
import io.schemafence.protocol.plugin.CaptureSchemaRequest;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.CommitLogOffset;
import io.schemafence.protocol.plugin.CoordinatedTruncations;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.NodeStateRequest;
import io.schemafence.protocol.plugin.PlacementHistory;
import io.schemafence.protocol.plugin.TruncationRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/** A model of one Cassandra node with its plugin. Scenario tests script it through its public fields. */
public final class SimulatedNode {
    public final SimulatedAgent agent;
    public final List<TruncationRecord> truncations = new ArrayList<>();
    /** If false, the other nodes see this one as down, and its agent answers that it is unavailable. */
    public boolean running = true;
    /** If false, calls to the agent time out. */
    public boolean reachable = true;

    /** If true, a running upload reports no progress. */
    public boolean uploadStalled;

    /** If true, the plugin has not finished looking for data gaps. */
    public boolean checkingGaps;

    /** If true, an attempt with a pin limit leaves a table unsaved. */
    public boolean exceedsPinLimit;

    public boolean hasWritesBelowQuorum;
    /** If true, the base of the first table has a purged tombstone. An attempt that discards that base clears this. */
    public boolean hasPurgedTombstone;
    /** If true, a cleanup has removed that tombstone together with rows. */
    public boolean hasCleanup;
    /** If true, the node has a write that any purged tombstone could hide. */
    public boolean hasOldWrite;

    public int backupProtocolVersion = BackupProtocol.VERSION;
    /** The delay of each answer to {@code FinishAttempt}. */
    public long manifestMillis;
    /** The delay of each answer to {@code Audit}. */
    public long auditMillis;
    /** The attempts that the agent has started. */
    public int attemptCount;

    /** The delay of each answer with the node's state. */
    public long stateMillis;

    /** The duration of the transaction barrier. With 0, the node uses no transactions. */
    public long transactionMillis;

    public long snapshotMillis = 50;
    public long packUploadMillis = 100;

    final int index;
    final SimulatedCommitLog commitLog = new SimulatedCommitLog();
    final BitSet rowIds = new BitSet();
    /** The ranges whose rows the node may lack, with the epoch from which it knows so. */
    final Map<Integer, Long> gapEpochsByRange = new TreeMap<>();

    long epoch = 1;
    /** If true, half of the writes under upload sessions time out. */
    boolean sessionWritesFail;

    int restartCount;
    long epochBeforeSnapshot;
    private final Environment environment;

    SimulatedNode(Environment environment, int index) {
        this.environment = environment;
        this.index = index;
        agent = new SimulatedAgent(environment, this);
    }

    public HostId getHostId() {
        return new HostId(new UUID(0, index + 1L));
    }

    public String getAddress() {
        return "node" + index;
    }

    ClusterMember describeMember() {
        return ClusterMember.newBuilder()
                .setHostId(getHostId().toBytes())
                .setAddress(getAddress())
                .setState("JOINED")
                .setAlive(running)
                .build();
    }

    NodeState getState(NodeStateRequest request) {
        return NodeState.newBuilder()
                .setHostId(getHostId().toBytes())
                .setAddress(getAddress())
                .setClusterName("simulated")
                .setPartitioner("org.apache.cassandra.dht.Murmur3Partitioner")
                .setEpoch(epoch)
                .setReady(true)
                .setHasWritesBelowQuorum(hasWritesBelowQuorum)
                .setAgentBackupProtocolVersion(backupProtocolVersion)
                .setPluginBackupProtocolVersion(BackupProtocol.VERSION)
                .setPluginProtocolVersion(RestoreProtocol.VERSION)
                .setDataGaps(describeGaps())
                .setClockMillis(environment.scheduler.getTimeMillis())
                .setNodeFingerprint(getHostId().toBytes())
                .setCoordinatedTruncations(CoordinatedTruncations.newBuilder()
                        .setLiveNodeCount((int) environment.cluster.getNodes().stream()
                                .filter(node -> node.running)
                                .count()))
                .setCommitLogEnd(CommitLogOffset.newBuilder().setSegmentId(environment.scheduler.getTimeMillis()))
                .addAllTruncations(truncations)
                .addAllUnaffectedTableIds(
                        hasOldWrite ? List.of() : Lists.transform(request.getPurgesList(), TablePurge::getTableId))
                .setTruncationDigest(ByteString.copyFrom(
                        truncations.stream().map(TruncationRecord::toByteString).toList()))
                .addAllMembers(request.getIncludeMembers() ? environment.cluster.getMembers() : List.of())
                .build();
    }

    private DataGapReport describeGaps() {
        DataGapReport.Builder report = DataGapReport.newBuilder()
                .setEpoch(checkingGaps ? 0 : epoch)
                .setChecking(checkingGaps)
                .setRunId((long) restartCount * SimulatedCluster.NODE_COUNT + index)
                .setHasLostData(gapEpochsByRange.containsValue(0L));
        Maps.filterValues(gapEpochsByRange, gapEpoch -> gapEpoch <= epoch)
                .forEach((rangeIndex, gapEpoch) -> report.addGapsBuilder()
                        .setCause(gapEpoch == 0 ? DataGap.Cause.DISK_ROLLED_BACK : DataGap.Cause.REPLICATION_CHANGED)
                        .addRanges(SimulatedCluster.getRange(rangeIndex)));
        return report.build();
    }

    private long readBarrier() {
        if (!environment.cluster.isCmsAvailable()) {
            throw new AgentException(AgentException.Kind.NODE_UNAVAILABLE, "The CMS has no quorum");
        }
        return environment.bug == PlantedBug.BARRIER_BEFORE_SNAPSHOT
                ? epochBeforeSnapshot
                : environment.cluster.getEpoch();
    }

    /** Catches up no further than the request demands. */
    CaptureSchemaResponse captureSchema(CaptureSchemaRequest request) {
        long barrierEpoch = request.getRunBarrier() ? readBarrier() : 0;
        epoch = Math.max(epoch, Math.max(barrierEpoch, request.getMinimumEpoch()));
        long firstEpoch =
                request.getPlacementHistoryFromEpoch() == 0 || environment.bug == PlantedBug.COVERAGE_FROM_ONE_PLACEMENT
                        ? epoch
                        : Math.min(request.getPlacementHistoryFromEpoch(), epoch);
        return CaptureSchemaResponse.newBuilder()
                .setEpoch(epoch)
                .setBarrierEpoch(barrierEpoch)
                .setSchemaDifference(IndexedSchema.of(environment.cluster.getSchema(epoch))
                        .describeDifference(request.getKnownBucketDigests()))
                .addAllMembers(environment.cluster.getMembers())
                .setPlacementHistory(
                        environment.drawFault("unknown placement history")
                                ? PlacementHistory.getDefaultInstance()
                                : environment.cluster.getPlacementHistory(firstEpoch, epoch))
                .build();
    }
}
