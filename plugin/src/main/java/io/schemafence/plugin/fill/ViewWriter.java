package io.schemafence.plugin.fill;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.fill.WriteViewRowsRequest;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.ReadExecutionController;
import org.apache.cassandra.db.SinglePartitionReadCommand;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.partitions.UnfilteredPartitionIterators;
import org.apache.cassandra.db.rows.Rows;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterators;
import org.apache.cassandra.db.view.View;
import org.apache.cassandra.io.sstable.ReducingKeyIterator;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessageFlag;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.schema.ReplicationParams;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.UUIDGen;

/** Carries out one {@link WriteViewRowsRequest}. Every replica that it writes to must acknowledge each row. */
final class ViewWriter {
    private static final int MAX_UNACKNOWLEDGED_WRITE_COUNT = 32;

    private final Queue<Future<?>> unacknowledgedWrites = new ArrayDeque<>();
    private final InetAddressAndPort self = FBUtilities.getBroadcastAddressAndPort();
    private final WriteViewRowsRequest request;
    private final ClusterMetadata metadata;
    private final List<InetAddressAndPort> participants;
    private volatile boolean stopped;

    ViewWriter(WriteViewRowsRequest request, ClusterMetadata metadata) {
        this.request = request;
        this.metadata = metadata;
        participants = request.getHostIdsList().stream()
                .map(hostId -> KeyspaceStreamer.findEndpoint(metadata, hostId))
                .toList();
    }

    void writeViewRows() {
        for (ByteString id : request.getBaseTableIdsList()) {
            ColumnFamilyStore store =
                    ColumnFamilyStore.getIfExists(TableId.fromUUID(UUIDGen.getUUID(id.asReadOnlyByteBuffer())));
            if (store != null) {
                writeTable(store);
            }
        }
        unacknowledgedWrites.forEach(FBUtilities::waitOnFuture);
    }

    /** Makes {@link #writeViewRows} throw soon. Any thread may call this. */
    void stopWriting() {
        stopped = true;
    }

    /** Restored rows are in SSTables. Cassandra itself derives the view rows of what clients write. */
    private void writeTable(ColumnFamilyStore store) {
        try (ColumnFamilyStore.RefViewFragment sstables = store.selectAndReference(
                        org.apache.cassandra.db.lifecycle.View.selectFunction(SSTableSet.CANONICAL));
                ReducingKeyIterator keys = new ReducingKeyIterator(sstables.refs)) {
            while (keys.hasNext()) {
                if (stopped) {
                    throw new CancellationException("A newer request has replaced this one");
                }
                DecoratedKey key = keys.next();
                if (isResponsible(store, key)) {
                    writePartition(store, key);
                }
            }
        }
    }

    private boolean isResponsible(ColumnFamilyStore store, DecoratedKey key) {
        Set<InetAddressAndPort> replicas = metadata.placement(getReplication(store))
                .reads
                .forToken(key.getToken())
                .get()
                .endpoints();
        return participants.stream()
                .filter(replicas::contains)
                .limit(request.getReplicasDiffer() ? replicas.size() : 1)
                .anyMatch(self::equals);
    }

    private void writePartition(ColumnFamilyStore store, DecoratedKey key) {
        Collection<View> views =
                store.viewManager.updatedViews(PartitionUpdate.emptyUpdate(store.metadata(), key), metadata);
        long nowSeconds = FBUtilities.nowInSeconds();
        SinglePartitionReadCommand read =
                SinglePartitionReadCommand.fullPartitionRead(store.metadata(), nowSeconds, key);
        try (ReadExecutionController controller = read.executionController();
                UnfilteredRowIterator rows =
                        UnfilteredPartitionIterators.getOnlyElement(read.executeLocally(controller), read);
                UnfilteredRowIterator noRows = UnfilteredRowIterators.noRowsIterator(
                        store.metadata(), key, Rows.EMPTY_STATIC_ROW, DeletionTime.LIVE, false)) {
            store.viewManager
                    .generateViewUpdates(views, rows, noRows, nowSeconds, true)
                    .forEachRemaining(mutations -> mutations.forEach(mutation -> sendMutation(store, mutation)));
        }
    }

    private void sendMutation(ColumnFamilyStore store, Mutation mutation) {
        for (InetAddressAndPort replica : metadata.placement(getReplication(store))
                .writes
                .forToken(mutation.key().getToken())
                .get()
                .endpoints()) {
            if (replica.equals(self)) {
                mutation.apply();
            } else if (participants.contains(replica)) {
                unacknowledgedWrites.add(MessagingService.instance()
                        .sendWithResult(
                                Message.outWithFlag(Verb.MUTATION_REQ, mutation, MessageFlag.CALL_BACK_ON_FAILURE),
                                replica));
            }
            if (unacknowledgedWrites.size() > MAX_UNACKNOWLEDGED_WRITE_COUNT) {
                FBUtilities.waitOnFuture(unacknowledgedWrites.remove());
            }
        }
    }

    private ReplicationParams getReplication(ColumnFamilyStore store) {
        return metadata.schema.getKeyspaceMetadata(store.getKeyspaceName()).params.replication;
    }
}
