package io.schemafence.plugin;

import com.google.protobuf.ByteString;
import io.schemafence.plugin.ddl.BulkEntryRecorder;
import io.schemafence.plugin.ddl.GrantGuards;
import io.schemafence.plugin.ddl.RestoredTables;
import io.schemafence.plugin.ddl.SchemaHandlers;
import io.schemafence.plugin.ddl.StaleWriteBlocks;
import io.schemafence.plugin.fill.FillHandlers;
import io.schemafence.plugin.fill.FillRecords;
import io.schemafence.plugin.metadata.PlacementLog;
import io.schemafence.plugin.metadata.SchemaCapture;
import io.schemafence.plugin.node.ClientLatency;
import io.schemafence.plugin.node.NodeSupport;
import io.schemafence.plugin.node.OrphanedIndexFiles;
import io.schemafence.plugin.node.PluginDirectory;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.replica.CrashMonitor;
import io.schemafence.plugin.replica.PeerRoleReader;
import io.schemafence.plugin.replica.ReplicaMonitor;
import io.schemafence.plugin.restore.StagingHandlers;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.plugin.seal.LogContinuity;
import io.schemafence.plugin.snapshot.NodeStateReader;
import io.schemafence.plugin.snapshot.SnapshotHandlers;
import io.schemafence.plugin.snapshot.TruncationAnswers;
import io.schemafence.plugin.startup.NodeStartup;
import io.schemafence.plugin.transaction.TransactionFinisher;
import io.schemafence.protocol.log.JournalHeader;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.MethodTable;
import io.schemafence.protocol.plugin.PluginBuild;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginInfo;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.protocol.plugin.PluginServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.UUID;
import javax.management.JMException;

/** The composition root of the plugin. It listens at once, and serves calls when Cassandra has started. */
public final class Plugin implements AutoCloseable {
    private static final long START_POLL_MILLIS = 100;

    private final String instanceId = UUID.randomUUID().toString();
    private final MethodTable methods = new MethodTable();
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final NodeStartup startup = new NodeStartup();
    private volatile boolean closed;

    private Plugin() {}

    /** Called by the loader, possibly before Cassandra's main method. */
    public static Plugin start(Path socketPath, Path jarDirectory) throws IOException {
        Plugin plugin = new Plugin();
        PluginInfo info = PluginInfo.newBuilder()
                .setBuildId(PluginBuild.computeId(jarDirectory))
                .setInstanceId(plugin.instanceId)
                .setProcessId(ProcessHandle.current().pid())
                .build();
        plugin.methods.register(PluginMethods.GET_INFO, request -> info);
        plugin.refuseCalls(CallStatus.Code.UNAVAILABLE, "Cassandra is still starting");
        plugin.resources.push(PluginServer.start(
                socketPath, plugin.methods, PluginThreads.createFactory("call"), PluginThreads::logFailure));
        plugin.observeStartup();
        PluginThreads.createFactory("start")
                .newThread(plugin::activateWhenNodeStarts)
                .start();
        return plugin;
    }

    /** On the caller's thread, so that Cassandra's main method cannot overtake it. */
    private void observeStartup() throws IOException {
        try {
            NodeSupport.checkVersion();
            startup.registerListener();
        } catch (PluginException | JMException e) {
            // An unsupported version is reported with each refused call.
            startup.close();
        }
    }

    private void activateWhenNodeStarts() {
        try {
            NodeSupport.checkVersion();
            while (!closed && !(NodeSupport.hasStarted() && tryActivate())) {
                Thread.sleep(START_POLL_MILLIS);
            }
        } catch (PluginException e) {
            refuseCalls(e.getCode(), String.valueOf(e.getMessage()));
        } catch (Exception | LinkageError e) {
            refuseCalls(CallStatus.Code.FAILED_PRECONDITION, "The plugin could not start: " + e);
            PluginThreads.logFailure("The schemafence plugin could not start", e);
        } finally {
            startup.close();
        }
    }

