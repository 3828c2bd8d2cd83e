package io.schemafence.agent.backup;

import com.google.common.base.Stopwatch;
import io.schemafence.agent.base.SnapshotPlan;
import io.schemafence.agent.rate.RequiredRate;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.reuse.ReuseScope;
import io.schemafence.agent.source.NodeSnapshot;
import io.schemafence.agent.source.SnapshotClient;
import io.schemafence.agent.upload.UploadCounters;
import io.schemafence.agent.upload.UploadResult;
import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.agent.UploadProgress;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.PluginException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** One snapshot of the node and its upload. It runs to its end without further calls from a manager. Thread-safe. */
final class Attempt {
    private static final Logger LOG = LoggerFactory.getLogger(Attempt.class);

    private final AttemptContext context;
    private final StartAttemptRequest request;
    private final AttemptId id;
    private final BackupId backupId;
    private final ReuseScope scope;
    private final long initialReadBytes;
    private final long initialRequestCount;
    private final Stopwatch age = Stopwatch.createStarted();
    private final UploadCounters counters = new UploadCounters();
    private final CompletableFuture<NodeSnapshot> pinned = new CompletableFuture<>();
    private final CompletableFuture<UploadResult> uploaded = new CompletableFuture<>();
    private final FutureTask<Boolean> task = new FutureTask<>(this::runToEnd, true);

    private volatile Duration uploadEndAge = Duration.ZERO;

    Attempt(AttemptContext context, StartAttemptRequest request) {

        this.context = context;
        this.request = request;
        this.initialReadBytes = context.governor().getThrottle().getReadBytes();
        this.initialRequestCount = context.storeRequestCount().getAsLong();
        this.id = new AttemptId(request.getAttemptId());
        this.backupId = BackupId.parse(request.getBackupId());
        WriterId uploadWriterId = backupId.isPoint() || request.getStartUnconfirmed()
                ? new SessionId(request.getLogConfiguration().getSessionId())
                : backupId;
        this.scope = new ReuseScope(
                HostId.fromBytes(request.getHostId()),
                backupId.isPoint() ? uploadWriterId : backupId,
                request.getBaseManifestsList(),
                Stream.<WriterId>concat(
                                request.getResumableBackupIdsList().stream().map(BackupId::parse),
                                request.getSessionIdsList().stream().map(SessionId::new))
                        .toList(),
                Set.copyOf(request.getDamagedKeysList()),
                Duration.ofMillis(request.getRetentionMillis()),
                request.getAllowPackCopies(),
                backupId.isPoint(),
                uploadWriterId);
    }

    void start() {
        context.executor().execute(task);
    }

    AttemptId getId() {
        return id;
    }

    BackupId getBackupId() {
        return backupId;
    }

    /** Returns empty unless the attempt is that of a recovery point. */
    Optional<SessionId> findPointSeries() {
        return backupId.isPoint() ? Optional.of(new SessionId(request.getPointSeriesId())) : Optional.empty();
    }

    int getMaxEmbeddedManifestBytes() {
        return request.getMaxEmbeddedManifestBytes();
    }

    ReuseScope getScope() {
        return scope;
    }

    boolean isPinning() {
        return !pinned.isDone();
    }

    boolean isRunning() {
        return !uploaded.isDone();
    }

    /** Returns the time until the backup's deadline, which is negative after it. */
    Duration getRemainingTime() {
        return Duration.ofMillis(request.getTimeoutMillis()).minus(age.elapsed());
    }

    NodeSnapshot awaitSnapshot() {
        return pinned.join();
    }

    UploadResult awaitUpload() {
        return uploaded.join();
    }

    /** Returns the time since the upload ended, which it must have. */
    Duration getUploadAge() {
        return age.elapsed().minus(uploadEndAge);
    }

    UploadProgress awaitProgress(Duration maxWait) throws InterruptedException {
        UploadProgress.Builder progress = UploadProgress.newBuilder();
        try {
            uploaded.get(maxWait.toMillis(), TimeUnit.MILLISECONDS);
            progress.setState(UploadProgress.State.UPLOADED);
        } catch (TimeoutException e) {
            progress.setState(UploadProgress.State.UPLOADING);
        } catch (ExecutionException e) {

            progress.setState(UploadProgress.State.FAILED)
                    .setError(CallErrors.describeFailure(e))
                    .setPermanent(CallErrors.classifyFailure(e).isPermanent());
        }
        double rate = context.governor().getThrottle().getRate();
        return progress.setTotalBytes(counters.totalBytes().get())
                .setUploadedBytes(counters.uploadedBytes().get())
                .setSentBytes(counters.sentBytes().get())
                .setPendingBytes(Math.max(0, counters.pendingBytes().get()))
                .setBytesPerSecond(Double.isInfinite(rate) ? 0 : (long) rate)
                .build();
    }

