package io.schemafence.manager.backup;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.schemafence.manager.cluster.ClusterUnavailableException;
import io.schemafence.manager.cluster.ClusterView;
import io.schemafence.manager.coverage.CoverageCheck;
import io.schemafence.manager.coverage.LossCheck;
import io.schemafence.manager.coverage.PendingFills;
import io.schemafence.manager.coverage.SavedReplica;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.operation.Operation;
import io.schemafence.manager.operation.OperationRunner;
import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.RingNode;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.OperationId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.PlacementHistory;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.backup.BackupView;
import io.schemafence.repository.backup.BackupViews;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.coverage.UncountedReplica;
import java.time.Clock;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Plans, starts, shows and cancels backups, and resumes those that the {@link OperationRunner} takes over. Thread-safe. */
public final class BackupService {
    private final Map<BackupId, BackupProgress> progressById = new ConcurrentHashMap<>();
    /** Holds the times of the steps that follow the root manifest, which are not stored. */
    private final Cache<BackupId, BackupProgress> endedProgress =
            CacheBuilder.newBuilder().maximumSize(64).build();

    private final BackupDependencies dependencies;
    private final OperationRunner runner;
    private final BackupLifecycle lifecycle;

    public BackupService(BackupDependencies dependencies, OperationRunner runner, Clock clock) {
        this.dependencies = dependencies;
        this.runner = runner;
        lifecycle = new BackupLifecycle(dependencies, runner.getManagerId(), clock);
        runner.addResumer(this::prepareTakeover);
    }

    /** Returns once the backup is in the catalog. Idempotent by the request's ID: see {@link BackupStart#appendRecord}. */
    public BackupId startBackup(BackupRequest request) throws InterruptedException {
        BackupId id = request.id();
        BackupStart start = lifecycle.prepareStart(request);
        OperationRunner.Task run = () -> runWithProgress(id, progress -> lifecycle.runBackup(start, progress));
        boolean overlapsRecord = start.findProposedState().isPresent();
        if (overlapsRecord) {
            runner.startWithoutLease(id, run);
        }
        start.appendRecord();
        start.getState()
                .findLease(id)
                .filter(lease -> lease.managerId().equals(runner.getManagerId()))
                .ifPresent(lease -> {
                    if (overlapsRecord) {
                        runner.assignLease(id, lease);
                    } else {
                        runner.startOperation(id, lease, unused -> run.run());
                    }
                });
        return id;
    }

    /** Returns the backup once it has ended, or with its progress after {@code timeout}, which may be zero. */
    public BackupView awaitBackup(BackupId id, Duration timeout) throws InterruptedException {
        return showBackup(runner.awaitEnd(id, timeout), id);
    }

    /** Returns a backup or recovery point with the details of its root manifest. */
    public BackupView showSource(BackupEntry source) {
        return showSource(dependencies.catalog().getCachedState(), source);
    }

    public List<BackupView> listBackups() {
        return BackupViews.listBackups(dependencies.catalog().read());
    }

    /** See {@link BackupLifecycle#cancelBackup}. */
    public BackupView cancelBackup(BackupId id, String actor) throws InterruptedException {
        CatalogState state = lifecycle.cancelBackup(id, actor);
        runner.interruptOperation(id);
        return showBackup(state, id);
    }

    /**
     * Returns what a backup would save now, and changes nothing.
     *
     * @throws IllegalArgumentException if an include glob matches no table
     */
    public BackupPlan planBackup(TableSelection selection) throws InterruptedException {
        ClusterView view = dependencies.cluster().discoverNodes();
        dependencies.catalog().checkOwner(dependencies.catalog().read());
        CapturedMetadata metadata = captureMetadata(view);
        metadata.checkSelection(selection);
        List<TableDefinition> tables = metadata.streamTables(selection).toList();
        PlacementHistory history = metadata.response().getPlacementHistory();
        List<NodeState> readyNodes =
                view.getStates().stream().filter(NodeState::getReady).toList();
        PendingFills pendingFills = new PendingFills(readyNodes.stream());
        Function<NodeState, List<DataGap>> findGaps = state -> Stream.concat(
                        SavedReplica.findGaps(state, history).stream(),
                        pendingFills.findGaps(HostId.fromBytes(state.getHostId())).stream())
                .toList();
        CoverageLevel coverage = CoverageCheck.getLowestLevel(new CoverageCheck(history)
                .computeCoverage(
                        tables.stream()
                                .map(TableDefinition::getKeyspace)
                                .distinct()
                                .toList(),
                        readyNodes.stream()
                                .collect(Collectors.toMap(
                                        state -> HostId.fromBytes(state.getHostId()),
                                        state -> new SavedReplica(
                                                new Epoch(state.getEpoch()), findGaps.apply(state))))));
        Predicate<ClusterView.Node> isReady =
                node -> node.state() != null && node.state().getReady();
        return new BackupPlan(
                tables.stream()
                        .map(table -> table.getKeyspace() + "." + table.getName())
                        .toList(),
                view.nodes().stream()
                        .filter(isReady)
                        .map(node -> node.member().getAddress())
                        .toList(),
                view.nodes().stream()
                        .filter(isReady.negate())
                        .map(node -> node.member().getAddress())
                        .toList(),
                BackupViews.toCoverage(coverage),
                readyNodes.stream()
                        .flatMap(state -> findGaps.apply(state).stream()
                                .filter(gap -> UncountedReplica.isRelevant(gap, coverage))
                                .map(gap -> UncountedReplica.describeGap(
                                        HostId.fromBytes(state.getHostId()), state.getAddress(), gap)))
                        .toList());
    }

