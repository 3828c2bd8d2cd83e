package io.schemafence.plugin.snapshot;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.node.ClusterMembers;
import io.schemafence.plugin.node.PluginDirectory;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.plugin.node.WeakWrites;
import io.schemafence.plugin.transaction.TransactionFinisher;
import io.schemafence.protocol.fill.RestoreProtocol;
import io.schemafence.protocol.format.DataGapReport;
import io.schemafence.protocol.plugin.BackupProtocol;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.CoordinatedTruncations;
import io.schemafence.protocol.plugin.DiskMark;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.NodeStateRequest;
import io.schemafence.protocol.plugin.TruncationRecord;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.utils.FBUtilities;

/** Describes the local node. */
public final class NodeStateReader {
    private static final Set<String> SERVING_STATES = Set.of("JOINED", "LEAVING", "MOVING");
    /** Bounds the size of a state. An older truncation only makes a backup repeat its snapshots. */
    private static final long RECENT_TRUNCATION_MILLIS = 600_000;

    private final WeakWrites weakWrites = new WeakWrites();
    private final ByteString fingerprint;
    private final String machineId;
    private final Supplier<List<DiskMark>> diskMarks;

    private final Supplier<DataGapReport> dataGaps;
    private final TruncationAnswers truncationAnswers;

    public NodeStateReader(
            ByteString fingerprint,
            String machineId,
            Supplier<List<DiskMark>> diskMarks,
            Supplier<DataGapReport> dataGaps,
            TruncationAnswers truncationAnswers) {
        this.truncationAnswers = truncationAnswers;
        this.dataGaps = dataGaps;
        this.fingerprint = fingerprint;
        this.machineId = machineId;
        this.diskMarks = diskMarks;
    }

    /**
     * Returns whether the node has finished starting and streaming. A replacement at the same address is JOINED while
     * it streams, but its setup completes only afterwards. A rebuild only adds data, and a gap covers what it has yet to add.
     */
    public static boolean isReady() {
        return StorageService.instance.isDaemonSetupCompleted()
                && SERVING_STATES.contains(
                        String.valueOf(ClusterMetadata.current().myNodeState()));
    }

    /** See {@code NodeStateRequest.probe}. */
    public static NodeState answerProbe() {
        ClusterMetadata metadata = ClusterMetadata.current();
        return NodeState.newBuilder()
                .setHostId(ClusterMembers.describeMember(metadata, metadata.myNodeId())
                        .getHostId())
                .build();
    }

    public NodeState readState(NodeStateRequest request) {
        DataGapReport gaps = dataGaps.get();
        ClusterMetadata metadata = ClusterMetadata.current();
        ClusterMember self =
                ClusterMembers.describeMember(metadata, metadata.myNodeId()).build();
        CoordinatedTruncations.Builder coordinated =
                TruncationRequests.readRequests(metadata).addAllAnswered(truncationAnswers.listAnswers());
        List<TruncationRecord> truncations = TruncationRecords.readRecords(metadata);
        Hasher digest = Hashing.sha256().newHasher();
        truncations.forEach(truncation -> digest.putBytes(truncation.toByteArray()));
        NodeState.Builder state = NodeState.newBuilder()
                .setPluginProtocolVersion(RestoreProtocol.VERSION)
                .setPluginBackupProtocolVersion(BackupProtocol.VERSION)
                .setHostId(self.getHostId())
                .setAddress(self.getAddress())
                .setStoragePort(self.getStoragePort())
                .setRequiresAuthentication(DatabaseDescriptor.getAuthenticator().requireAuthentication())
                .setDatacenter(self.getDatacenter())
                .setRack(self.getRack())
                .setCassandraVersion(FBUtilities.getReleaseVersionString())
                .setClusterName(DatabaseDescriptor.getClusterName())
                .setPartitioner(metadata.partitioner.getClass().getName())
                .setEpoch(metadata.epoch.getEpoch())
                .setReady(isReady())
                .setDataGaps(gaps)
                .setClockMillis(System.currentTimeMillis())
                .setNodeFingerprint(fingerprint)
                .setProcessStartMillis(TransactionFinisher.getProcessStartMillis())
                .setCoordinatedTruncations(coordinated)
                .setCommitLogEnd(TruncationRecords.convertPosition(CommitLog.instance.getCurrentPosition()))
                .addAllEmptyTableIds(listEmptyTables(metadata, truncations))
                .setHasWritesBelowQuorum(weakWrites.hasRecentWrite(System.nanoTime()))
                .setMachineId(machineId)
                .addAllDiskMarks(diskMarks.get())
                .setTruncationDigest(ByteString.copyFrom(digest.hash().asBytes()));
        PluginDirectory.getDataDirectories().forEach(directory -> state.addDataDirectories(directory.toString()));
        if (!state.getTruncationDigest().equals(request.getKnownTruncationDigest())) {
            state.addAllTruncations(truncations);
        }
        if (request.getIncludeMembers()) {
            state.addAllMembers(ClusterMembers.listMembers(metadata));
        }
        TransactionFinisher.describeUse(metadata).ifPresent(use -> {
            state.setTransactionUse(use);
            state.getMembersBuilderList().stream()
                    .filter(member -> member.getHostId().equals(self.getHostId()))
                    .forEach(member -> member.setTransactionUse(use));
        });
        return state.build();
    }

    private static List<ByteString> listEmptyTables(ClusterMetadata metadata, List<TruncationRecord> truncations) {
        return truncations.stream()
                .filter(truncation ->
                        System.currentTimeMillis() - truncation.getTruncatedAtMillis() < RECENT_TRUNCATION_MILLIS)
                .map(TruncationRecord::getTableId)
                .filter(tableId -> TableStores.findStore(metadata, tableId)
                        .filter(ColumnFamilyStore::isEmpty)
                        .isPresent())
                .toList();
    }
}
