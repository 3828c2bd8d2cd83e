package io.schemafence.plugin.metadata;

import io.schemafence.protocol.plugin.PluginException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.UntypedResultSet;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.exceptions.RequestExecutionException;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.Epoch;
import org.apache.cassandra.tcm.Transformation;
import org.apache.cassandra.tcm.log.Entry;

/**
 * Provides the cluster metadata at an epoch that the CMS has decided. Every {@code epoch} parameter must be such an
 * epoch, because a SERIAL read of an undecided entry contends with the next schema change.
 *
 * <p>A node publishes an epoch only after its side effects, which for DROP TABLE include a flush of every memtable. The
 * metadata itself is a function of the log, so it is computed here while the node is busy (journal/schema-barrier.md).
 */
public final class DecidedMetadata {
    private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(1);

    /** A node that is further behind fetches the log, which takes one request for all entries. */
    private static final int MAX_DERIVED_EPOCH_COUNT = 8;

    private static final String SELECT_ENTRY =
            "SELECT entry_id, kind, transformation FROM system_cluster_metadata.distributed_metadata_log WHERE epoch = ?";

    private DecidedMetadata() {}

    /**
     * Returns a metadata at or after {@code epoch}. If the node has not applied it yet, it has no keyspace instances, and
     * the placements of an epoch that the node has applied.
     *
     * @param listener receives each metadata that is computed instead of awaited, in order
     * @throws PluginException with {@code DEADLINE_EXCEEDED} after {@code timeout}
     */
    public static ClusterMetadata resolveEpoch(long epoch, Duration timeout, Consumer<ClusterMetadata> listener) {
        ClusterMetadata metadata = ClusterMetadata.current();
        while (metadata.epoch.getEpoch() < epoch) {
            Optional<ClusterMetadata> next = epoch - metadata.epoch.getEpoch() <= MAX_DERIVED_EPOCH_COUNT
                    ? deriveNextMetadata(metadata)
                    : Optional.empty();
            if (next.isEmpty()) {
                return applyEpoch(epoch, timeout);
            }
            metadata = next.get();
            listener.accept(metadata);
        }
        return metadata;
    }

    /**
     * Returns once the node has applied {@code epoch}. A member that fails between committing an entry and replicating it
     * leaves the entry in no reachable node's local log, so this node may have to take it from the distributed log.
     */
    static ClusterMetadata applyEpoch(long epoch, Duration timeout) {
        try {
            return LogCatchUp.awaitEpoch(epoch, REPLICATION_TIMEOUT);
        } catch (PluginException e) {
            readEntry(epoch)
                    .ifPresent(entry -> ClusterMetadataService.instance().log().append(List.of(entry)));
            return LogCatchUp.awaitEpoch(epoch, timeout.minus(REPLICATION_TIMEOUT));
        }
    }

    /** Returns empty unless the next entry is a schema change that leaves the placements and the set of keyspaces as they are. */
    @SuppressWarnings("ReferenceEquality") // Epochs share an unchanged DataPlacements object.
    private static Optional<ClusterMetadata> deriveNextMetadata(ClusterMetadata metadata) {
        return readEntry(metadata.epoch.getEpoch() + 1)
                .filter(entry -> entry.transform.kind() == Transformation.Kind.SCHEMA_CHANGE)
                .map(entry -> entry.transform.execute(metadata))
                .filter(Transformation.Result::isSuccess)
                .map(result -> result.success().metadata)
                .filter(next -> next.placements() == metadata.placements()
                        && next.schema
                                .getKeyspaces()
                                .names()
                                .equals(metadata.schema.getKeyspaces().names()));
    }

    /** Returns empty without a CMS quorum, and for an epoch that the log has skipped. */
    private static Optional<Entry> readEntry(long epoch) {
        try {
            UntypedResultSet rows = QueryProcessor.execute(SELECT_ENTRY, ConsistencyLevel.SERIAL, epoch);
            if (rows.isEmpty()) {
                return Optional.empty();
            }
            UntypedResultSet.Row row = rows.one();
            return Optional.of(new Entry(
                    new Entry.Id(row.getLong("entry_id")),
                    Epoch.create(epoch),
                    Transformation.Kind.fromId(row.getInt("kind")).fromVersionedBytes(row.getBlob("transformation"))));
        } catch (RequestExecutionException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot decode entry " + epoch + " of the metadata log", e);
        }
    }
}