    /** Returns whether a backup of the nodes of {@code view} would find a loss of data. */
    private boolean hasNewLoss(ClusterView view, CatalogState state) throws InterruptedException {
        CapturedMetadata metadata = captureMetadata(view);
        PlacementHistory placements = metadata.response().getPlacementHistory();
        RootManifest.Builder root = RootManifest.newBuilder()
                .setBackupId(BackupId.generate().value())
                .addAllOwnership(
                        new CoverageCheck(placements).computeOwnership(metadata.listKeyspaces(TableSelection.ALL)));
        view.getStates()
                .forEach(node -> root.addNodes(LossCheck.describeLosses(node)
                        .setNode(RingNode.newBuilder().setHostId(node.getHostId()))
                        .addAllDataGaps(SavedReplica.findGaps(node, placements))));
        return !dependencies
                .createLossRecorder()
                .checkSource(state, root.build(), Long.MAX_VALUE)
                .lost()
                .isEmpty();
    }

    /** Returns whether every node answers, has checked its data, and reports no loss that {@code state} lacks. */
    public boolean isClusterIntact(CatalogState state) {
        try {
            ClusterView view = dependencies.cluster().discoverNodes();
            boolean isChecked = view.nodes().stream()
                    .filter(node -> ClusterView.mayHoldData(node.member()))
                    .allMatch(node -> node.state() != null
                            && node.state().getReady()
                            && node.state().getDataGaps().getEpoch() > 0
                            && node.state().getDataGaps().getGapsList().stream()
                                    .noneMatch(gap -> gap.getCause() == DataGap.Cause.UNCHECKED));
            return isChecked && !hasNewLoss(view, state);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        } catch (ClusterUnavailableException e) {
            return false;
        }
    }

    private CapturedMetadata captureMetadata(ClusterView view) throws InterruptedException {
        EventLoop loop = new EventLoop(dependencies.taskQueues().get());
        List<String> endpoints = view.nodes().stream()
                .sorted(Comparator.comparing(node -> node.state() == null))
                .map(ClusterView.Node::endpoint)
                .toList();
        CompletableFuture<CapturedMetadata> capture = dependencies
                .capturer()
                .captureMetadata(loop, endpoints, new Epoch(0), new Epoch(0), new Epoch(Long.MAX_VALUE));
        loop.runUntil(capture::isDone);
        try {
            return capture.get();
        } catch (ExecutionException e) {
            throw new ClusterUnavailableException(e);
        }
    }

    private BackupView showBackup(CatalogState state, BackupId id) {
        return showSource(state, state.getBackup(id));
    }

    private BackupView showSource(CatalogState state, BackupEntry source) {
        BackupId id = source.id();
        BackupView view = BackupViews.showBackup(dependencies.rootManifests()::readManifest, state, source);
        BackupProgress progress = progressById.get(id);
        if (progress != null && view.status() == BackupStatus.RUNNING) {
            return progress.addToView(view);
        } else if (progress != null) {
            progress.awaitCommit();
        }
        return Optional.ofNullable(endedProgress.getIfPresent(id))
                .map(ended -> ended.addStepTimes(view))
                .orElse(view);
    }

    private Optional<Operation> prepareTakeover(OperationId id, CatalogState state) {
        try {
            return id instanceof BackupId backupId
                    ? lifecycle.findMembersForTakeover(state).map(members -> createOperation(backupId, members))
                    : Optional.empty();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return Optional.empty();
        }
    }

    private Operation createOperation(BackupId id, List<ClusterMember> members) {
        return lease -> runWithProgress(id, progress -> lifecycle.resumeBackup(id, members, progress));
    }

    private void runWithProgress(BackupId id, BackupRun run) throws InterruptedException {
        BackupProgress progress = new BackupProgress();
        progressById.put(id, progress);
        try {
            run.runBackup(progress);
        } finally {
            // A second request with the same ID runs nothing.
            if (progress.isDone()) {
                endedProgress.put(id, progress);
            }
            progressById.remove(id);
            progress.endRun();
        }
    }

    @FunctionalInterface
    private interface BackupRun {
        void runBackup(BackupProgress progress) throws InterruptedException;
    }
}
