package io.schemafence.manager.backup;

import io.schemafence.manager.backup.NodeDriver.Phase;
import io.schemafence.manager.cluster.ClusterView;
import io.schemafence.manager.coverage.SavedReplica;
import io.schemafence.protocol.agent.FinishAttemptRequest;
import io.schemafence.protocol.format.DataGapReport;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.PlacementHistory;
import io.schemafence.repository.backup.BackupView;
import io.schemafence.repository.catalog.ReasonCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** All nodes of one backup, and the rules for how long each step waits for them. Runs on the event loop. */
final class NodeGroup {
    private static final Duration PROVISIONAL_POLL_INTERVAL = Duration.ofMillis(500);
    /** Exceeds the time for which a restarted node waits for its witnesses. */
    private static final int MAX_PROVISIONAL_POLL_COUNT = 40;

    private final SortedMap<HostId, NodeDriver> drivers = new TreeMap<>();
    private final BackupContext context;
    /** The runs of plugins that started before every current snapshot. */
    private final Set<Long> earlierRunIds;

    private int provisionalPollCount;

    NodeGroup(BackupContext context) {
        this.context = context;
        earlierRunIds = new HashSet<>(context.getEarlierRunIds());
    }

    /** Starts a snapshot on each member that is not part of the backup yet. */
    void addMembers(List<ClusterMember> members) {
        Set<HostId> previouslyMissing = context.getPreviouslyMissingNodes();
        for (ClusterMember member : members) {
            HostId hostId = HostId.fromBytes(member.getHostId());
            if (ClusterView.mayHoldData(member) && !drivers.containsKey(hostId)) {
                NodeDriver driver = new NodeDriver(
                        context,
                        member,
                        new NodeLiveness(
                                context.loop, context.waits, !member.getAlive(), previouslyMissing.contains(hostId)));
                drivers.put(hostId, driver);
                driver.startAttempt();
            }
        }
    }

    List<ClusterMember> getMembers() {
        return drivers.values().stream().map(NodeDriver::getMember).toList();
    }

    /**
     * Waits for the snapshots of the nodes that answer.
     *
     * @throws BackupFailedException if no node takes one
     */
    List<NodeSnapshot> awaitSnapshots() throws InterruptedException {
        context.loop.runUntil(() -> hasSettled(Phase.UPLOADING));
        // A repair can copy a row to a node after its snapshot, from one that then loses the row before its own.
        while (earlierRunIds.addAll(findRunsWithLostData())) {
            repeatSnapshots();
            context.loop.runUntil(() -> hasSettled(Phase.UPLOADING));
        }
        List<NodeSnapshot> snapshots = getSnapshots();
        if (snapshots.isEmpty()) {
            throw createNoNodeFailure();
        }
        return snapshots;
    }

    private List<Long> findRunsWithLostData() {
        return getSnapshots().stream()
                .map(snapshot -> snapshot.stateBefore().getDataGaps())
                .filter(DataGapReport::getHasLostData)
                .map(DataGapReport::getRunId)
                .toList();
    }

    List<NodeSnapshot> listSnapshotsOutside(List<NodeSnapshot> snapshots) {
        Set<NodeDriver> included = streamDrivers(snapshots).collect(Collectors.toSet());
        return drivers.values().stream()
                .filter(driver -> !included.contains(driver))
                .flatMap(driver -> driver.getSnapshot().stream())
                .toList();
    }

    /** Returns whether the node of {@code snapshot} is catching up, and is no longer awaited unless coverage needs it. */
    boolean isSkipped(NodeSnapshot snapshot) {
        return snapshot.stateBefore().getCatchingUp() && skipsCatchingUpNodes();
    }

    /** Returns the snapshots of the nodes' current attempts. */
    private List<NodeSnapshot> getSnapshots() {
        return drivers.values().stream()
                .flatMap(driver -> driver.getSnapshot().stream())
                .toList();
    }

    void repeatSnapshots() {
        drivers.values().stream()
                .filter(driver -> hasReached(driver, Phase.SNAPSHOTTING))
                .forEach(NodeDriver::startAttempt);
    }

