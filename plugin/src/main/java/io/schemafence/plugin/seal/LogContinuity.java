package io.schemafence.plugin.seal;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.base.BasePlanner;
import io.schemafence.plugin.base.Ineligibility;
import io.schemafence.plugin.base.OnlineReplay;
import io.schemafence.plugin.log.CommitLogArchive;
import io.schemafence.plugin.metadata.DecodableMetadata;
import io.schemafence.plugin.metadata.MetadataEncoding;
import io.schemafence.plugin.node.DrainHook;
import io.schemafence.plugin.node.OrphanedIndexFiles;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.protocol.log.Seal;
import io.schemafence.protocol.log.SealedLog;
import io.schemafence.protocol.log.SealedTable;
import io.schemafence.protocol.plugin.MethodTable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.listeners.ChangeListener;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the log and the generations. It seals them when the node drains or the plugin is replaced, and resumes them in the
 * next plugin instance. Any failure is a gap. Thread-safe. See journal/log-continuity.md.
 */
public final class LogContinuity implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LogContinuity.class);

    private final CommitLogArchive log =
            new CommitLogArchive(this::invalidateBases, Ineligibility::observeIneligibility);
    private final BasePlanner planner;
    private final DrainHook drainHook = new DrainHook(() -> writeSeal(log::sealLog));
    private final SealFile file;
    private boolean closed;

    private LogContinuity(String machineId, OrphanedIndexFiles indexFiles) {
        planner = new BasePlanner(log, indexFiles);
        file = new SealFile(log.getDirectory(), machineId);
    }

    public static LogContinuity start(String machineId, OrphanedIndexFiles indexFiles) {
        LogContinuity continuity = new LogContinuity(machineId, indexFiles);
        try {
            continuity.resumeSeal();
        } catch (Exception | LinkageError | AssertionError e) {
            PluginThreads.logFailure("Cannot resume the log, so continuous backup has a gap", e);
            continuity.log.discardLog("Cassandra or its plugin was restarted, and cannot resume the log: " + e);
        }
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
                .ifPresent(store -> planner.getGenerations().invalidateBases(store.getTracker()));
    }

    /** Links the segments before it lists SSTables, so each write since the seal is in one or the other. */
    private void resumeSeal() throws IOException, InterruptedException, TimeoutException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        Seal seal = file.consumeSeal().orElse(null);
        if (seal == null) {
            log.discardLog("Cassandra or its plugin was restarted without sealing the log, as in a crash");
            return;
        }
        if (OnlineReplay.isRunning()) {
            throw new IOException("The node is replaying commit log segments");
        }
        ChangeListener logListener = log.resumeLog(seal.getLog());
        TableResumption tables = new TableResumption(planner.getGenerations(), seal.getTablesList());
        tables.checkTables();
        EpochReplay.replayEpochs(seal, List.of(logListener, tables));
        LOG.info("Resumed log {} in {}", seal.getLog().getLogId(), stopwatch);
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
            List<SealedTable> tables =
                    log.getLogId().isPresent() ? TableSeals.sealTables(metadata, planner.getGenerations()) : List.of();
            Optional<SealedLog> sealedLog = logSealer.call();
            if (sealedLog.isPresent()) {
                file.writeSeal(Seal.newBuilder()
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
        writeSeal(log::handOverLog);
        closed = true;
        drainHook.close();
        planner.close();
    }
}