    /** The bytes read and the requests include those of any concurrent attempt. */
    void logCost() {
        LOG.atLevel(backupId.isPoint() ? Level.DEBUG : Level.INFO)
                .log(
                        "Backup {}: found {} new bytes, read {}, uploaded {} and repacked {}, with {} store requests",
                        backupId,
                        counters.newBytes(),
                        context.governor().getThrottle().getReadBytes() - initialReadBytes,
                        counters.uploadedBytes(),
                        counters.repackedBytes(),
                        context.storeRequestCount().getAsLong() - initialRequestCount);
    }

    /** Renews the snapshot's lease. Fails a running upload whose snapshot has ended. */
    void superviseSnapshot() {
        if (pinned.isDone() && !uploaded.isCompletedExceptionally()) {
            try {
                context.snapshots().renewSnapshot(id);
            } catch (PluginException e) {
                // Files outlive a killed node, and each read is checked against the file's version, so that upload goes
                // on.
                if (isRunning() && !SnapshotClient.isUnreachable(e)) {
                    end(e);
                }
            }
        }
    }

    /** Stops the upload with {@code reason} if it is running, and ends the snapshot in the background. */
    void end(Throwable reason) {
        pinned.completeExceptionally(reason);
        if (uploaded.completeExceptionally(reason)) {

            LOG.warn(
                    "Backup {}: attempt {} failed: {}",
                    backupId,
                    id,
                    CallErrors.describeFailure(reason),
                    CallErrors.classifyFailure(reason) == AgentException.Kind.INTERNAL ? reason : null);
            task.cancel(true);
        }
        context.executor().execute(() -> context.snapshots().endSnapshot(id));
    }

    /** Starts to write the pack copies that the upload planned, if it has succeeded. */
    void startRepacking() {
        if (uploaded.isDone() && !uploaded.isCompletedExceptionally()) {
            var unused = context.uploader()
                    .startRepacking(uploaded.join(), context.governor().getThrottle());
        }
    }

    private void runToEnd() {
        try (SnapshotPlan plan = context.planner().apply(scope)) {
            // With the sample before the upload, this tells whether clients are active right now.
            context.governor().sampleLatency();
            CreateSnapshotRequest.Builder snapshotRequest = CreateSnapshotRequest.newBuilder()
                    .setAttemptId(id.value())
                    .addAllIncludes(request.getIncludesList())
                    .addAllExcludes(request.getExcludesList())
                    .addAllSavedViewIds(request.getSavedViewIdsList())
                    .addAllAlternatives(request.getAlternativesList())
                    .setExcludesOtherCase(request.getExcludesOtherCase());
            NodeSnapshot snapshot = plan.createSnapshot(context.snapshots(), snapshotRequest, request.getMaxPinBytes());
            pinned.complete(snapshot);
            long pinnedMillis = age.elapsed().toMillis();
            plan.prepareUpload(snapshot.pinned());
            long indexedMillis = age.elapsed().toMillis();
            Throttle throttle = context.governor().getThrottle();
            Duration initialWaitTime = throttle.getWaitTime();
            UploadResult result = uploadSnapshot(snapshot.pinned(), plan);

            uploadEndAge = age.elapsed();
            uploaded.complete(result);
            LOG.atLevel(backupId.isPoint() ? Level.DEBUG : Level.INFO)
                    .log(
                            "Backup {}: pinned {} entries after {} ms, loaded the index after {} ms, uploaded {} and repacked {} bytes after {} ms"
                                    + " (workers waited {} ms for the rate limit, the slowest pack took {} ms)",
                            backupId,
                            snapshot.pinned().getHandlesCount(),
                            pinnedMillis,
                            indexedMillis,
                            counters.uploadedBytes(),
                            counters.repackedBytes(),
                            age.elapsed().toMillis(),
                            throttle.getWaitTime().minus(initialWaitTime).toMillis(),
                            counters.slowestPutMillis());
        } catch (Throwable e) {
            end(e);
        }
    }

    private UploadResult uploadSnapshot(PinnedSnapshot snapshot, SnapshotPlan plan)
            throws IOException, ExecutionException, InterruptedException {
        Optional<Duration> interval = Optional.of(request.getBackupIntervalMillis())
                .filter(millis -> millis > 0)
                .map(Duration::ofMillis);
        DoubleSupplier requiredRate = () -> Math.max(
                RequiredRate.computeForDeadline(counters.pendingBytes().get(), getRemainingTime()),
                interval.map(elapsed -> RequiredRate.computeForProduction(
                                counters.newBytes().get(), elapsed))
                        .orElse(0.0));
        context.governor().addUpload(requiredRate);
        context.governor().sampleLatency();
        try {
            return plan.uploadSnapshot(
                    snapshot,
                    context.snapshots().openSnapshot(id, snapshot),
                    context.governor().getThrottle(),
                    counters);
        } finally {
            context.governor().removeUpload(requiredRate);
        }
    }
}