    /**
     * Waits for the nodes that had not finished checking their data gaps before their snapshots, and has those that
     * finish take new ones, which may count. Returns false if there is no such node.
     */
    boolean repeatProvisionalSnapshots(PlacementHistory history) throws InterruptedException {
        List<NodeSnapshot> provisional = getSnapshots().stream()
                .filter(snapshot -> SavedReplica.isProvisional(snapshot.stateBefore(), history))
                .toList();
        Predicate<NodeDriver> hasFinished = driver -> driver.getStateAfter()
                .filter(state -> !SavedReplica.isProvisional(state, history))
                .isPresent();
        if (provisional.isEmpty() || provisionalPollCount >= MAX_PROVISIONAL_POLL_COUNT) {
            return false;
        }
        while (provisionalPollCount++ < MAX_PROVISIONAL_POLL_COUNT
                && !streamDrivers(provisional).allMatch(hasFinished)) {
            streamDrivers(provisional)
                    .filter(driver -> driver.getStateAfter().isPresent() && !hasFinished.test(driver))
                    .forEach(NodeDriver::requestStateAfter);
            Duration startTime = context.loop.getTime();
            context.loop.runUntil(() -> context.loop.hasElapsed(PROVISIONAL_POLL_INTERVAL, startTime));
        }
        List<NodeDriver> finished =
                streamDrivers(provisional).filter(hasFinished).toList();
        finished.forEach(NodeDriver::startAttempt);
        return !finished.isEmpty();
    }

    /** Asks the nodes of {@code snapshots} for their truncation records. */
    void requestTruncations(List<NodeSnapshot> snapshots) {
        streamDrivers(snapshots).forEach(NodeDriver::requestStateAfter);
    }

    /** Waits for {@link #requestTruncations}. A node that does not answer loses its snapshot, which cannot be checked. So does one that has restarted since it reported its data gaps. */
    List<TruncationCheck.NodeStates> awaitTruncations(List<NodeSnapshot> snapshots) throws InterruptedException {
        context.loop.runUntil(() -> streamDrivers(snapshots).noneMatch(NodeDriver::isStateAfterAwaited));
        streamDrivers(snapshots)
                .filter(driver -> driver.getStateAfter()
                        .filter(state -> state.getDataGaps().getRunId()
                                == driver.getSnapshot()
                                        .orElseThrow()
                                        .stateBefore()
                                        .getDataGaps()
                                        .getRunId())
                        .isEmpty())
                .forEach(NodeDriver::abandonAttempt);
        return streamDrivers(snapshots)
                .map(driver -> new TruncationCheck.NodeStates(
                        driver.getSnapshot().orElseThrow().firstState(),
                        driver.getSnapshot().orElseThrow().stateBefore(),
                        driver.getStateAfter().orElseThrow()))
                .toList();
    }

    /** Returns the tables that fail the {@link PurgeCheck}. The next snapshots do not use their purged bases. */
    Set<TableId> invalidatePurgedBases(List<NodeSnapshot> snapshots) throws InterruptedException {
        List<NodeDriver> current = streamDrivers(snapshots).toList();
        Set<TableId> tableIds = PurgeCheck.findAffectedTables(
                context,
                current.stream().flatMap(driver -> driver.listPurges().stream()).toList(),
                current.stream()
                        .map(driver -> driver.getSnapshot().orElseThrow().endpoint())
                        .toList());
        current.forEach(driver -> driver.invalidatePurgedBases(tableIds));
        return tableIds;
    }

    boolean haveUploadsSettled() {
        return hasSettled(Phase.UPLOADED);
    }

    /**
     * Has each node of {@code snapshots} write its manifest as soon as its upload is done, and waits for the nodes that
     * answer.
     */
    List<StoredNode> awaitManifests(List<NodeSnapshot> snapshots, FinishAttemptRequest arguments)
            throws InterruptedException {
        streamDrivers(snapshots).forEach(driver -> driver.finishAttempt(arguments));
        context.loop.runUntil(() -> haveUploadsSettled()
                && drivers.values().stream()
                        .noneMatch(driver -> driver.getPhase() == Phase.FINISHING
                                && driver.getLiveness().isAwaited()));
        List<StoredNode> stored = streamDrivers(snapshots)
                .flatMap(driver -> driver.getStored().stream())
                .toList();
        stored.forEach(node -> node.checkNeededObjects(context));
        return stored;
    }

    /** Waits, past the deadline too, for one more node's upload. Returns false once no further one can be expected. */
    boolean awaitStraggler(int savedNodeCount) throws InterruptedException {
        BooleanSupplier hasArrived =
                () -> countDrivers(Phase.SAVED) > savedNodeCount || countDrivers(Phase.UPLOADED) > 0;
        context.loop.runUntil(() -> hasArrived.getAsBoolean()
                || !isAnyPending(Phase.SAVED, driver -> driver.getLiveness().isAwaitedIfRequired()));
        return hasArrived.getAsBoolean();
    }

