package io.schemafence.agent.base;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.schemafence.agent.log.StoredLog;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.reuse.ReuseIndex;
import io.schemafence.agent.reuse.ReuseScope;
import io.schemafence.agent.reuse.UsableObjects;
import io.schemafence.agent.source.NodeSnapshot;
import io.schemafence.agent.source.SnapshotClient;
import io.schemafence.agent.source.SnapshotSource;
import io.schemafence.agent.upload.BaseEntries;
import io.schemafence.agent.upload.UploadCounters;
import io.schemafence.agent.upload.UploadResult;
import io.schemafence.agent.upload.UploadedLog;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.LogCut;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.CutRequest;
import io.schemafence.protocol.log.CutResult;
import io.schemafence.protocol.log.LogPosition;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * A snapshot that uses a base and the log for each table that has them, and yields a base for each other one.
 *
 * <p>The cut waits for no listing. If the audit finds that an object is lost which a reused base needs, or if the log ends, the
 * base is discarded and the attempt fails, so that the manager's next attempt takes the table's snapshot. The agent cannot
 * repeat the snapshot by itself, because the manager may already have read its barrier (journal/bases.md).
 */
final class CutPlan implements SnapshotPlan {
    private static final Logger LOG = LoggerFactory.getLogger(CutPlan.class);

    /** Keeps the refreshes of a large cluster behind the rest of its backup, and apart. */
    private static final Duration MIN_REFRESH_DELAY = Duration.ofSeconds(1);

    private final BaseContext context;
    private final BaseRefresher refresher;
    private final ReuseScope scope;
    private final UsableObjects pinnedObjects;
    private final StoredBases.Lease lease;
    private final SavedState offered;
    private final Future<ReuseIndex> reuseIndex;
    private Supplier<SavedState> finalState;
    private SavedState reused = SavedState.EMPTY;
    private Future<List<StoredLog.StoredRun>> runs = CompletableFuture.completedFuture(List.of());

    /** {@code isLogPinned} tells whether the backup has pinned the session under which new runs are written. */
    CutPlan(BaseContext context, BaseRefresher refresher, ReuseScope scope, boolean isLogPinned) {
        this.context = context;
        this.refresher = refresher;
        this.scope = scope;
        pinnedObjects = context.uploader().readPinnedObjects(scope);

        lease = context.bases().leaseBases();
        SavedState state = lease.getState();
        finalState = lease::getState;
        offered = isLogPinned ? lease.selectUsableBases(pinnedObjects) : state.discardAllBases();
        reuseIndex = context.executor().submit(() -> context.uploader().loadReuseIndex(scope, lease.listObjects()));
        refresher.suspendRefreshes();
    }

    @Override
    public NodeSnapshot createSnapshot(
            SnapshotClient snapshots, CreateSnapshotRequest.Builder request, long maxPinBytes) throws IOException {
        if (lease.findRuns().isPresent()) {
            CutRequest limits = scope.isPoint()
                    ? createPointLimits()
                    : CutRequest.newBuilder().setMaxPinBytes(maxPinBytes).build();
            return context.registry()
                    .callWithBases(
                            offered,
                            cut -> snapshots.createSnapshot(scope.hostId(), request.setCut(cut.mergeFrom(limits))));
        } else if (scope.isPoint()) {
            throw new AgentException(AgentException.Kind.REFUSED, "the node stores no log");
        }
        return snapshots.createSnapshot(scope.hostId(), request);
    }

    /** The survey also finds the tables whose bases have become invalid since the last refresh. */
    private CutRequest createPointLimits() {
        Set<TableId> fallbackIds = new HashSet<>(offered.listTablesWithoutBase());
        TableSurvey.read(lease, context, true).ifPresent(survey -> fallbackIds.addAll(survey.listFallbackTables()));
        return CutRequest.newBuilder()
                .setPoint(true)
                .setMaxPinBytes(RefreshPolicy.computePointBytes(
                        refresher.getConfiguration().getMaxBytesPerSecond()))
                .addAllStoredNameHashes(offered.selectTables(fallbackIds)
                        .discardUnusableEntries(pinnedObjects)
                        .listNameHashes())
                .build();
    }

