package io.schemafence.plugin.replica;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import io.schemafence.protocol.format.DataGap;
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
import java.util.OptionalLong;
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
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.service.ActiveRepairService;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.TimeUUID;

/** Closes the ranges of gaps that a later repair or rebuild has filled. Not thread-safe. */
final class CatchUpEvidence {
    private static final int PAGE_ROW_COUNT = 200;
    private static final Duration PAGE_DELAY = Duration.ofMillis(20);
    private static final Duration SCAN_SLICE_DURATION = Duration.ofMillis(100);
    /** After these, a repair that preceded the event cannot have included this node. */
    private static final Set<DataGap.Cause> OWN_JOIN_CAUSES =
            Set.of(DataGap.Cause.JOINED_WITHOUT_STREAMING, DataGap.Cause.REPLACED_NODE);

    private final Set<TimeUUID> finishedRepairIds = new HashSet<>();
    private final GapLedger ledger;
    /** Empty unless the repair history is being scanned. */
    private OptionalLong lastHistoryToken = OptionalLong.of(Long.MIN_VALUE);

    CatchUpEvidence(GapLedger ledger) {
        this.ledger = ledger;
    }

    /** Applies the repairs in which this process has taken part. Cassandra remembers them for three days. */
    void applyOwnRepairs(ClusterMetadata metadata) {
        Set<TableId> openTables = ledger.getGaps().keySet();
        Set<TimeUUID> repairIds = openTables.isEmpty()
                ? Set.of()
                : ActiveRepairService.instance().participates().stream()
                        .filter(repair -> !repair.previewKind.isPreview()
                                && repair.tableIds.stream().anyMatch(openTables::contains))
                        .map(repair -> repair.id)
                        .collect(Collectors.toSet());
        finishedRepairIds.retainAll(repairIds);
        for (TimeUUID id : List.copyOf(Sets.difference(repairIds, finishedRepairIds))) {
            for (UntypedResultSet.Row row :
                    QueryProcessor.execute(RepairRecord.SELECT + " WHERE parent_id = ?", ConsistencyLevel.ONE, id)) {
                if (row.has("finished_at")) {
                    RepairRecord.parseRow(row).ifPresent(repair -> applyRepair(repair, true, metadata));
                    finishedRepairIds.add(id);
                }
            }
        }
    }

    void restartHistoryScan() {
        lastHistoryToken = OptionalLong.of(Long.MIN_VALUE);
    }

    boolean isScanningHistory() {
        return lastHistoryToken.isPresent();
    }

    /**
     * Applies the next pages of the cluster's repair history, which Cassandra keeps for 30 days. The whole scan can take
     * minutes, during which the caller must keep following the metadata log for the other keyspaces.
     */
    void continueHistoryScan(ClusterMetadata metadata, PollingThread thread) throws InterruptedException {
        long startNanos = System.nanoTime();
        if (isScanningHistory() && ledger.getGaps().values().stream().allMatch(TableGap::dataLost)) {
            lastHistoryToken = OptionalLong.empty();
        }
        while (isScanningHistory() && System.nanoTime() - startNanos < SCAN_SLICE_DURATION.toNanos()) {
            thread.pause(PAGE_DELAY);
            UntypedResultSet page = QueryProcessor.execute(
                    RepairRecord.SELECT + " WHERE token(parent_id) > ? LIMIT " + PAGE_ROW_COUNT,
                    ConsistencyLevel.ONE,
                    lastHistoryToken.getAsLong());
            for (UntypedResultSet.Row row : page) {
                RepairRecord.parseRow(row).ifPresent(repair -> applyRepair(repair, false, metadata));
                lastHistoryToken = OptionalLong.of(
                        metadata.partitioner.getToken(row.getBytes("parent_id")).getLongValue());
            }
            if (page.size() < PAGE_ROW_COUNT) {
                lastHistoryToken = OptionalLong.empty();
            }
        }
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

    private void applyRepair(RepairRecord repair, boolean isOwnRepair, ClusterMetadata metadata) {
        KeyspaceMetadata keyspace = metadata.schema.getKeyspaces().getNullable(repair.keyspace());
        if (keyspace == null) {
            return;
        }
        Supplier<Set<InetAddressAndPort>> participants = Suppliers.memoize(() -> repair.readParticipants(metadata));
        // No repair will include this node in a range that it has given up since.
        Supplier<RangeSet<Long>> closedRanges = Suppliers.memoize(() -> LocalReplica.indexSharedRanges(metadata)
                .apply(keyspace.name)
                .complement()
                .union(repair.successfulRanges()));
        for (TableMetadata table : keyspace.tablesAndViews()) {
            ledger.findGap(table.id)
                    .filter(gap -> repair.tables().contains(table.name)
                            && (isOwnRepair || !gap.dataLost())
                            && repair.startMillis() > gap.eventMillis()
                            && gap.isReducedBy(repair.successfulRanges(), !repair.incremental()))
                    .filter(gap -> OWN_JOIN_CAUSES.contains(gap.cause())
                            ? participants.get().contains(FBUtilities.getBroadcastAddressAndPort())
                            : !participants.get().isEmpty())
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