    /** Returns why each node that has no manifest is missing. */
    Map<HostId, String> explainMissingNodes() {
        Map<HostId, String> reasons = new TreeMap<>();
        drivers.forEach((hostId, driver) -> {
            if (driver.getPhase() != Phase.SAVED) {
                reasons.put(
                        hostId,
                        driver.getLiveness()
                                .getFailure()
                                .orElseGet(() -> driver.getLiveness().isAwaited()
                                        ? "the node was still " + describePhase(driver)
                                                + (context.isPastDeadline()
                                                        ? " at the backup's deadline"
                                                        : driver.isCatchingUp()
                                                                ? ", after a gap in its log"
                                                                : ", without progress")
                                        : "the node does not answer"));
            }
        });
        return reasons;
    }

    BackupFailedException createNoNodeFailure() {
        return new BackupFailedException(
                ReasonCode.NO_NODE_SAVED,
                "No node could be saved: "
                        + explainMissingNodes().values().stream()
                                .distinct()
                                .limit(3)
                                .collect(Collectors.joining("; ")));
    }

    List<BackupView.NodeView> describeProgress() {
        List<BackupView.NodeView> views = new ArrayList<>();
        drivers.forEach((hostId, driver) -> views.add(new BackupView.NodeView(
                hostId.toString(),
                driver.getMember().getAddress(),
                driver.getMember().getDatacenter(),
                driver.getMember().getRack(),
                describePhase(driver),
                driver.getSnapshot().map(snapshot -> snapshot.epoch().value()).orElse(null),
                driver.getProgress().getTotalBytes(),
                driver.getProgress().getUploadedBytes(),
                driver.getProgress().getPendingBytes(),
                driver.getSnapshot()
                        .map(snapshot -> snapshot.stateBefore().getCassandraVersion())
                        .orElse(null))));
        return views;
    }

    /** A step waits for the nodes that answer until the deadline, and in any case for its first node. */
    private boolean hasSettled(Phase phase) {
        return drivers.values().stream().anyMatch(driver -> hasReached(driver, phase))
                ? context.isPastDeadline() || areUploadsStalled() || !isAnyPending(phase, getOptionalNodeFilter())
                : !isAnyPending(
                        phase,
                        driver -> driver.getLiveness().isAwaited()
                                || driver.getLiveness().isAwaitedIfRequired());
    }

    /** Every node's progress restarts this wait, so a slow or recovering store drops no node. */
    private boolean areUploadsStalled() {
        return drivers.values().stream()
                        .noneMatch(driver -> driver.getLiveness().hasRecentProgress())
                && !isAnyPending(Phase.UPLOADING, getOptionalNodeFilter());
    }

    /** Returns whether to wait for a node although coverage may hold without it. */
    private Predicate<NodeDriver> getOptionalNodeFilter() {
        boolean skipsCatchingUp = skipsCatchingUpNodes();
        return driver -> driver.isLikelyToFinish() && !(skipsCatchingUp && driver.isCatchingUp());
    }

    private boolean skipsCatchingUpNodes() {
        return context.waits.skipsCatchingUpNodes(
                        drivers.values().stream()
                                .filter(NodeDriver::isCatchingUp)
                                .count(),
                        drivers.size())
                && context.loop.hasElapsed(context.waits.getOptionalNodeTimeout(), Duration.ZERO);
    }

    private boolean isAnyPending(Phase phase, Predicate<NodeDriver> isAwaited) {
        return drivers.values().stream()
                .anyMatch(driver ->
                        driver.getPhase() != Phase.FAILED && !hasReached(driver, phase) && isAwaited.test(driver));
    }

    private long countDrivers(Phase phase) {
        return drivers.values().stream()
                .filter(driver -> driver.getPhase() == phase)
                .count();
    }

    /** Returns the drivers whose current attempt is among {@code snapshots}. */
    private Stream<NodeDriver> streamDrivers(List<NodeSnapshot> snapshots) {
        Set<AttemptId> attemptIds =
                snapshots.stream().map(NodeSnapshot::attemptId).collect(Collectors.toSet());
        return drivers.values().stream()
                .filter(driver -> driver.getSnapshot()
                        .filter(snapshot -> attemptIds.contains(snapshot.attemptId()))
                        .isPresent());
    }

    private static boolean hasReached(NodeDriver driver, Phase phase) {
        return driver.getPhase().compareTo(phase) >= 0;
    }

    private static String describePhase(NodeDriver driver) {
        return driver.getPhase() == Phase.CONNECTING
                        && driver.getLiveness().getFailure().isPresent()
                ? "unreachable"
                : driver.getPhase().name().toLowerCase(Locale.ROOT);
    }
}
