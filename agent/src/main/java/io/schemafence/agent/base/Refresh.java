package io.schemafence.agent.base;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.Collections2;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.schemafence.agent.rate.RequiredRate;
import io.schemafence.agent.reuse.ReuseIndex;
import io.schemafence.agent.reuse.ReuseScope;
import io.schemafence.agent.source.SnapshotClient;
import io.schemafence.agent.upload.BaseEntries;
import io.schemafence.agent.upload.UploadCounters;
import io.schemafence.agent.upload.UploadResult;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One background snapshot of some tables, and its upload under a session. Thread-safe. */
final class Refresh {
    private static final Logger LOG = LoggerFactory.getLogger(Refresh.class);

    private final BaseContext context;
    private final RefreshKind kind;
    private final ReuseScope scope;
    private final Set<TableId> tableIds;
    private final Duration timeout;
    private final PinnedSnapshot previous;
    private final AttemptId id = AttemptId.generate();
    private final Stopwatch age = Stopwatch.createStarted();
    private final UploadCounters counters = new UploadCounters();
    private final FutureTask<Result> task = new FutureTask<>(this::storeTables);
    private volatile boolean pinned;

    record Result(PinnedSnapshot snapshot) {}

    /** Nothing is stored if the snapshot yields no base and has only handles of the stored snapshot {@code previous}. */
    Refresh(
            BaseContext context,
            ConfigureLogRequest configuration,
            RefreshKind kind,
            List<TableId> tableIds,
            Duration timeout,
            PinnedSnapshot previous) {
        this.context = context;
        this.kind = kind;
        this.tableIds = Set.copyOf(tableIds);
        this.previous = previous;
        this.timeout = timeout;
        this.scope = createScope(configuration);
    }

    static ReuseScope createScope(ConfigureLogRequest configuration) {
        return new ReuseScope(
                HostId.fromBytes(configuration.getHostId()),
                new SessionId(configuration.getSessionId()),
                configuration.getBaseManifestsList(),
                configuration.getOpenSessionIdsList().stream()
                        .<WriterId>map(SessionId::new)
                        .toList(),
                Set.copyOf(configuration.getDamagedKeysList()),
                Duration.ZERO,
                false);
    }

    String getSessionId() {
        return scope.writerId().value();
    }

    Set<TableId> getTableIds() {
        return tableIds;
    }

    /** Returns whether the snapshot keeps the tables' valid bases, and has only their added SSTables. */
    boolean extendsBases() {
        return kind == RefreshKind.ADDED_SSTABLES;
    }

    long getUploadedBytes() {
        return counters.uploadedBytes().get() + counters.repackedBytes().get();
    }

    /** Returns when the tables are saved, or with empty when the refresh is cancelled. */
    Optional<Result> runToEnd() throws InterruptedException {
        context.executor().execute(task);
        try {
            while (true) {
                try {
                    return Optional.of(task.get(SnapshotClient.LEASE.toSeconds() / 10, TimeUnit.SECONDS));
                } catch (TimeoutException e) {
                    renewSnapshot();
                }
            }
        } catch (CancellationException e) {
            return Optional.empty();
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw new UncheckedExecutionException(e.getCause());
        } finally {
            cancelUpload();
            context.snapshots().endSnapshot(id);
        }
    }

    /** The packs that are stored serve a later upload. */
    void cancelUpload() {
        task.cancel(true);
    }

    private void renewSnapshot() {
        if (pinned) {
            context.snapshots().renewSnapshot(id);
        }
    }

    private Result storeTables() throws IOException, InterruptedException {
        try (StoredBases.Lease lease = context.bases().leaseBases()) {
            SavedState state = lease.getState();
            SavedState offered = state.selectTables(extendsBases() ? tableIds : Set.of());
            PinnedSnapshot snapshot = context.snapshots()
                    .createSnapshot(
                            scope.hostId(),
                            CreateSnapshotRequest.newBuilder()
                                    .setAttemptId(id.value())
                                    .setCut(offered.createCutRequest().toBuilder()
                                            .addAllRefreshTableIds(Collections2.transform(tableIds, TableId::toBytes))))
                    .pinned();
            pinned = true;
            if (!snapshot.hasCutResult()) {
                return new Result(previous);
            }
            if (!hasNewEntries(snapshot)) {
                return new Result(snapshot);
            }
            Duration pinnedTime = age.elapsed();
            ReuseIndex reuseIndex = context.uploader().loadReuseIndex(scope, lease.listObjects());

            Set<TableId> reusedIds = offered.selectReusedTables(snapshot.getCutResult())
                    .listBases()
                    .keySet();
            // The other tables' entries take part, so that their segments are merged here and not at a cut.
            SavedState retained =
                    state.removeTables(Sets.difference(tableIds, reusedIds).immutableCopy());
            UploadResult upload =
                    uploadSnapshot(snapshot, reuseIndex, retained.createBaseEntries(snapshot.getCutResult()));
            lease.saveState(retained.addUpload(snapshot, upload));
            LOG.info(
                    "Session {}: {} {} bases of {} tables, pinned after {} ms, with {} bytes after {} ms",
                    scope.writerId(),
                    extendsBases() ? "extended" : "stored",
                    snapshot.getCutResult().getBaseEntriesCount(),
                    snapshot.getTableIdsCount(),
                    pinnedTime.toMillis(),
                    getUploadedBytes(),
                    age.elapsed().toMillis());
            return new Result(snapshot);
        }
    }

    private boolean hasNewEntries(PinnedSnapshot snapshot) {
        return snapshot.getCutResult().getBaseEntriesCount() > 0
                || !snapshot.getInstanceId().equals(previous.getInstanceId())
                || !Set.copyOf(previous.getHandlesList()).containsAll(snapshot.getHandlesList());
    }

    private UploadResult uploadSnapshot(PinnedSnapshot snapshot, ReuseIndex reuseIndex, BaseEntries entries)
            throws IOException, InterruptedException {
        DoubleSupplier requiredRate =
                () -> RequiredRate.computeForDeadline(counters.pendingBytes().get(), timeout.minus(age.elapsed()));
        context.governor().addBackgroundUpload(requiredRate);
        try {
            return context.uploadSnapshot(
                    scope,
                    reuseIndex,
                    context.snapshots().openSnapshot(id, snapshot),
                    entries,
                    context.governor().getBackgroundThrottle(),
                    counters);
        } finally {
            context.governor().removeUpload(requiredRate);
        }
    }
}
