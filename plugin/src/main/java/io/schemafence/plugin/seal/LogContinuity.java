package io.schemafence.plugin.seal;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.base.BasePlanner;
import io.schemafence.plugin.base.GenerationListener;
import io.schemafence.plugin.base.Ineligibility;
import io.schemafence.plugin.base.OnlineReplay;
import io.schemafence.plugin.base.TableGenerations;
import io.schemafence.plugin.log.CommitLogArchive;
import io.schemafence.plugin.metadata.DecodableMetadata;
import io.schemafence.plugin.metadata.MetadataEncoding;
import io.schemafence.plugin.node.DrainHook;
import io.schemafence.plugin.node.OrphanedIndexFiles;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.node.PollingThread;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.plugin.transaction.TransactionFinisher;
import io.schemafence.protocol.log.JournalHeader;
import io.schemafence.protocol.log.Seal;
import io.schemafence.protocol.log.SealedLog;
import io.schemafence.protocol.log.SealedSegment;
import io.schemafence.protocol.log.SealedTable;
import io.schemafence.protocol.log.SegmentOffset;
import io.schemafence.protocol.plugin.MethodTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.listeners.ChangeListener;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the log and the generations. The next plugin instance resumes them from a seal, which this one writes when the node
 * drains or the plugin is replaced, and after a crash from the journal. Any failure is a gap. Thread-safe. See
 * journal/log-continuity.md and journal/crash-continuity.md.
 */
