package io.schemafence.plugin.snapshot;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.node.ClusterMembers;
import io.schemafence.plugin.node.PluginDirectory;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.plugin.transaction.TransactionFinisher;
import io.schemafence.protocol.fill.RestoreProtocol;
import io.schemafence.protocol.format.DataGapReport;
import io.schemafence.protocol.plugin.BackupProtocol;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.CommitLogOffset;
import io.schemafence.protocol.plugin.CoordinatedTruncations;
import io.schemafence.protocol.plugin.DiskMark;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.NodeStateRequest;
import io.schemafence.protocol.plugin.TruncationRecord;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.commitlog.CommitLogPosition;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.utils.FBUtilities;

/** Describes the local node. */
public final class NodeStateReader {
    private static final Set<String> SERVING_STATES = Set.of("JOINED", "LEAVING", "MOVING");
    /** Bounds the size of a state. An older truncation only makes a backup repeat its snapshots. */
    private static final long RECENT_TRUNCATION_MILLIS = 600_000;

    private final ByteString fingerprint;
    private final String machineId;
    private final Supplier<List<DiskMark>> diskMarks;

    private final Supplier<DataGapReport> dataGaps;

    public NodeStateReader(
            ByteString fingerprint,
            String machineId,
            Supplier<List<DiskMark>> diskMarks,
            Supplier<DataGapReport> dataGaps) {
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

    public NodeState readState(NodeStateRequest request) {
        DataGapReport gaps = dataGaps.get();
        ClusterMetadata metadata = ClusterMetadata.current();
        ClusterMember self =
                ClusterMembers.describeMember(metadata, metadata.myNodeId()).build();
        CoordinatedTruncations.Builder coordinated = TruncationRequests.readRequests(metadata);
        List<TruncationRecord> truncations = readTruncations(metadata);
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
                .setCommitLogEnd(convertPosition(CommitLog.instance.getCurrentPosition()))
                .addAllEmptyTableIds(listEmptyTables(metadata, truncations))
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

    private static List<TruncationRecord> readTruncations(ClusterMetadata metadata) {
        Map<UUID, TruncationRecord> truncations = new TreeMap<>();
        for (KeyspaceMetadata keyspace : metadata.schema.getKeyspaces()) {
            for (TableMetadata table : keyspace.tablesAndViews()) {
                long truncatedAt = SystemKeyspace.getTruncatedAt(table.id);
                CommitLogPosition position = SystemKeyspace.getTruncatedPosition(table.id);
                if (truncatedAt != Long.MIN_VALUE && position != null) {
                    truncations.put(
                            table.id.asUUID(),
                            TruncationRecord.newBuilder()
                                    .setTableId(SchemaConverter.convertId(table.id))
                                    .setTruncatedAtMillis(truncatedAt)
                                    .setDiscardedEnd(convertPosition(position))
                                    .build());
                }
            }
        }
        return List.copyOf(truncations.values());
    }

    private static CommitLogOffset convertPosition(CommitLogPosition position) {
        return CommitLogOffset.newBuilder()
                .setSegmentId(position.segmentId)
                .setOffset(position.position)
                .build();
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
