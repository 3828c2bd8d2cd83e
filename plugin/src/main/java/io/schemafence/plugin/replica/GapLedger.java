package io.schemafence.plugin.replica;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.schemafence.protocol.format.ClosedGaps;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.plugin.GapLedgerFile;
import io.schemafence.protocol.plugin.LogSummary;
import io.schemafence.protocol.plugin.StoredTableGap;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;

/** The node's open gaps, and the summary of the metadata log that they reflect. Thread-safe. */
final class GapLedger {
    private static final long OPEN_GAP_EPOCH = Long.MAX_VALUE;

    private final Map<Integer, Long> lastGapEpochs = new TreeMap<>();
    private final Map<TableId, TableGap> gaps = new HashMap<>();
    /** Thousands of tables usually have one gap. */
    private final Interner<TableGap> interner = Interners.newWeakInterner();

    private final AtomicInteger lossCount = new AtomicInteger();
    /** The gaps that were reduced since the last {@link #refreshKeyspaceGaps}, as they were before. */
    private final Map<TableId, TableGap> reducedGaps = new HashMap<>();

    private final Path file;
    private List<ClosedGaps> closedGaps = List.of();
    /** The result of the last {@link #refreshKeyspaceGaps} without crashes, and its tables. */
    private List<DataGap> reportedGaps = List.of();

    private Set<TableId> reportedTableIds = Set.of();
    private LogSummary log = LogSummary.getDefaultInstance();
    private Optional<DataGap.Cause> pendingDiskLoss = Optional.empty();
    private boolean hasCheckedSources = true;
    private boolean changed;
    private long lossId;

    private GapLedger(Path file) {
        this.file = file;
    }

    /** A corrupt file may have held any gap, so it counts as a loss of every table. */
    static GapLedger open(Path directory) throws IOException {
        GapLedger ledger = new GapLedger(directory.resolve("data-gaps"));
        Optional<GapLedgerFile> content = LedgerFiles.readMessage(ledger.file, GapLedgerFile.parser());
        if (content.isEmpty()) {
            ledger.recordDiskLoss(DataGap.Cause.FILES_LOST);
            return ledger;
        }
        ledger.log = content.get().getLog();
        ledger.lastGapEpochs.putAll(content.get().getLastGapEpochsMap());
        ledger.hasCheckedSources = content.get().getHasCheckedSources() || ledger.log.getEpoch() == 0;
        if (content.get().hasPendingDiskLoss()) {
            ledger.pendingDiskLoss = Optional.of(content.get().getPendingDiskLoss());
        }
        for (StoredTableGap stored : content.get().getGapsList()) {
            TableGap gap = TableGap.fromStored(stored);
            stored.getTableIdsList().forEach(id -> ledger.gaps.put(TableId.fromString(id), gap));
        }
        ledger.lossId = content.get().getLossId();
        ledger.closedGaps = content.get().getClosedGapsList();
        ledger.reportedGaps = content.get().getReportedGapsList();
        ledger.reportedTableIds = Set.copyOf(ledger.gaps.keySet());
        return ledger;
    }

    synchronized long getLossId() {
        return lossId;
    }

    /** Notes a loss of data. A sole replica has no gap to show it, and a rollback of the disk would repeat a counter. */
    synchronized void renewLossId() {
        lossId = new SecureRandom().nextLong();
        changed = true;
    }

    synchronized List<ClosedGaps> getClosedGaps() {
        return closedGaps;
    }

    synchronized Map<TableId, TableGap> getGaps() {
        return new HashMap<>(gaps);
    }

    synchronized Optional<TableGap> findGap(TableId tableId) {
        return Optional.ofNullable(gaps.get(tableId));
    }

    synchronized LogSummary getLog() {
        return log;
    }

    /** Returns whether a gap stems from lost files, lost unsynced writes or a rolled-back disk. */
    synchronized boolean hasLostData() {
        return pendingDiskLoss.isPresent()
                || gaps.values().stream().anyMatch(gap -> gap.dataLost() && gap.cause() != DataGap.Cause.CRASHED);
    }