    /** Returns false while the data directory is not writable, for example because its disk is full. */
    private synchronized boolean tryActivate() {
        if (closed) {
            return false;
        }
        NodeSupport.checkPartitioner();
        try {
            PluginDirectory directory = PluginDirectory.open();
            registerHandlers(
                    directory.getPath(),
                    directory.loadFingerprint(),
                    directory.computeMachineId(),
                    directory.resetSpoolDirectory(instanceId),
                    FillRecords.open(directory.getPath()));
        } catch (IOException e) {
            refuseCalls(CallStatus.Code.UNAVAILABLE, "The plugin cannot write to the data directory: " + e);
            return false;
        } finally {
            startup.close();
        }
        methods.setRefusal(MethodTable::createUnimplementedError);
        return true;
    }

    private void registerHandlers(
            Path path, ByteString fingerprint, String machineId, Path spoolDirectory, FillRecords fillRecords) {
        SchemaConverter converter = new SchemaConverter();
        PlacementLog placements = PlacementLog.start();
        resources.push(placements);
        ReplicaMonitor replica = ReplicaMonitor.start(
                path, startup.findInventoryCheck(), placements::getLastChangeEpoch, fillRecords::listRecords);
        resources.push(replica);
        OrphanedIndexFiles indexFiles = OrphanedIndexFiles.start();
        resources.push(indexFiles);
        LogContinuity log = LogContinuity.start(
                path,
                JournalHeader.newBuilder()
                        .setMachineId(machineId)
                        .setBootId(CrashMonitor.readBootId())
                        .setObservationId(replica.getObservationId())
                        .build(),
                startup.findWatch(),
                indexFiles);
        resources.push(log);
        log.register(methods);
        SnapshotHandlers snapshots =
                new SnapshotHandlers(instanceId, spoolDirectory, converter, log.getPlanner(), indexFiles);
        resources.push(snapshots);

        resources.push(BulkEntryRecorder.start());
        FillHandlers fills = new FillHandlers(fillRecords);
        resources.push(fills);
        resources.push(GrantGuards.watchDrops(fillRecords::listRecords));
        fills.register(methods);
        SchemaHandlers.register(methods, converter);
        TransactionFinisher transactions = new TransactionFinisher(replica::getLogSummary);
        resources.push(transactions);
        snapshots.register(methods, transactions);
        TruncationAnswers truncationAnswers = new TruncationAnswers();
        resources.push(truncationAnswers);
        NodeStateReader states = new NodeStateReader(
                fingerprint, machineId, replica::getDiskMarks, replica::readReport, truncationAnswers);
        methods.register(
                PluginMethods.GET_NODE_STATE,
                request -> request.getProbe()
                        ? NodeStateReader.answerProbe()
                        : fillRecords.addUnfinishedFills(states.readState(request).toBuilder()
                                .setHasRestoredCopy(RestoredTables.hasRestoredCopy(path))
                                .addAllUnaffectedTableIds(
                                        log.getPlanner().getGenerations().listUnaffectedTables(request.getPurgesList()))
                                .build()));
        methods.register(PluginMethods.READ_ROLES, PeerRoleReader::readRoles);
        methods.register(PluginMethods.CAPTURE_SCHEMA, new SchemaCapture(converter, placements)::captureSchema);
        methods.register(PluginMethods.SAMPLE_CLIENT_LATENCY, request -> ClientLatency.readSample());
        StagingHandlers.register(methods);
        PluginThreads.createFactory("triggers")
                .newThread(StaleWriteBlocks::deleteRows)
                .start();
    }

    private void refuseCalls(CallStatus.Code code, String message) {
        methods.setRefusal(methodName -> new PluginException(code, message));
    }

    /** Releases every pin and stops every thread, so that another version can take over. */
    @Override
    public synchronized void close() throws Exception {
        closed = true;
        startup.close();
        while (!resources.isEmpty()) {
            resources.pop().close();
        }
    }
}
