package io.schemafence.plugin.replica;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.UntypedResultSet;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.db.marshal.BytesType;
import org.apache.cassandra.db.marshal.LongType;
import org.apache.cassandra.dht.Range;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.io.util.DataInputBuffer;
import org.apache.cassandra.repair.state.ParticipateState;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.service.ActiveRepairService;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.utils.TimeUUID;

/** Closes the ranges of gaps that a later repair or rebuild has filled. Not thread-safe. */
final class CatchUpEvidence {
    /** How long a finished repair's history is read again, since the replica that answers may lag. */
    private static final Duration HISTORY_TIMEOUT = Duration.ofMinutes(1);

    private final Set<TimeUUID> finishedRepairIds = new HashSet<>();
    private final Map<TimeUUID, Long> firstRejectionNanos = new HashMap<>();
    private final GapLedger ledger;

    CatchUpEvidence(GapLedger ledger) {
        this.ledger = ledger;
    }

    /**
     * Applies the repairs in which this process has taken part, which Cassandra remembers for three days. Only their
     * starts are known by this node's clock.
     */
    void applyOwnRepairs(ClusterMetadata metadata) {
        Set<TableId> openTables = ledger.getGaps().keySet();
        Map<TimeUUID, Long> startMillisById = openTables.isEmpty()
                ? Map.of()
                : ActiveRepairService.instance().participates().stream()
                        .filter(repair -> !repair.previewKind.isPreview()
                                && repair.tableIds.stream().anyMatch(openTables::contains))
                        .collect(Collectors.toMap(repair -> repair.id, CatchUpEvidence::getStartMillis));
        finishedRepairIds.retainAll(startMillisById.keySet());
        firstRejectionNanos.keySet().retainAll(startMillisById.keySet());
        startMillisById.forEach((id, startMillis) -> {
            if (!finishedRepairIds.contains(id) && applyFinishedRepair(id, startMillis, metadata)) {
                finishedRepairIds.add(id);
            }
        });
    }

    /** Returns false if the repair's history must be read again. */
    private boolean applyFinishedRepair(TimeUUID id, long startMillis, ClusterMetadata metadata) {
        UntypedResultSet rows =
                QueryProcessor.execute(RepairRecord.SELECT + " WHERE parent_id = ?", ConsistencyLevel.ONE, id);
        if (rows.isEmpty() || !rows.one().has("finished_at")) {
            return false;
        }
        Optional<RepairRecord> repair = RepairRecord.parseRow(rows.one())
                .filter(parsed -> metadata.schema.getKeyspaces().containsKeyspace(parsed.keyspace())
                        && parsed.hasCurrentReplicas(metadata));
        repair.ifPresent(accepted -> applyRepair(accepted, startMillis, metadata));
        return repair.isPresent()
                || System.nanoTime() - firstRejectionNanos.computeIfAbsent(id, key -> System.nanoTime())
                        > HISTORY_TIMEOUT.toNanos();
    }

    /** The monotonic clock gives the earlier time if the wall clock has been set back since. */
    private static long getStartMillis(ParticipateState repair) {
        return Math.min(
                repair.getInitializedAtMillis(),
                System.currentTimeMillis()
                        - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - repair.getInitializedAtNanos()));
    }

    /** Applies the ranges that {@code nodetool rebuild} has streamed since the gaps that it can close were opened. */
    void applyRebuilds(ClusterMetadata metadata) {
        Map<Map.Entry<String, Long>, ImmutableRangeSet<Long>> rebuiltRanges = new HashMap<>();
        ledger.getGaps().forEach((id, gap) -> {
            TableMetadata table = metadata.schema.getTableMetadata(id);
            if (table != null && gap.rebuildSuffices()) {
                ImmutableRangeSet<Long> ranges = rebuiltRanges.computeIfAbsent(
                        Map.entry(table.keyspace, gap.eventMillis()),
                        key -> readRebuiltRanges(table.keyspace, gap.eventMillis(), metadata));
                if (!ranges.isEmpty()) {
                    ledger.replaceGap(id, gap, gap.closeRanges(ranges, true));
                }
            }
        });
    }

    private void applyRepair(RepairRecord repair, long startMillis, ClusterMetadata metadata) {
        KeyspaceMetadata keyspace = metadata.schema.getKeyspaceMetadata(repair.keyspace());
        // No repair will include this node in a range that it has given up since.
        Supplier<RangeSet<Long>> closedRanges = Suppliers.memoize(() -> LocalReplica.indexSharedRanges(metadata)
                .apply(keyspace.name)
                .complement()
                .union(repair.successfulRanges()));
        for (TableMetadata table : keyspace.tablesAndViews()) {
            ledger.findGap(table.id)
                    .filter(gap -> repair.tables().contains(table.name)
                            && startMillis > gap.eventMillis()
                            && gap.isReducedBy(repair.successfulRanges(), !repair.incremental()))
                    .ifPresent(gap -> ledger.replaceGap(
                            table.id, gap, gap.closeRanges(closedRanges.get(), !repair.incremental())));
        }
    }

    private static ImmutableRangeSet<Long> readRebuiltRanges(
            String keyspace, long sinceMillis, ClusterMetadata metadata) {
        List<Range<Token>> ranges = new ArrayList<>();
        for (UntypedResultSet.Row row : QueryProcessor.executeInternal(
                "SELECT full_ranges, writetime(full_ranges) AS micros FROM system.available_ranges_v2 WHERE keyspace_name = ?",
                keyspace)) {
            if (row.has("full_ranges")) {
                Iterator<Long> micros = row.getList("micros", LongType.instance).iterator();
                for (ByteBuffer range : row.getSet("full_ranges", BytesType.instance)) {
                    if (TimeUnit.MICROSECONDS.toMillis(micros.next()) > sinceMillis) {
                        ranges.add(parseRange(range, metadata));
                    }
                }
            }
        }
        return LocalReplica.toTokenSet(ranges);
    }

    private static Range<Token> parseRange(ByteBuffer bytes, ClusterMetadata metadata) {
        try (DataInputBuffer input = new DataInputBuffer(bytes, true)) {
            return (Range<Token>) Range.tokenSerializer.deserialize(input, metadata.partitioner, 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