public final class LogContinuity implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LogContinuity.class);
    private static final String UNOBSERVED_CAUSE = "Cassandra has run without the plugin";

    private final CommitLogArchive log =
            new CommitLogArchive(this::invalidateBases, this::recordLog, Ineligibility::observeIneligibility);
    private final DrainHook drainHook = new DrainHook(() -> writeSeal(log::sealLog));
    private final BasePlanner planner;
    private final TableGenerations generations;
    private final JournalHeader identity;
    private final SealFile file;
    private final TableJournal journal;
    private final PollingThread journalThread;
    private boolean closed;

    private LogContinuity(Path directory, JournalHeader identity, OrphanedIndexFiles indexFiles) {
        this.identity = identity;
        planner = new BasePlanner(log, indexFiles);
        generations = planner.getGenerations();
        file = new SealFile(log.getDirectory(), identity.getMachineId());
        journal = new TableJournal(directory, identity, generations);
        journalThread = new PollingThread("table-journal", journal::refreshJournal);
    }

    /**
     * Resumes what the previous plugin instance has left.
     *
     * @param directory the plugin's
     * @param startup empty if the plugin was attached to a running node
     */
    public static LogContinuity start(
            Path directory, JournalHeader identity, Optional<StartupWatch> startup, OrphanedIndexFiles indexFiles) {
        LogContinuity continuity = new LogContinuity(directory, identity, indexFiles);
        continuity.generations.setListener(continuity.journal);
        continuity.resumeState(directory.resolve(TableJournal.FILE_NAME), startup);
        try {
            continuity.journal.refreshJournal();
            if (startup.isPresent()) {
                startup.get().deleteMarkers();
            }
        } catch (IOException e) {
            PluginThreads.logFailure("Cannot write the table journal, so a crash would be a gap", e);
            continuity.journal.discardFile();
        }
        continuity.journalThread.start();
        continuity.drainHook.registerHook();
        return continuity;
    }

    public BasePlanner getPlanner() {
        return planner;
    }

    public void register(MethodTable methods) {
        log.register(methods);
    }

    private void invalidateBases(ByteString tableId) {
        TableStores.findStore(ClusterMetadata.current(), tableId)
                .ifPresent(store -> generations.invalidateBases(store.getTracker()));
    }

    private void recordLog(SealedLog position) {
        journal.recordLog(position);
    }

    private void resumeState(Path journalFile, Optional<StartupWatch> startup) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        TableResumption tables = new TableResumption(generations);
        List<SealedTable> recordedTables = List.of();
        try {
            JournalContent content = JournalContent.readFile(journalFile);
            recordedTables = content.listTables();
            Optional<Seal> seal = file.consumeSeal();
            recordedTables = seal.map(Seal::getTablesList).orElse(recordedTables);
            Optional<String> gapCause = seal.isPresent()
                    ? resumeSeal(seal.get(), startup, tables)
                    : resumeJournal(content, startup, tables);
            if (gapCause.isEmpty()) {
                LOG.info("Resumed log {} in {}", log.getLogId().orElse(""), stopwatch);
                return;
            }
            log.discardLog(gapCause.get());
        } catch (Exception | LinkageError | AssertionError e) {
            PluginThreads.logFailure("Cannot resume the log, so continuous backup has a gap", e);
            log.discardLog("Cassandra or its plugin was restarted, and cannot resume the log: " + e);
        }
        tables.resumeWriteHistories(recordedTables);
    }

    /**
     * Links the segments before it lists SSTables, so each write since the seal is in one or the other.
     *
     * @return the cause of a gap
     */
    private Optional<String> resumeSeal(Seal seal, Optional<StartupWatch> startup, TableResumption tables)
            throws IOException, InterruptedException, TimeoutException {
        boolean isSameProcess = seal.getLog().getProcessStartMillis() == TransactionFinisher.getProcessStartMillis();
        if (seal.getObservationId() != identity.getObservationId() || (startup.isEmpty() && !isSameProcess)) {
            return Optional.of(UNOBSERVED_CAUSE);
        } else if (OnlineReplay.isRunning()) {
            return Optional.of("The plugin was replaced during a replay of commit log segments");
        }
        ChangeListener logListener = log.resumeLog(seal.getLog());
        SealedSegment lastSegment = Iterables.getLast(seal.getLog().getSegmentsList());
        SegmentOffset sealedEnd = SegmentOffset.newBuilder()
                .setSegmentId(lastSegment.getId())
                .setOffset(lastSegment.getEnd())
                .build();
        tables.resumeTables(
                seal.getTablesList(),
                (store, recorded, live) -> startup.isPresent()
                        ? checkStartup(startup.get(), store).or(() -> ResumptionRules.checkRestart(recorded, live))
                        : checkTruncation(store).or(() -> ResumptionRules.checkReplacement(recorded, live, sealedEnd)),
                end -> false);
        EpochReplay.replayEpochs(seal, List.of(logListener, tables));
        return Optional.empty();
    }

    /** Like {@link #resumeSeal}, but reads no segment of an earlier process. */
    private Optional<String> resumeJournal(
            JournalContent content, Optional<StartupWatch> startup, TableResumption tables) throws IOException {
        Optional<SealedLog> recordedLog = content.findLog();
        if (recordedLog.isEmpty() || !Files.isDirectory(log.getDirectory())) {
            return Optional.of("Cassandra or its plugin was restarted without a record of the log");
        } else if (startup.isEmpty() || content.getHeader().getObservationId() != identity.getObservationId()) {
            return Optional.of(UNOBSERVED_CAUSE);
        } else if (!content.getHeader().equals(identity) || identity.getBootId().isEmpty()) {
            return Optional.of("The machine has crashed, or the node's files are a copy");
        }
        SegmentOffset storedEnd = recordedLog.get().getStoredEnd();
        log.resumeLog(recordedLog.get());
        tables.resumeTables(
                content.listTables(),
                (store, recorded, live) -> {
                    if (ClusterMetadata.current().placements().lastModified().getEpoch() > recorded.getEpoch()) {
                        generations.recordRangeGain(store.getTracker());
                    }
                    return checkStartup(startup.get(), store)
                            .or(() -> ResumptionRules.checkCrash(recorded, live, storedEnd));
                },
                end -> ResumptionRules.isAfter(end, storedEnd));
        return Optional.empty();
    }

    private static Optional<String> checkStartup(StartupWatch startup, ColumnFamilyStore store) {
        return Optional.of("it changed while the node started").filter(reason -> startup.hasChanged(store));
    }

    /** A truncation pauses the strategy from before its notification until it has saved its record. */
    private static Optional<String> checkTruncation(ColumnFamilyStore store) {
        return Optional.of("a truncation may be running")
                .filter(reason -> !store.getCompactionStrategyManager().isActive());
    }

    private synchronized void writeSeal(Callable<Optional<SealedLog>> logSealer) {
        if (closed) {
            return;
        }
        Stopwatch stopwatch = Stopwatch.createStarted();
        try {
            log.stopSkippingUpdates();
            // First, so that the log and the generations reflect every epoch up to this one.
            ClusterMetadata metadata = ClusterMetadata.current();
            // Before the log, so that it has every write of these SSTables.
            List<SealedTable> tables = journal.sealTables();
            Optional<SealedLog> sealedLog = logSealer.call();
            if (sealedLog.isPresent()) {
                file.writeSeal(Seal.newBuilder()
                        .setObservationId(identity.getObservationId())
                        .setEpoch(metadata.epoch.getEpoch())
                        .setClusterMetadata(MetadataEncoding.encodeValue(
                                ClusterMetadata.serializer, DecodableMetadata.reduceMetadata(metadata)))
                        .setLog(sealedLog.get())
                        .addAllTables(tables));
                LOG.info("Sealed log {} with {} tables in {}", sealedLog.get().getLogId(), tables.size(), stopwatch);
            }
        } catch (Exception | LinkageError | AssertionError e) {
            PluginThreads.logFailure("Cannot seal the log, so continuous backup has a gap", e);
            log.discardLog("The log could not be sealed: " + e);
        }
    }

    @Override
    public synchronized void close() {
        log.refuseReads();
        journalThread.close();
        writeSeal(log::handOverLog);
        closed = true;
        drainHook.close();
        generations.setListener(GenerationListener.NONE);
        journal.close();
        planner.close();
    }
}