    @Override
    public void prepareUpload(PinnedSnapshot snapshot) throws ExecutionException, InterruptedException {
        CutResult result = snapshot.getCutResult();
        reused = offered.selectReusedTables(result);
        if (reused.countBases() > 0) {
            runs = context.executor()
                    .submit(() -> lease.findRuns().orElseThrow().awaitRuns(result.getCut()));
        }
        LOG.atLevel(scope.isPoint() ? Level.DEBUG : Level.INFO)
                .log(
                        "Backup {}: uses bases and the log for {} of {} tables; the others fall back for {}",
                        scope.writerId(),
                        reused.countBases(),
                        reused.countBases() + snapshot.getTableIdsCount() - result.getReusedTableIdsCount(),
                        Lists.transform(
                                result.getFallbacksList(),
                                summary -> summary.getCause() + "=" + summary.getTableCount()));

        ReuseIndex index = reuseIndex.get();
        Set<TableId> lostIds = lease.findRuns()
                .map(leased -> reused.listChangedTables(
                        reused.discardUnusableBases(index, RunRanges.findUsableStart(leased, index))))
                .orElse(Set.of());
        if (!lostIds.isEmpty()) {
            throw discardBases(lostIds, "an object that they need is missing, too short or archived");
        }
    }

    @Override
    public UploadResult uploadSnapshot(
            PinnedSnapshot snapshot, SnapshotSource source, Throttle throttle, UploadCounters counters)
            throws IOException, ExecutionException, InterruptedException {
        BaseEntries entries = reused.createBaseEntries(snapshot.getCutResult());
        UploadResult upload = context.uploadSnapshot(scope, reuseIndex.get(), source, entries, throttle, counters);
        if (snapshot.hasCutResult()) {
            finalState = () -> lease.getState().addUpload(snapshot, upload);
            // Only now, because the backup may go on without this node and end the upload.
            refresher.cancelRedundantRefreshes(
                    selectFallbackTables(snapshot.getTableIdsList()),
                    parseTableIds(Lists.transform(entries.created(), DataEntry::getTableId)));
        }
        // A new base needs no log, so the manifest describes it as a plain snapshot.
        UploadResult result =
                upload.omitBases(selectFallbackTables(Lists.transform(entries.created(), DataEntry::getTableId)));
        return reused.countBases() == 0
                ? result
                : result.withLog(awaitLog(snapshot.getCutResult().getCut()));
    }

    /** Saves the new bases. The manifest does not wait for that. */
    @Override
    public void close() {
        reuseIndex.cancel(false);
        runs.cancel(true);
        try (lease) {
            lease.saveState(finalState.get());
        } finally {
            refresher.resumeRefreshes(
                    context.uploader().getAudit().isInLargeCluster()
                            ? MIN_REFRESH_DELAY.plusMillis(
                                    ThreadLocalRandom.current().nextLong(MIN_REFRESH_DELAY.toMillis()))
                            : Duration.ZERO);
        }
    }

    private UploadedLog awaitLog(LogCut cut) throws ExecutionException, InterruptedException {
        Map<TableId, LogPosition> positions = reused.listReplayPositions();
        List<StoredLog.StoredRun> needed;
        try {
            needed = RunRanges.selectRuns(
                    runs.get(), reused.findEarliestReplayPosition().orElseThrow(), new LogPosition(cut.getPosition()));
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException logEnd) {
                throw discardBases(positions.keySet(), String.valueOf(logEnd.getMessage()));
            }
            throw e;
        }
        if (!RunRanges.areUsable(needed, pinnedObjects)) {
            throw discardBases(positions.keySet(), "the log was stored under a session that the backup has not pinned");
        }
        Set<TableId> incompleteIds = Set.copyOf(Maps.filterEntries(
                        lease.findRuns().orElseThrow().listSkippedUpdates(),
                        update -> reused.findBase(update.getKey())
                                .filter(base -> update.getValue().value() > base.getReplayFrom())
                                .isPresent())
                .keySet());
        if (!incompleteIds.isEmpty()) {
            throw discardBases(incompleteIds, "an update is too large for the log");
        }
        return new UploadedLog(
                cut,
                needed.stream().map(StoredLog.StoredRun::run).toList(),
                needed.stream().flatMap(run -> run.objects().stream()).toList(),
                context.log().getTableUsage(positions));
    }

    private AgentException discardBases(Set<TableId> tableIds, String reason) {
        if (scope.isPoint() || scope.isStartUnconfirmed()) {
            // A session can have opened since the pins were chosen, and the bases then still serve the next attempt.
            return new AgentException(
                    scope.isPoint() ? AgentException.Kind.REFUSED : AgentException.Kind.FAILED, reason);
        }
        lease.saveState(lease.getState().discardBases(tableIds));
        return new AgentException(
                AgentException.Kind.FAILED,
                "the bases of " + tableIds.size()
                        + " tables are discarded, and the next attempt takes their snapshots: " + reason);
    }

    private Set<TableId> selectFallbackTables(List<ByteString> ids) {
        return Set.copyOf(Sets.filter(
                parseTableIds(ids), tableId -> reused.findBase(tableId).isEmpty()));
    }

    private static Set<TableId> parseTableIds(List<ByteString> ids) {
        return ids.stream().map(TableId::fromBytes).collect(Collectors.toSet());
    }
}
