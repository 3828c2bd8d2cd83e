package io.schemafence.plugin.fill;

import com.google.common.base.Throwables;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.fill.WriteViewRowsRequest;
import io.schemafence.protocol.fill.WriteViewRowsResponse;
import io.schemafence.protocol.plugin.RestoreSpaceGuard;
import java.io.IOError;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.ReadExecutionController;
import org.apache.cassandra.db.SinglePartitionReadCommand;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.memtable.Memtable;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.rows.Rows;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterators;
import org.apache.cassandra.db.view.View;
import org.apache.cassandra.db.view.ViewUtils;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.io.sstable.ReducingKeyIterator;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessageFlag;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ownership.DataPlacement;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.UUIDGen;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out one {@link WriteViewRowsRequest}. It writes each view row to the replica that Cassandra pairs with this
 * node, because only that one gets the row's deletion when this node's base row changes.
 */
final class ViewWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ViewWriter.class);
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

    /** Goes on with the next table after a failure, which the result names. */
    WriteViewRowsResponse writeViewRows() {
        WriteViewRowsResponse.Builder response =
                WriteViewRowsResponse.newBuilder().setFinished(true);
        List<ColumnFamilyStore> stores = findStores(request.getBaseTableIdsList());
        if (!request.getFlushOnly()) {
            stores.forEach(ViewBuilds::stopBuilds);
        }
        for (ColumnFamilyStore store : stores) {
            try {
                if (request.getFlushOnly()) {
                    store.viewManager.forceBlockingFlush(ColumnFamilyStore.FlushReason.INTERNALLY_FORCED);
                } else {
                    writeTable(store);
                }
            } catch (RuntimeException | AssertionError | IOError e) {
                LOGGER.warn("Cannot write the view rows of {}", store.metadata, e);
                unacknowledgedWrites.clear();
                response.addFailuresBuilder()
                        .setBaseTableId(SchemaConverter.convertId(store.metadata.id))
                        .setCause("node " + self.getHostAddress(false) + ": " + Throwables.getRootCause(e));
            }
        }
        return response.build();
    }

    /** Returns those of {@code tableIds} that have not been dropped. */
    static List<ColumnFamilyStore> findStores(List<ByteString> tableIds) {
        return tableIds.stream()
                .map(id -> ColumnFamilyStore.getIfExists(TableId.fromUUID(UUIDGen.getUUID(id.asReadOnlyByteBuffer()))))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Makes {@link #writeViewRows} fail for its remaining tables. Any thread may call this. */
    void stopWriting() {
        stopped = true;
    }

    /** Covers the rows that the table has now. Cassandra itself derives the view rows of later writes. */
    private void writeTable(ColumnFamilyStore store) {
        requireNotStopped(store);
        store.forceBlockingFlush(ColumnFamilyStore.FlushReason.VIEW_BUILD_STARTED);
        DataPlacement placement = getPlacement(store.getKeyspaceName());
        RestoreSpaceGuard guard = createSpaceGuard(store);
        try (ColumnFamilyStore.RefViewFragment sstables = store.selectAndReference(
                        org.apache.cassandra.db.lifecycle.View.selectFunction(SSTableSet.CANONICAL));
                ReducingKeyIterator keys = new ReducingKeyIterator(sstables.refs)) {
            while (keys.hasNext()) {
                requireNotStopped(store);
                DecoratedKey key = keys.next();
                if (placement.reads.forToken(key.getToken()).get().containsSelf()) {
                    store.viewManager
                            .updatedViews(PartitionUpdate.emptyUpdate(store.metadata(), key), metadata)
                            .forEach(view -> writePartition(store, view, key, guard));
                }
            }
        }
        awaitWrites(0);
        requireNotStopped(store);
        store.viewManager.stream()
                .filter(view -> metadata.schema.getTableMetadata(view.getDefinition().metadata.id) != null)
                .forEach(ViewBuilds::markBuilt);
    }

    /** Reserves the views' memtables, which may be flushed to any one directory, and half of their SSTables for compaction. */
    private static RestoreSpaceGuard createSpaceGuard(ColumnFamilyStore store) {
        List<Path> directories = Arrays.stream(DatabaseDescriptor.getNonLocalSystemKeyspacesDataFileLocations())
                .map(Path::of)
                .toList();
        List<ColumnFamilyStore> views = store.keyspace.getColumnFamilyStores().stream()
                .filter(table -> table.metadata().isView())
                .toList();
        return new RestoreSpaceGuard(
                directories,
                () -> views.stream()
                                .flatMap(view -> Streams.stream(
                                        view.getTracker().getView().getAllMemtables()))
                                .mapToLong(Memtable::getLiveDataSize)
                                .sum()
                        + Streams.stream(store.viewManager.allViewsCfs())
                                        .mapToLong(view -> view.metric.liveDiskSpaceUsed.getCount())
                                        .sum()
                                / (2L * directories.size()));
    }

    private void requireNotStopped(ColumnFamilyStore store) {
        if (stopped || !store.isValid() || StorageService.instance.isShutdown()) {
            throw new CancellationException(
                    "The table was dropped, Cassandra is stopping, or a newer request has replaced this one");
        }
    }

    /** Reads below {@code executeLocally}, which applies {@code tombstone_failure_threshold} and the other limits of a query. */
    private void writePartition(ColumnFamilyStore store, View view, DecoratedKey key, RestoreSpaceGuard guard) {
        long nowSeconds = FBUtilities.nowInSeconds();
        SinglePartitionReadCommand read =
                SinglePartitionReadCommand.fullPartitionRead(store.metadata(), nowSeconds, key);
        try (ReadExecutionController controller = read.executionController();
                UnfilteredRowIterator rows = read.queryMemtableAndDisk(store, controller);
                UnfilteredRowIterator noRows = UnfilteredRowIterators.noRowsIterator(
                        store.metadata(), key, Rows.EMPTY_STATIC_ROW, DeletionTime.LIVE, false)) {
            store.viewManager
                    .generateViewUpdates(
                            List.of(view), ViewMutations.skipOversizedKeyValues(view, rows), noRows, nowSeconds, true)
                    .forEachRemaining(mutations -> mutations.stream()
                            .flatMap(mutation -> mutation.getPartitionUpdates().stream())
                            .forEach(update -> {
                                guard.checkWrite(update.dataSize());
                                ViewMutations.splitUpdate(update, part -> sendMutation(key, part));
                            }));
        }
    }

    /** Uses the verb of a read repair, because Cassandra asserts that only its coordinator sends a MUTATION_REQ. */
    private void sendMutation(DecoratedKey baseKey, Mutation mutation) {
        for (InetAddressAndPort replica : selectReplicas(baseKey, mutation)) {
            if (replica.equals(self)) {
                mutation.apply();
            } else if (participants.contains(replica)) {
                unacknowledgedWrites.add(MessagingService.instance()
                        .sendWithResult(
                                Message.outWithFlag(Verb.READ_REPAIR_REQ, mutation, MessageFlag.CALL_BACK_ON_FAILURE),
                                replica));
                awaitWrites(MAX_UNACKNOWLEDGED_WRITE_COUNT);
            }
        }
    }

    /** Returns the paired view replica, and the nodes that are gaining the view row's range. */
    private Set<InetAddressAndPort> selectReplicas(DecoratedKey baseKey, Mutation mutation) {
        DataPlacement placement = getPlacement(mutation.getKeyspaceName());
        Token token = mutation.key().getToken();
        Set<InetAddressAndPort> replicas =
                new HashSet<>(placement.writes.forToken(token).get().endpoints());
        replicas.removeAll(placement.reads.forToken(token).get().endpoints());
        ViewUtils.getViewNaturalEndpoint(metadata, mutation.getKeyspaceName(), baseKey.getToken(), token)
                .ifPresent(paired -> replicas.add(paired.endpoint()));
        return replicas;
    }

    private void awaitWrites(int maxRemainingCount) {
        while (unacknowledgedWrites.size() > maxRemainingCount) {
            FBUtilities.waitOnFuture(unacknowledgedWrites.remove());
        }
    }

    private DataPlacement getPlacement(String keyspace) {
        return metadata.placement(metadata.schema.getKeyspaceMetadata(keyspace).params.replication);
    }
}
