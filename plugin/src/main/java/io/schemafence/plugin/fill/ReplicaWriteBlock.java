package io.schemafence.plugin.fill;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.ddl.DropLeases;
import io.schemafence.plugin.node.ClusterMembers;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.fill.DrainClientRequestsRequest;
import io.schemafence.protocol.fill.DrainClientRequestsResponse;
import io.schemafence.protocol.format.WriteBlock;
import java.lang.reflect.Field;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.IMutation;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.lifecycle.Tracker;
import org.apache.cassandra.exceptions.RequestFailureReason;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.notifications.INotification;
import org.apache.cassandra.notifications.INotificationConsumer;
import org.apache.cassandra.notifications.SSTableAddedNotification;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.service.paxos.Commit;
import org.apache.cassandra.service.paxos.PaxosPropose;
import org.apache.cassandra.streaming.StreamResultFuture;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.membership.NodeId;
import org.apache.cassandra.utils.FBUtilities;
import org.jspecify.annotations.Nullable;

/**
 * Makes this replica reject other nodes' writes to the tables that have a {@link WriteBlock}. Thread-safe.
 *
 * <p>A coordinator evaluates triggers once, in its own schema. One that lags behind the block can catch up and send the
 * write again, and would get a quorum for it after the safety backup. Streamed and imported SSTables change the
 * block ID. Once the manager has read that ID for the last time before a drop, their stream or import fails too.
 */
final class ReplicaWriteBlock implements AutoCloseable {
    private static final Field PROPOSAL = findProposalField();

    private final Predicate<Message<?>> filter = this::acceptMessage;
    private final INotificationConsumer sstableListener = this::handleNotification;
    private final Set<ByteString> droppingTableIds = ConcurrentHashMap.newKeySet();
    private final Map<StreamResultFuture, Set<TableId>> tableIdsByBulkLoad = new ConcurrentHashMap<>();
    private List<Tracker> trackers = List.of();
    private volatile Set<TableId> tableIds = Set.of();
    private volatile long checkedEpoch;
    private volatile UUID blockId = UUID.randomUUID();
    private volatile DrainClientRequestsRequest lastDrain = DrainClientRequestsRequest.getDefaultInstance();

    /** Returns the IDs of the restores whose {@link WriteBlock} {@code table} has. */
    static List<String> listBlockingRestoreIds(TableMetadata table) {
        return Streams.stream(table.triggers)
                .filter(trigger -> trigger.classOption.equals(WriteBlock.TRIGGER_CLASS))
                .map(trigger -> trigger.name)
                .toList();
    }

    /** Answers {@code request} on a node that has drained its own client requests. */
    synchronized DrainClientRequestsResponse confirmBlock(DrainClientRequestsRequest request) {
        if (request.getDrainedHostIdsCount() > 0 && request.getEpoch() >= lastDrain.getEpoch()) {
            lastDrain = request;
        }
        if (request.getDrainedHostIdsCount() == 0) {
            // The manager reads the block IDs in a second round of requests.
            DropLeases.renewLeases(request.getDroppingTableIdsList());
        }
        // This precedes the read of blockId, so an added SSTable is either reported or fails its operation.
        droppingTableIds.addAll(request.getDroppingTableIdsList());
        rejectBlockedWrites();
        tableIdsByBulkLoad.keySet().removeIf(StreamResultFuture::isDone);
        if (tableIdsByBulkLoad.values().stream().flatMap(Set::stream).anyMatch(this::isDropping)) {
            blockId = UUID.randomUUID();
        }
        return DrainClientRequestsResponse.newBuilder()
                .setBlockId(blockId.toString())
                .build();
    }

    /** Returns whether this node has drained the client requests that preceded the blocks of {@code epoch}. */
    boolean hasDrained(long epoch) {
        return lastDrain.getEpoch() >= epoch;
    }

    /** Enforces the blocks that precede this plugin. A manager may have read an earlier plugin's block ID for the last time. */
    synchronized void resumeBlocks() {
        rejectBlockedWrites();
        // A joining node streams only what other replicas hold.
        if (!tableIds.isEmpty() && SystemKeyspace.bootstrapComplete()) {
            tableIds.forEach(id -> droppingTableIds.add(SchemaConverter.convertId(id)));
        }
    }

    /** Starts to reject the writes to the tables that are blocked now, each until its block is removed. */
    private synchronized void rejectBlockedWrites() {
        ClusterMetadata metadata = ClusterMetadata.current();
        checkedEpoch = metadata.epoch.getEpoch();
        setTableIds(metadata.schema.getKeyspaces().stream()
                .flatMap(keyspace -> keyspace.tables.stream())
                .filter(ReplicaWriteBlock::isBlocked)
                .map(table -> table.id)
                .collect(Collectors.toSet()));
    }

    @Override
    public synchronized void close() {
        setTableIds(Set.of());
    }