    /** Returns whether the node has a gap that the metadata log does not show, even one in repaired data only. */
    synchronized boolean hasUnloggedGap() {
        return pendingDiskLoss.isPresent() || gaps.values().stream().anyMatch(TableGap::dataLost);
    }

    /** Returns false if an earlier version, which trusted unknown sources of streams, has analyzed the log. */
    synchronized boolean hasCheckedSources() {
        return hasCheckedSources;
    }

    /** Returns {@code last_gap_epochs} of the node's SourceState. */
    synchronized Map<Integer, Long> getLastGapEpochs() {
        return new TreeMap<>(lastGapEpochs);
    }

    /** Notes gaps in {@code keyspaces}. That includes gaps in ranges that the node has passed on before it found them. */
    synchronized void markKeyspaces(Collection<String> keyspaces) {
        for (String keyspace : keyspaces) {
            Long previous = lastGapEpochs.put(StreamSources.computeBucket(keyspace), OPEN_GAP_EPOCH);
            changed |= previous == null || previous != OPEN_GAP_EPOCH;
        }
    }

    void markTables(ClusterMetadata metadata, Predicate<TableMetadata> hasGap) {
        markKeyspaces(LocalReplica.streamTables(metadata)
                .filter(hasGap)
                .map(table -> table.keyspace)
                .toList());
    }

    /** Returns the gaps in the node's current ranges, and notes the epoch for the keyspaces that no longer have one. */
    synchronized List<DataGap> refreshKeyspaceGaps(ClusterMetadata metadata) {
        recordClosedGaps(metadata);
        List<DataGap> described = GapDescriptions.describeGaps(gaps, metadata);
        recordReportedGaps(described, metadata);
        List<String> keyspaces = described.stream()
                .flatMap(gap -> gap.getKeyspacesList().stream())
                .toList();
        markKeyspaces(keyspaces);
        Set<Integer> openBuckets =
                keyspaces.stream().map(StreamSources::computeBucket).collect(Collectors.toSet());
        for (Map.Entry<Integer, Long> entry : lastGapEpochs.entrySet()) {
            if (entry.getValue() == OPEN_GAP_EPOCH && !openBuckets.contains(entry.getKey())) {
                entry.setValue(metadata.epoch.getEpoch());
                changed = true;
            }
        }
        return described;
    }

    private void recordReportedGaps(List<DataGap> described, ClusterMetadata metadata) {
        List<DataGap> current = described.stream()
                .filter(gap -> gap.getCause() != DataGap.Cause.CRASHED)
                .toList();
        changed |= !current.equals(reportedGaps);
        reportedGaps = current;
        reportedTableIds = gaps.keySet().stream()
                .filter(id -> metadata.schema.getTableMetadata(id) != null)
                .collect(Collectors.toSet());
    }

    /** A dropped table's keyspace is unknown, so its drop records all reported gaps. Each of them was open until now. */
    private void recordClosedGaps(ClusterMetadata metadata) {
        List<DataGap> reduced = new ArrayList<>(GapDescriptions.describeGaps(reducedGaps, metadata));
        reducedGaps.clear();
        if (reportedTableIds.stream().anyMatch(id -> metadata.schema.getTableMetadata(id) == null)) {
            reduced.addAll(reportedGaps);
        }
        if (!reduced.isEmpty()) {
            closedGaps = ClosedGapHistory.addGaps(closedGaps, reduced, new SecureRandom().nextLong());
            changed = true;
        }
    }

    /** Returns how often this instance has recorded losses, without waiting for the disk. */
    int getLossCount() {
        return lossCount.get();
    }

    /** Durably records a loss of every table. The node's schema may be as old as its disk, so no table is named yet. */
    synchronized void recordDiskLoss(DataGap.Cause cause) throws IOException {
        pendingDiskLoss = Optional.of(cause);
        lossCount.incrementAndGet();
        changed = true;
        saveChanges();
    }

    synchronized Optional<DataGap.Cause> getPendingDiskLoss() {
        return pendingDiskLoss;
    }

