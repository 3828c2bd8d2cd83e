package io.schemafence.plugin.replica;

import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.plugin.metadata.SchemaBarrier;
import io.schemafence.plugin.node.PollingThread;
import io.schemafence.plugin.schema.MetadataLogReader;
import io.schemafence.protocol.fill.FillRecord;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.DataGapReport;
import io.schemafence.protocol.plugin.DiskMark;
import io.schemafence.protocol.plugin.LogSummary;
import io.schemafence.protocol.plugin.SourceState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.tcm.ClusterMetadata;

/**
 * Keeps the node's data gaps current. One thread watches the disk and never waits for the network; another follows the
 * metadata log and the repairs. Thread-safe.
 */
public final class ReplicaMonitor implements AutoCloseable {
    private static final Duration REFRESH_TIMEOUT = Duration.ofMillis(300);
    /** A check that has not succeeded for this long is reported as a gap, so that the status names it. */
    private static final Duration UNCHECKED_ALERT_DELAY = Duration.ofMinutes(1);

    private static final Duration DISK_MONITOR_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration LOG_PAGE_DELAY = Duration.ofMillis(5);
    /** After a restart, at most this many entries are read again. */
    private static final long MAX_UNSAVED_ENTRY_COUNT = 10_000;

    private final PollingThread diskThread = new PollingThread("disk-monitor", this::watchDisk);
    private final PollingThread gapThread = new PollingThread("gap-monitor", this::updateGaps);
    private final LongSupplier lastPlacementEpoch;
    private final Supplier<List<FillRecord>> fillRecords;
    private final DiskHistory history;
    private final GapLedger ledger;
    private final CrashMonitor crashes;
    private final DiskWitness witness;
    private final SstableInventory inventory;
    private final UnreadableDirectories unreadableDirectories;
    private final ScrubMonitor scrubs;
    private final CatchUpEvidence evidence;

    private volatile DataGapReport report;
    /** {@code report} includes at least this many of the ledger's losses. */
    private volatile int reportedLossCount;

    private volatile long lastCheckNanos = System.nanoTime();

    // Only gapThread writes these.
    private volatile LogSummary log;
    /** Kept after a failure, so that a long log is not read again from its start. */
    private Optional<LogAnalysis> runningAnalysis = Optional.empty();

    private ReplicaMonitor(
            Path directory,
            DiskHistory history,
            GapLedger ledger,
            CrashMonitor crashes,
            LongSupplier lastPlacementEpoch,
            Supplier<List<FillRecord>> fillRecords) {
        this.fillRecords = fillRecords;
        this.lastPlacementEpoch = lastPlacementEpoch;
        this.history = history;
        this.ledger = ledger;
        this.crashes = crashes;
        witness = new DiskWitness(history, ledger);
        scrubs = new ScrubMonitor(ledger);
        inventory = new SstableInventory(directory, crashes.getObservationId(), scrubs);
        unreadableDirectories = new UnreadableDirectories(ledger);
        evidence = new CatchUpEvidence(ledger);
        log = ledger.getLog();
        report = createReport();
    }