    private boolean acceptMessage(Message<?> message) {
        if (ClusterMetadata.current().epoch.getEpoch() != checkedEpoch) {
            removeUnblockedTables();
        }
        if (isBlockedWrite(message)) {
            MessagingService.instance().respondWithFailure(RequestFailureReason.UNKNOWN, message);
            return false;
        }
        return true;
    }

    private boolean isBlockedWrite(Message<?> message) {
        return switch (message.verb()) {
            case MUTATION_REQ, COUNTER_MUTATION_REQ ->
                !Collections.disjoint(tableIds, ((IMutation) message.payload).getTableIds());
            case PAXOS_PROPOSE_REQ -> isBlockedProposal((Commit) message.payload, message.from());
            case PAXOS2_PROPOSE_REQ -> isBlockedProposal(readProposal(message.payload), message.from());
            default -> false;
        };
    }

    /**
     * The safety backup and {@code SERIAL} reads finish an earlier transaction by proposing it again, which looks like a new
     * one. So only the proposals of nodes that may still run the table's earlier triggers are rejected.
     */
    private boolean isBlockedProposal(Commit proposal, InetAddressAndPort sender) {
        TableMetadata table = proposal.update.metadata();
        if (!tableIds.contains(table.id) || proposal.update.isEmpty()) {
            return false;
        }
        ClusterMetadata metadata = ClusterMetadata.current();
        NodeId senderId = metadata.directory.peerId(sender);
        DrainClientRequestsRequest drain = lastDrain;
        return senderId == null
                || table.epoch.getEpoch() > drain.getEpoch()
                || !drain.getDrainedHostIdsList().contains(ClusterMembers.getHostId(metadata, senderId));
    }

    private void handleNotification(INotification notification, Object sender) {
        if (notification instanceof SSTableAddedNotification added
                && added.memtable().isEmpty()) {
            blockId = UUID.randomUUID();
            for (SSTableReader sstable : added.added) {
                if (isDropping(sstable.metadata().id)) {
                    throw new IllegalStateException("A schemafence restore is dropping table " + sstable.metadata()
                            + ", and its safety backup lacks the added SSTable " + sstable.getFilename());
                }
            }
        }
    }

    /** Returns false if the bulk load must fail, because the manager has read the block ID for the last time. */
    boolean tryStartBulkLoad(StreamResultFuture stream, Set<TableId> receivedTableIds) {
        // In this order, a concurrent confirmBlock either finds the load or makes it fail.
        tableIdsByBulkLoad.put(stream, receivedTableIds);
        return receivedTableIds.stream().noneMatch(this::isDropping);
    }

    /** A stream into a table with a view or with CDC uses the write path, which adds no SSTable of its own. */
    void handleReceivedStream(StreamResultFuture stream, Set<TableId> receivedTableIds) {
        if (!Collections.disjoint(tableIds, receivedTableIds)) {
            blockId = UUID.randomUUID();
        }
        tableIdsByBulkLoad.remove(stream);
    }

    private boolean isDropping(TableId id) {
        return droppingTableIds.contains(SchemaConverter.convertId(id))
                && isBlocked(ClusterMetadata.current().schema.getTableMetadata(id));
    }

    private synchronized void removeUnblockedTables() {
        ClusterMetadata metadata = ClusterMetadata.current();
        setTableIds(tableIds.stream()
                .filter(id -> isBlocked(metadata.schema.getTableMetadata(id)))
                .collect(Collectors.toSet()));
        checkedEpoch = metadata.epoch.getEpoch();
    }

    /** The filter is installed only while it has a table, so it costs other writes nothing between restores. */
    private void setTableIds(Set<TableId> ids) {
        if (tableIds.isEmpty() && !ids.isEmpty()) {
            MessagingService.instance().inboundSink.add(filter);
        } else if (!tableIds.isEmpty() && ids.isEmpty()) {
            MessagingService.instance().inboundSink.remove(filter);
        }
        List<Tracker> previous = trackers;
        trackers = ids.stream()
                .map(ColumnFamilyStore::getIfExists)
                .filter(Objects::nonNull)
                .map(ColumnFamilyStore::getTracker)
                .toList();
        // A tracker holds a list of listeners, so in this order a table that stays blocked always has one.
        trackers.forEach(tracker -> tracker.subscribe(sstableListener));
        previous.forEach(tracker -> tracker.unsubscribe(sstableListener));
        tableIds = ids;
        droppingTableIds.retainAll(ids.stream().map(SchemaConverter::convertId).collect(Collectors.toSet()));
    }

    private static boolean isBlocked(@Nullable TableMetadata table) {
        return table != null && !listBlockingRestoreIds(table).isEmpty();
    }

    private static Commit readProposal(Object request) {
        try {
            return (Commit) PROPOSAL.get(request);
        } catch (IllegalAccessException e) {
            throw new LinkageError("Cannot read " + PROPOSAL, e);
        }
    }

    private static Field findProposalField() {
        return FBUtilities.getProtectedField(
                FBUtilities.classForName(PaxosPropose.class.getName() + "$Request", "Paxos request"), "proposal");
    }
}