    /**
     * Replaces the pending disk loss by a gap in each table.
     *
     * @param metadata includes each log entry that was committed before this process started
     */
    synchronized void resolveDiskLoss(ClusterMetadata metadata) throws IOException {
        recordTableLosses(metadata, table -> true, pendingDiskLoss.orElseThrow(), 0);
        pendingDiskLoss = Optional.empty();
        changed = true;
    }

    /** Durably opens gaps in the selected tables, which no repair closes that started before {@code lossMillis}. */
    void recordTableLosses(
            ClusterMetadata metadata, Predicate<TableMetadata> isLost, DataGap.Cause cause, long lossMillis)
            throws IOException {
        Function<String, ImmutableRangeSet<Long>> ownedRanges = LocalReplica.indexSharedRanges(metadata);
        markTables(metadata, isLost);
        recordLosses(LocalReplica.streamTables(metadata)
                .filter(isLost)
                .collect(Collectors.toMap(table -> table.id, table -> {
                    ImmutableRangeSet<Long> ranges = ownedRanges.apply(table.keyspace);
                    return new TableGap(cause, ranges, ranges, false, lossMillis, true);
                })));
    }

    /** Durably opens a gap in each table. It does not renew the loss ID, since the node may have lost nothing. */
    synchronized void recordCrash(ClusterMetadata metadata, DataGap.Cause cause, boolean lacksRepairedData)
            throws IOException {
        Function<String, ImmutableRangeSet<Long>> ownedRanges = LocalReplica.indexSharedRanges(metadata);
        markTables(metadata, table -> true);
        LocalReplica.streamTables(metadata)
                .forEach(table -> openGap(
                        table.id, TableGap.forLoss(cause, ownedRanges.apply(table.keyspace), lacksRepairedData)));
        saveChanges();
    }

    /** Durably opens gaps. */
    synchronized void recordLosses(Map<TableId, TableGap> losses) throws IOException {
        if (!losses.isEmpty()) {
            renewLossId();
        }
        losses.forEach(this::openGap);
        lossCount.incrementAndGet();
        saveChanges();
    }

    /** Opens the gaps that the log entries up to {@code summary} have left. Both are saved together. */
    synchronized void recordLog(LogSummary summary, Map<TableId, TableGap> openedGaps) {
        log = summary;
        hasCheckedSources = true;
        changed = true;
        openedGaps.forEach(this::openGap);
    }

    /** Does nothing if another gap has been opened in the table since {@code expected} was read. */
    synchronized void replaceGap(TableId tableId, TableGap expected, TableGap remaining) {
        if (!remaining.equals(expected) && gaps.remove(tableId, expected)) {
            changed = true;
            openGap(tableId, remaining);
            if (expected.cause() != DataGap.Cause.CRASHED && !remaining.ranges().equals(expected.ranges())) {
                reducedGaps.putIfAbsent(tableId, expected);
            }
        }
    }

    synchronized void removeDroppedTables() {
        DistributedSchema schema = ClusterMetadata.current().schema;
        changed |= gaps.keySet().removeIf(id -> schema.getTableMetadata(id) == null);
    }

    synchronized void saveChanges() throws IOException {
        if (changed) {
            IdentityHashMap<TableGap, StoredTableGap.Builder> groups = new IdentityHashMap<>();
            gaps.forEach(
                    (id, gap) -> groups.computeIfAbsent(gap, TableGap::toStored).addTableIds(id.toString()));
            GapLedgerFile.Builder content = GapLedgerFile.newBuilder().setLog(log);
            pendingDiskLoss.ifPresent(content::setPendingDiskLoss);
            groups.values().forEach(content::addGaps);
            content.setLossId(lossId)
                    .addAllClosedGaps(closedGaps)
                    .addAllReportedGaps(reportedGaps)
                    .putAllLastGapEpochs(lastGapEpochs)
                    .setHasCheckedSources(hasCheckedSources);
            LedgerFiles.writeMessage(file, content.build());
            changed = false;
        }
    }

    private void openGap(TableId tableId, TableGap gap) {
        if (!gap.isClosed()) {
            gaps.compute(tableId, (id, open) -> interner.intern(open == null ? gap : open.addGap(gap)));
            changed = true;
        }
    }
}