    /**
     * Starts to watch the node, with the files in {@code directory}.
     *
     * @param startupCheck empty if the plugin was attached to a running node
     * @param lastPlacementEpoch the newest epoch at which the replicas of a keyspace may have changed
     */
    public static ReplicaMonitor start(
            Path directory,
            Optional<InventoryCheck> startupCheck,
            LongSupplier lastPlacementEpoch,
            Supplier<List<FillRecord>> fillRecords) {
        try {
            GapLedger ledger = GapLedger.open(directory);
            ReplicaMonitor monitor = new ReplicaMonitor(
                    directory,
                    DiskHistory.open(directory),
                    ledger,
                    CrashMonitor.open(directory, ledger),
                    lastPlacementEpoch,
                    fillRecords);
            monitor.startInventory(startupCheck);
            monitor.diskThread.start();
            monitor.gapThread.start();
            return monitor;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The losses are durable before the inventory that shows them is replaced. */
    private void startInventory(Optional<InventoryCheck> startupCheck) throws IOException {
        try {
            inventory.watchTables(ClusterMetadata.current());
            if (startupCheck.isPresent()) {
                startupCheck.get().finishCheck(ledger);
            }
            inventory.refreshInventory(ClusterMetadata.current());
        } catch (IOException | RuntimeException e) {
            // A recorded drain would make the rest of this process pass for observed.
            close();
            throw e;
        }
        startupCheck.ifPresent(InventoryCheck::endCheck);
    }

    /**
     * Returns the node's gaps. Whatever they leave out was on the node before this call returned. A healthy node answers
     * at once; any other first waits briefly for the newest log entries and repairs.
     */
    public DataGapReport readReport() {
        boolean isDiskReported = isDiskReported();
        DataGapReport known = report;
        if (isDiskReported
                && !known.getChecking()
                && known.getGapsCount() == 0
                && known.getEpoch() >= lastPlacementEpoch.getAsLong()) {
            return known;
        }
        boolean isCurrent = Uninterruptibles.awaitUninterruptibly(gapThread.requestRun(), REFRESH_TIMEOUT);
        isDiskReported = isDiskReported();
        DataGapReport.Builder current = report.toBuilder();
        if (!isDiskReported) {
            current.setHasLostData(current.getHasLostData() || countRunningLosses() > 0)
                    .setRunId(getRunId())
                    .setEpoch(0)
                    .setChecking(true);
        }
        if (System.nanoTime() - lastCheckNanos > UNCHECKED_ALERT_DELAY.toNanos()) {
            current.addGapsBuilder().setCause(DataGap.Cause.UNCHECKED);
        }
        return current.setChecking(current.getChecking() || !isCurrent).build();
    }

    /** Returns the last mark of each recent run on this disk. The last one is this run's, with counter 0 if none is durable. */
    public List<DiskMark> getDiskMarks() {
        return history.getMarksWithCurrentRun();
    }

    /** See {@code CrashLedgerFile.observation_id}. */
    public long getObservationId() {
        return crashes.getObservationId();
    }

    private void watchDisk() throws IOException {
        ClusterMetadata metadata = ClusterMetadata.current();
        witness.witnessPeers(metadata, describeSource());
        crashes.reserveSegmentIds();
        unreadableDirectories.recordLosses();
        witness.checkOwnDisk(metadata);
        inventory.refreshInventory(metadata);
        witness.publishMark();
    }

    private Optional<SourceState> describeSource() {
        long checkedEpoch = isDiskReported() ? report.getEpoch() : 0;
        return checkedEpoch == 0
                ? Optional.empty()
                : Optional.of(SourceState.newBuilder()
                        .setCheckedEpoch(checkedEpoch)
                        .putAllLastGapEpochs(ledger.getLastGapEpochs())
                        .setConsistentRangeMovement(StorageService.useStrictConsistency)
                        .addAllLossIds(Stream.of(ledger.getLossId())
                                .filter(id -> id != 0)
                                .toList())
                        .addAllLossIds(log.getInheritedLossIdsList())
                        .build());
    }

    private void updateGaps() throws IOException, InterruptedException {
        try {
            if (ledger.getPendingDiskLoss().isPresent()) {
                SchemaBarrier.applyAcknowledgedEpochs();
                ledger.resolveDiskLoss(ClusterMetadata.current());
            }
            ClusterMetadata metadata = followLog();
            if (isDiskChecked()) {
                lastCheckNanos = System.nanoTime();
                ledger.removeDroppedTables();
            }
            evidence.applyRebuilds(metadata);
            evidence.applyOwnRepairs(metadata);
        } finally {
            int lossCount = ledger.getLossCount();
            report = createReport();
            reportedLossCount = lossCount;
        }
        ledger.saveChanges();
    }

    /** Opens the gaps of the entries that the node has applied, and returns the metadata that results from them. */
    private ClusterMetadata followLog() throws IOException, InterruptedException {
        ClusterMetadata current = ClusterMetadata.current();
        if (log.getEpoch() >= current.epoch.getEpoch() && ledger.hasCheckedSources()) {
            return current;
        }
        LogAnalysis analysis =
                runningAnalysis.orElseGet(() -> new LogAnalysis(log, current, new StreamSources(fillRecords)));
        runningAnalysis = Optional.of(analysis);
        long lastEpoch = analysis.getMetadata().epoch.getEpoch();
        while (analysis.getEpoch() < lastEpoch) {
            List<MetadataLogReader.LogEntry> page = MetadataLogReader.readPage(analysis.getEpoch() + 1, lastEpoch);
            if (page.isEmpty()) {
                analysis.skipEntries(MetadataLogReader.findLastAbsentEpoch(analysis.getEpoch() + 1, lastEpoch));
            }
            page.forEach(analysis::applyEntry);
            gapThread.pause(analysis.getEpoch() < lastEpoch ? LOG_PAGE_DELAY : Duration.ZERO);
        }
        LogSummary summary = analysis.finishAnalysis();
        if (analysis.hasUnstreamedRanges()) {
            ledger.renewLossId();
        }
        if (!ledger.hasCheckedSources()) {
            analysis.inheritFromUnknownSources();
        }
        Map<TableId, TableGap> gaps = analysis.findGaps(MetadataLogReader::readApplyMillis);
        ledger.markKeyspaces(analysis.listKeyspacesWithEvents());
        for (TableId id : analysis.listTablesWithChangedReplication()) {
            ledger.findGap(id).ifPresent(gap -> ledger.replaceGap(id, gap, gap.requireRepair()));
        }
        if (!gaps.isEmpty()
                || !ledger.hasCheckedSources()
                || analysis.dependsOnGossip()
                || summary.getEventsCount() > log.getEventsCount()
                || summary.getEpoch() - ledger.getLog().getEpoch() > MAX_UNSAVED_ENTRY_COUNT) {
            ledger.recordLog(summary, gaps);
        }
        log = summary;
        runningAnalysis = Optional.empty();
        return analysis.getMetadata();
    }

    public LogSummary getLogSummary() {
        return log;
    }

    private boolean isDiskChecked() {
        return witness.isConfirmed()
                && diskThread.isHealthy(DISK_MONITOR_TIMEOUT)
                && !unreadableDirectories.hasUnrecordedLoss();
    }

    /** Returns whether {@code report} still holds for the disk. Waits for neither thread, since either may hang. */
    private boolean isDiskReported() {
        return isDiskChecked() && reportedLossCount == ledger.getLossCount();
    }

    /** A manager discards a snapshot during which this has changed. */
    private long getRunId() {
        return witness.getRunId() + countRunningLosses();
    }

    private int countRunningLosses() {
        return unreadableDirectories.countDirectories() + scrubs.getLossCount();
    }

    private DataGapReport createReport() {
        // Read before the gaps, which then include those that the checks have found.
        boolean isDiskChecked = isDiskChecked() && ledger.getPendingDiskLoss().isEmpty();
        return DataGapReport.newBuilder()
                .setRunId(getRunId())
                .setHasLostData(ledger.hasLostData())
                .setLossId(ledger.getLossId())
                .addAllInheritedLossIds(log.getInheritedLossIdsList())
                .setEpoch(isDiskChecked ? log.getEpoch() : 0)
                .setChecking(!isDiskChecked)
                .addAllGaps(ledger.getPendingDiskLoss().stream()
                        .map(cause -> DataGap.newBuilder().setCause(cause).build())
                        .toList())
                .addAllGaps(ledger.refreshKeyspaceGaps(ClusterMetadata.current()))
                .addAllClosedGaps(ledger.getClosedGaps())
                .setRoleLossEpoch(LogAnalysis.findRoleLossEpoch(log))
                .build();
    }

    @Override
    public void close() {
        gapThread.close();
        diskThread.close();
        crashes.close();
        inventory.close();
        witness.close();
    }
}
