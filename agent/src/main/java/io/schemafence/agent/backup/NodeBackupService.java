package io.schemafence.agent.backup;

import com.google.common.base.Strings;
import com.google.common.base.Ticker;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.schemafence.agent.audit.AuditPasses;
import io.schemafence.agent.audit.ObjectAudit;
import io.schemafence.agent.base.ContinuousBackup;
import io.schemafence.agent.base.RefreshKind;
import io.schemafence.agent.log.LogShipper;
import io.schemafence.agent.rate.CpuPriority;
import io.schemafence.agent.rate.RateGovernor;
import io.schemafence.agent.source.NodeSnapshot;
import io.schemafence.agent.source.SnapshotClient;
import io.schemafence.agent.upload.UploadWarmUp;
import io.schemafence.agent.upload.Uploader;
import io.schemafence.protocol.agent.AuditRequest;
import io.schemafence.protocol.agent.AuditResponse;
import io.schemafence.protocol.agent.AwaitProgressRequest;
import io.schemafence.protocol.agent.EndBackupRequest;
import io.schemafence.protocol.agent.EndBackupResponse;
import io.schemafence.protocol.agent.FinishAttemptRequest;
import io.schemafence.protocol.agent.FinishAttemptResponse;
import io.schemafence.protocol.agent.NodeBackupGrpc;
import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.agent.StartAttemptResponse;
import io.schemafence.protocol.agent.UploadProgress;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.fill.RestoreProtocol;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.log.ConfigureLogResponse;
import io.schemafence.protocol.plugin.BackupProtocol;
import io.schemafence.protocol.plugin.CaptureSchemaRequest;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.plugin.ClientLatencySample;
import io.schemafence.protocol.plugin.FinishTransactionsRequest;
import io.schemafence.protocol.plugin.FinishTransactionsResponse;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.NodeStateRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginMethod;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.protocol.plugin.ReadRolesRequest;
import io.schemafence.protocol.plugin.ReadRolesResponse;
import io.schemafence.protocol.task.BackgroundTasks;
import io.schemafence.store.MeteredObjectStore;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Implements the backup calls of agent.proto. */
public final class NodeBackupService extends NodeBackupGrpc.NodeBackupImplBase implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeBackupService.class);
    private static final Duration SUPERVISION_INTERVAL = Duration.ofSeconds(1);
    private static final Duration VERIFICATION_INTERVAL = Duration.ofSeconds(4);
    private static final Duration MAX_TASK_RETRY_DELAY = Duration.ofSeconds(4);
    private static final Duration MAX_REFRESH_RETRY_DELAY = Duration.ofSeconds(30);
    private static final Duration DEFAULT_CALL_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);
    /** Tests shorten it. */
    private static final Duration AUDIT_INTERVAL = Duration.ofMillis(
            Long.getLong("schemafence.audit_interval_millis", AuditPasses.DEFAULT_INTERVAL.toMillis()));

    private static final String UNUSED_PREFIX = ObjectKeys.NODES_PREFIX + "warm-up/";

    private final PluginClient plugin;
    private final Supplier<Optional<String>> attachProblem;
    private final UnaryOperator<NodeState.Builder> agentFields;
    private final RateGovernor governor;
    private final CpuPriority priority;
    private final ExecutorService executor = Executors.newCachedThreadPool(createThreadFactory("backup-%d"));
    private final BackgroundTasks backgroundTasks = new BackgroundTasks();
    private final Uploader uploader;
    private final ContinuousBackup continuousBackup;
    private final AttemptRegistry attempts;
    private final AttemptFinisher finisher;
    private final ManifestAuditor auditor;
    private final AuditPasses auditPasses;

    /** {@code attachProblem} tells why the plugin is not loaded, if that is known. */
    public NodeBackupService(
            ObjectStore store,
            ObjectStore logStore,
            PluginClient plugin,
            Path stateDirectory,
            UnaryOperator<ObjectStore> encryption,
            OptionalLong minFreeBytes,
            boolean adaptiveRate,
            CpuPriority priority,
            Supplier<Optional<String>> attachProblem,
            UnaryOperator<NodeState.Builder> agentFields) {
        this.agentFields = agentFields;
        this.attachProblem = attachProblem;
        this.plugin = plugin;
        this.priority = priority;
        governor = new RateGovernor(
                adaptiveRate
                        ? () -> plugin.call(PluginMethods.SAMPLE_CLIENT_LATENCY, Empty.getDefaultInstance())
                        : ClientLatencySample::getDefaultInstance,
                System::nanoTime);
        SnapshotClient snapshots = new SnapshotClient(plugin, minFreeBytes);
        MeteredObjectStore meteredStore = new MeteredObjectStore(store);
        MeteredObjectStore meteredLogStore = new MeteredObjectStore(logStore);
        uploader = new Uploader(meteredStore, stateDirectory.resolve("cache"), executor);
        ObjectAudit audit = uploader.getAudit();
        LogShipper log = new LogShipper(
                audit.observeWrites(meteredLogStore),
                plugin,
                governor,
                stateDirectory.resolve("log"),
                encryption,
                minFreeBytes,
                executor);
        continuousBackup = new ContinuousBackup(
                log, snapshots, uploader, governor, executor, stateDirectory.resolve("bases"), Ticker.systemTicker());
        attempts = new AttemptRegistry(
                new AttemptContext(
                        snapshots,
                        uploader,
                        continuousBackup::planSnapshot,
                        governor,
                        executor,
                        () -> meteredStore.getRequestCount() + meteredLogStore.getRequestCount()),
                Ticker.systemTicker());
        auditor = new ManifestAuditor(meteredStore, audit, executor);
        finisher = new AttemptFinisher(audit.observeWrites(meteredStore), snapshots, uploader, auditor);
        auditPasses = audit.createPasses(AUDIT_INTERVAL, Ticker.systemTicker());
        backgroundTasks.startTask("object-audit", MAX_REFRESH_RETRY_DELAY, auditPasses::advancePass);
        scheduleTask("write-verification", audit::verifyRecentWrites, VERIFICATION_INTERVAL);
        scheduleTask("attempt-supervision", attempts::superviseAttempts, SUPERVISION_INTERVAL);
        scheduleTask("rate-control", governor::sampleIfDue, RateGovernor.UPLOAD_SAMPLE_INTERVAL);
        scheduleTask(
                "cpu-priority",
                () -> priority.updatePriority(hasBackupAttempt() || log.isBehind()),
                CpuPriority.UPDATE_INTERVAL);
        log.startTasks(backgroundTasks);
        for (RefreshKind kind : RefreshKind.values()) {
            backgroundTasks.startTask(
                    kind.getTaskName(), MAX_REFRESH_RETRY_DELAY, continuousBackup.createRefreshTask(kind));
        }
    }

    /** Returns what paces this node's transfers, which restores share. */
    public RateGovernor getGovernor() {
        return governor;
    }

    /** Returns the tasks whose failures this agent reports. They end when this service is closed. */
    public BackgroundTasks getBackgroundTasks() {
        return backgroundTasks;
    }

    /** Runs the upload's code in the background. It only reads from {@code store}, and deletes {@code directory}. */
    public void startWarmUp(ObjectStore store, Path directory) {
        startWarmUpTask(() -> {
            UploadWarmUp.runWarmUp(uploader, directory, executor);
            return true;
        });
        startWarmUpTask(() -> List.of(
                store.find(UNUSED_PREFIX + "object"), store.list(UNUSED_PREFIX).count()));
    }

    private void startWarmUpTask(Callable<Object> task) {
        executor.execute(() -> {
            try {
                task.call();
            } catch (Exception e) {
                LOG.warn("The warm-up failed: {}", e.toString());
            }
        });
    }

    @Override
    public void getNodeState(NodeStateRequest request, StreamObserver<NodeState> observer) {
        CallErrors.answerCall(
                observer,
                () -> addAgentState(callPlugin(PluginMethods.GET_NODE_STATE, request))
                        .build());
    }

    private NodeState.Builder addAgentState(NodeState pluginState) {
        return agentFields
                .apply(pluginState.toBuilder())
                .setAgentVersion(Strings.nullToEmpty(getClass().getPackage().getImplementationVersion()))
                .setAgentProtocolVersion(RestoreProtocol.VERSION)
                .setAgentBackupProtocolVersion(BackupProtocol.VERSION)
                .setAuditOverdueMillis(auditPasses.getOverdueTime().toMillis())
                .addAllAgentTasks(backgroundTasks.listStates());
    }

    @Override
    public void finishTransactions(
            FinishTransactionsRequest request, StreamObserver<FinishTransactionsResponse> observer) {
        forwardCall(PluginMethods.FINISH_TRANSACTIONS, request, observer);
    }

    @Override
    public void captureSchema(CaptureSchemaRequest request, StreamObserver<CaptureSchemaResponse> observer) {
        forwardCall(PluginMethods.CAPTURE_SCHEMA, request, observer);
    }

    @Override
    public void readRoles(ReadRolesRequest request, StreamObserver<ReadRolesResponse> observer) {
        forwardCall(PluginMethods.READ_ROLES, request, observer);
    }

    @Override
    public void startAttempt(StartAttemptRequest request, StreamObserver<StartAttemptResponse> observer) {
        CallErrors.answerCall(observer, () -> {
            BackupProtocol.findMismatch("manager", request.getProtocolVersion(), "agent")
                    .ifPresent(mismatch -> {
                        throw new AgentException(AgentException.Kind.REFUSED, mismatch);
                    });
            if (!BackupId.parse(request.getBackupId()).isPoint()) {
                priority.raisePriority(CpuPriority.UPDATE_INTERVAL);
            }
            if (request.hasLogConfiguration()) {
                continuousBackup.applyConfiguration(request.getLogConfiguration());
            }
            continuousBackup.discardBases(Lists.transform(request.getInvalidBaseTableIdsList(), TableId::fromBytes));
            uploader.getAudit().setPageBudget(request.getAuditPageBudget());
            NodeSnapshot snapshot = attempts.startAttempt(request).awaitSnapshot();
            PinnedSnapshot pinned = snapshot.pinned();
            NodeState.Builder stateBefore = addAgentState(snapshot.stateBefore());
            if (stateBefore.getTruncationDigest().equals(request.getKnownTruncationDigest())) {
                stateBefore.clearTruncations();
            }
            return StartAttemptResponse.newBuilder()
                    .setStateBefore(stateBefore)
                    .addAllUnsavedTableIds(pinned.getCutResult().getUnsavedTableIdsList())
                    .setStartEpoch(pinned.getStartEpoch())
                    .setSnapshotEpoch(pinned.getEpoch())
                    .setNodeReady(pinned.getReady())
                    .addAllPurges(pinned.getPurgesList())
                    .build();
        });
    }

    @Override
    public void awaitProgress(AwaitProgressRequest request, StreamObserver<UploadProgress> observer) {
        CallErrors.answerCall(observer, () -> {
            Attempt attempt =
                    attempts.getAttempt(BackupId.parse(request.getBackupId()), new AttemptId(request.getAttemptId()));
            governor.setCap(request.getMaxBytesPerSecond());
            return attempt.awaitProgress(Duration.ofMillis(request.getMaxWaitMillis()));
        });
    }

    @Override
    public void finishAttempt(FinishAttemptRequest request, StreamObserver<FinishAttemptResponse> observer) {
        CallErrors.answerCall(observer, () -> {
            Attempt attempt =
                    attempts.getAttempt(BackupId.parse(request.getBackupId()), new AttemptId(request.getAttemptId()));
            FinishAttemptResponse response = finisher.finishAttempt(attempt, request);
            attempt.logCost();
            return response.toBuilder()
                    .setUploadAgeMillis(attempt.getUploadAge().toMillis())
                    .build();
        });
    }

    @Override
    public void audit(AuditRequest request, StreamObserver<AuditResponse> observer) {
        CallErrors.answerCall(observer, () -> auditor.auditManifest(request));
    }

    @Override
    public void endBackup(EndBackupRequest request, StreamObserver<EndBackupResponse> observer) {
        CallErrors.answerCall(observer, () -> {
            attempts.endBackup(BackupId.parse(request.getBackupId()));
            return EndBackupResponse.getDefaultInstance();
        });
    }

    @Override
    public void configureLog(ConfigureLogRequest request, StreamObserver<ConfigureLogResponse> observer) {
        CallErrors.answerCall(observer, () -> {
            if (hasBackupAttempt()) {
                continuousBackup.recordRunningBackup();
            }
            return continuousBackup.configureLog(request);
        });
    }

    /** Stops the uploads and releases their pins. */
    @Override
    public void close() {
        backgroundTasks.close();
        attempts.listAttempts()
                .forEach(attempt -> attempt.end(Status.UNAVAILABLE
                        .withDescription("the agent is stopping")
                        .asRuntimeException()));
        MoreExecutors.shutdownAndAwaitTermination(executor, CLOSE_TIMEOUT);
    }

    /** Nobody waits for a recovery point. */
    private boolean hasBackupAttempt() {
        return attempts.listAttempts().stream()
                .anyMatch(attempt -> !attempt.getBackupId().isPoint());
    }

    private <Q extends MessageLite, R extends MessageLite> void forwardCall(
            PluginMethod<Q, R> method, Q request, StreamObserver<R> observer) {
        CallErrors.answerCall(observer, () -> callPlugin(method, request));
    }

    /** The plugin's call ends with the deadline of the manager's. */
    private <Q extends MessageLite, R extends MessageLite> R callPlugin(PluginMethod<Q, R> method, Q request) {
        Deadline deadline = Context.current().getDeadline();
        Duration timeout = deadline == null
                ? DEFAULT_CALL_TIMEOUT
                : Duration.ofMillis(Math.max(1, deadline.timeRemaining(TimeUnit.MILLISECONDS)));
        try {
            return plugin.call(method, request, timeout);
        } catch (PluginException e) {
            throw attachProblem
                    .get()
                    .map(problem -> new PluginException(e.getCode(), problem, e))
                    .orElse(e);
        }
    }

    private void scheduleTask(String name, Runnable task, Duration interval) {
        backgroundTasks.startTask(name, MAX_TASK_RETRY_DELAY, () -> {
            task.run();
            return interval;
        });
    }

    private static ThreadFactory createThreadFactory(String nameFormat) {
        return new ThreadFactoryBuilder()
                .setNameFormat(nameFormat)
                .setDaemon(true)
                .build();
    }
}
