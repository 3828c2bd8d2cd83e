package io.schemafence.manager.backup;

import io.schemafence.manager.backup.NodeDriver.Phase;
import io.schemafence.manager.cluster.Cluster;
import io.schemafence.manager.cluster.ClusterView;
import io.schemafence.manager.coverage.SavedReplica;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.protocol.agent.UploadProgress;
import io.schemafence.protocol.error.AgentException;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All nodes of one backup, and the rules for how long each step waits for them. A <i>round</i> is the snapshots that
 * precede one barrier. It only loses nodes: a later snapshot needs a new round. Runs on the event loop.
 */
final class NodeGroup {
    private static final Duration PROVISIONAL_POLL_INTERVAL = Duration.ofMillis(500);
    /** Exceeds the time for which a restarted node waits for its witnesses. */
    private static final int MAX_PROVISIONAL_POLL_COUNT = 40;

    private final SortedMap<HostId, NodeDriver> drivers = new TreeMap<>();
    private final BackupContext context;
    private final SlowNodeRule slowNodeRule;
    /** The runs of plugins that started before every current snapshot. */
    private final Set<Long> earlierRunIds;
    /** Why {@link #slowNodeRule} has left out each node. No later step waits for it until {@link #recallNodes}. */
    private final Map<NodeDriver, String> slowNodes = new HashMap<>();

    private final Map<NodeDriver, AttemptId> round = new LinkedHashMap<>();
    private boolean recalled;
    private int provisionalPollCount;

    NodeGroup(BackupContext context) {
        this.context = context;
        slowNodeRule = new SlowNodeRule(context, drivers.values());
        earlierRunIds = new HashSet<>(context.getEarlierRunIds());
    }

    /** Adds the members that are not part of the backup yet, and returns them without an attempt. */
    List<NodeDriver> addMembers(List<ClusterMember> members) {
        Set<HostId> previouslyMissing = context.getPreviouslyMissingNodes();
        List<NodeDriver> added = new ArrayList<>();
        for (ClusterMember member : members) {
            HostId hostId = HostId.fromBytes(member.getHostId());
            if (ClusterView.mayHoldData(member) && !drivers.containsKey(hostId)) {
                NodeDriver driver = new NodeDriver(
                        context,
                        member,
                        new NodeLiveness(
                                context.loop, context.waits, !member.getAlive(), previouslyMissing.contains(hostId)),
                        () -> context.createStartRequest(hostId, drivers.size(), !recalled));
                drivers.put(hostId, driver);
                slowNodeRule.addNode(driver);
                added.add(driver);
            }
        }
        return added;
    }

    /** Takes the placements from {@code metadata}, and starts a snapshot on each member that only it lists. */
    void applyMetadata(CapturedMetadata metadata) {
        slowNodeRule.setMetadata(metadata);
        addMembers(metadata.response().getMembersList()).forEach(NodeDriver::startAttempt);
    }

    List<ClusterMember> getMembers() {
        return drivers.values().stream().map(NodeDriver::getMember).toList();
    }

    /**
     * Waits for the snapshots of the nodes that answer, and makes them the round.
     *
     * @throws BackupFailedException if no node takes one
     */
    void beginRound() throws InterruptedException {
        while (true) {
            awaitStep(
                    NodeStep.SNAPSHOT.activity,
                    driver -> driver.findEndTime(NodeStep.SNAPSHOT),
                    () -> hasSettled(Phase.UPLOADING));
            round.clear();
            streamIncluded()
                    .forEach(driver ->
                            driver.getSnapshot().ifPresent(snapshot -> round.put(driver, snapshot.attemptId())));
            // A repair can copy a row to a node after its snapshot, from one that then loses the row before its own.
            if (earlierRunIds.addAll(findRunsWithLostData())) {
                repeatSnapshots();
            } else if (!round.isEmpty()) {
                return;
            } else if (!recallNodes()) {
                throw createNoNodeFailure();
            }
        }
    }

    /** Returns the nodes that are still in the round. */
    Stream<NodeDriver> streamRound() {
        return round.keySet().stream().filter(this::isInRound);
    }

    List<NodeSnapshot> getSnapshots() {
        return streamRound().map(driver -> driver.getSnapshot().orElseThrow()).toList();
    }

    /**
     * Waits until {@code isSettled} holds, or leaves out the nodes that the {@link SlowNodeRule} does not wait for.
     *
     * @param activity what such a node is still doing
     */
    void awaitStep(String activity, Function<NodeDriver, Optional<Duration>> endTimes, BooleanSupplier isSettled)
            throws InterruptedException {
        if (!slowNodeRule.awaitStep(
                driver -> isLeftOut(driver) ? Optional.empty() : endTimes.apply(driver), isSettled)) {
            streamIncluded()
                    .filter(driver -> endTimes.apply(driver).isEmpty())
                    .toList()
                    .forEach(driver -> leaveOutNode(
                            driver, round.isEmpty() || isInRound(driver) ? activity : describePhase(driver)));
        }
    }

    private void leaveOutNode(NodeDriver driver, String activity) {
        Cluster cluster = context.dependencies.cluster();
        String cause = cluster.hasPendingProbe(driver.getMember())
                ? "the node has not answered since an earlier backup or recovery point left it out"
                : "the node was still " + activity;
        String reason = cause + " " + slowNodeRule.getLastTimeout().toMillis() + " ms after the others gave coverage";
        slowNodes.put(driver, driver.getLiveness().getFailure().orElse(reason));
        cluster.recordSilence(driver.getMember());
    }

    /**
     * Makes the next round wait for the nodes that were left out, and returns false if there is none. Those above the
     * pin limit take new snapshots without it. The second call ends the {@link SlowNodeRule}, whose estimate has failed.
     */
    boolean recallNodes() {
        if (drivers.values().stream().noneMatch(this::isLeftOut)) {
            return false;
        }
        if (recalled) {
            slowNodeRule.disableRule();
        }
        recalled = true;
        round.clear();
        slowNodes.clear();
        drivers.values().stream().filter(NodeDriver::exceedsPinLimit).forEach(NodeDriver::startAttempt);
        return true;
    }

    /** Returns whether a node that was not left out has taken a snapshot that the round lacks. */
    boolean hasLateSnapshots() {
        return streamIncluded().anyMatch(driver -> driver.getSnapshot().isPresent() && !isInRound(driver));
    }

    /** Returns whether the {@link SlowNodeRule} would wait for no other node than the saved ones of the round. */
    boolean areSavedNodesSufficient() {
        return slowNodeRule.areSufficient(streamSaved().toList());
    }

    /** Repeats the snapshots of the nodes that were left out too, since they may be recalled. */
    void repeatSnapshots() {
        drivers.values().stream()
                .filter(driver -> hasReached(driver, Phase.SNAPSHOTTING))
                .forEach(NodeDriver::startAttempt);
    }

    /** Has the nodes whose bases of {@code tableIds} have purged tombstones take snapshots without those. Returns false if there is none. */
    boolean repeatPurgedSnapshots(Set<TableId> tableIds) {
        List<NodeDriver> affected = streamRound()
                .filter(driver -> driver.invalidatePurgedBases(tableIds))
                .toList();
        affected.forEach(NodeDriver::startAttempt);
        return !affected.isEmpty();
    }

    /**
     * Waits for the nodes that had not finished checking their data gaps before their snapshots, and has those that
     * finish take new ones, which may count. Returns false if there is no such node.
     */
    boolean repeatProvisionalSnapshots(PlacementHistory history) throws InterruptedException {
        Predicate<NodeDriver> isProvisional = driver -> driver.getSnapshot()
                .filter(snapshot -> SavedReplica.isProvisional(snapshot.stateBefore(), history))
                .isPresent();
        Predicate<NodeDriver> hasFinished = driver -> driver.getStateAfter()
                .filter(state -> !SavedReplica.isProvisional(state, history))
                .isPresent();
        List<NodeDriver> provisional = streamIncluded().filter(isProvisional).toList();
        if (provisional.isEmpty() || provisionalPollCount >= MAX_PROVISIONAL_POLL_COUNT) {
            return false;
        }
        while (provisionalPollCount++ < MAX_PROVISIONAL_POLL_COUNT
                && !provisional.stream().filter(isProvisional).allMatch(hasFinished)) {
            provisional.stream()
                    .filter(driver -> driver.getStateAfter().isPresent() && !hasFinished.test(driver))
                    .forEach(driver -> driver.requestStateAfter(List::of));
            LoopFutures.awaitDelay(context.loop, PROVISIONAL_POLL_INTERVAL);
        }
        List<NodeDriver> finished =
                provisional.stream().filter(isProvisional.and(hasFinished)).toList();
        finished.forEach(NodeDriver::startAttempt);
        return !finished.isEmpty();
    }

    /** Asks the nodes of the round for their truncation records, and for their verdicts on {@code purges}. */
    void requestStates(PurgeCheck purges) {
        streamRound().forEach(driver -> driver.requestStateAfter(purges::listPurges));
    }

    /** Waits for {@link #requestStates}. A node that does not answer leaves the round, because its snapshot cannot be checked. So does one that has restarted since it reported its data gaps. */
    List<TruncationCheck.NodeStates> awaitStates() throws InterruptedException {
        awaitRoundStep(
                NodeStep.CHECK,
                () -> streamRound().noneMatch(driver -> driver.getStateAfter().isEmpty() && driver.isAnswerAwaited()));
        List<TruncationCheck.NodeStates> states = new ArrayList<>();
        for (NodeDriver driver : streamRound().toList()) {
            NodeSnapshot snapshot = driver.getSnapshot().orElseThrow();
            driver.getStateAfter()
                    .filter(state -> state.getDataGaps().getRunId()
                            == snapshot.stateBefore().getDataGaps().getRunId())
                    .ifPresentOrElse(
                            state -> states.add(new TruncationCheck.NodeStates(
                                    snapshot.firstState(), snapshot.stateBefore(), state)),
                            () -> driver.abandonAttempt(
                                    AgentException.Kind.FAILED, "the node stopped answering after its snapshot"));
        }
        return states;
    }

    boolean haveUploadsSettled() {
        return hasSettled(Phase.UPLOADED);
    }

    /** Has each node of the round write its manifest as soon as its upload is done. */
    void requestManifests(NodeDriver.FinishCall call) {
        streamRound().forEach(driver -> driver.requestManifest(call));
    }

    /** Waits for {@link #requestManifests} on the nodes that answer, and returns their manifests. */
    List<StoredNode> awaitManifests() throws InterruptedException {
        awaitRoundStep(
                NodeStep.MANIFEST,
                () -> streamRound()
                                .noneMatch(driver -> driver.getPhase() == Phase.FINISHING
                                        && driver.getLiveness().isAwaited())
                        && haveUploadsSettled());
        return streamSaved()
                .map(driver -> driver.getAudit().orElseThrow().getNode())
                .toList();
    }

    /** Returns the audits of those of {@code stored} that the round still has. */
    List<NodeAudit> listAudits(List<StoredNode> stored) {
        return stored.stream()
                .map(node -> getDriver(node.getHostId()))
                .filter(this::isInRound)
                .flatMap(driver -> driver.getAudit().stream())
                .toList();
    }

    /** Waits for the audits that were started. A node that does not answer leaves the round. */
    void awaitAudits() throws InterruptedException {
        awaitRoundStep(
                NodeStep.AUDIT,
                () -> streamRound()
                        .noneMatch(driver ->
                                driver.getAudit().filter(NodeAudit::isAwaited).isPresent()));
        streamRound()
                .filter(driver -> driver.getAudit().filter(NodeAudit::isRunning).isPresent())
                .toList()
                .forEach(driver -> driver.abandonAttempt(
                        AgentException.Kind.FAILED, "the node stopped answering after its upload"));
    }

    NodeDriver getDriver(HostId hostId) {
        return Objects.requireNonNull(drivers.get(hostId));
    }

    /** Waits, past the deadline too, for one more node's upload. Returns false once no further one can be expected. */
    boolean awaitStraggler(int savedNodeCount) throws InterruptedException {
        BooleanSupplier hasArrived = () -> streamSaved().count() > savedNodeCount
                || streamIncluded().anyMatch(driver -> hasReached(driver, Phase.UPLOADED) && !isInRound(driver))
                || drivers.values().stream().anyMatch(NodeDriver::exceedsPinLimit);
        context.loop.runUntil(() -> hasArrived.getAsBoolean()
                || !isAnyPending(Phase.SAVED, driver -> driver.getLiveness().isAwaitedIfRequired()));
        return hasArrived.getAsBoolean();
    }

    /** Returns why each node is missing that the round has not saved. */
    Map<HostId, String> explainMissingNodes() {
        Map<HostId, String> reasons = new TreeMap<>();
        drivers.forEach((hostId, driver) -> {
            if (driver.getPhase() != Phase.SAVED || !isInRound(driver)) {
                reasons.put(hostId, explainMissingNode(driver));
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
        drivers.forEach((hostId, driver) -> {
            UploadProgress progress = driver.getLiveness().getProgress();
            views.add(new BackupView.NodeView(
                    hostId.toString(),
                    driver.getMember().getAddress(),
                    driver.getMember().getDatacenter(),
                    driver.getMember().getRack(),
                    describePhase(driver),
                    driver.getSnapshot()
                            .map(snapshot -> snapshot.epoch().value())
                            .orElse(null),
                    progress.getTotalBytes(),
                    progress.getUploadedBytes(),
                    progress.getPendingBytes(),
                    driver.getSnapshot()
                            .map(snapshot -> snapshot.stateBefore().getCassandraVersion())
                            .orElse(null),
                    null));
        });
        return views;
    }

    private String explainMissingNode(NodeDriver driver) {
        if (driver.exceedsPinLimit()) {
            return "the node would have had to upload " + driver.getUnsavedTableCount()
                    + " tables that have no base, as after a gap in its log";
        }
        return Optional.ofNullable(slowNodes.get(driver))
                .or(driver.getLiveness()::getFailure)
                .orElseGet(() -> {
                    if (driver.getSnapshot().isPresent() && !isInRound(driver)) {
                        return "the node took its snapshot after the barrier";
                    }
                    return driver.getLiveness().isAwaited()
                            ? "the node was still " + describePhase(driver)
                                    + (context.isPastDeadline() ? " at the backup's deadline" : ", without progress")
                            : "the node does not answer";
                });
    }

    private void awaitRoundStep(NodeStep step, BooleanSupplier isSettled) throws InterruptedException {
        awaitStep(step.activity, driver -> isInRound(driver) ? driver.findEndTime(step) : Optional.empty(), isSettled);
    }

    private List<Long> findRunsWithLostData() {
        return getSnapshots().stream()
                .map(snapshot -> snapshot.stateBefore().getDataGaps())
                .filter(DataGapReport::getHasLostData)
                .map(DataGapReport::getRunId)
                .toList();
    }

    /** A step waits for the nodes that answer until the deadline, and in any case for its first node. */
    private boolean hasSettled(Phase phase) {
        return streamIncluded().anyMatch(driver -> hasReached(driver, phase))
                ? context.isPastDeadline() || !isAnyPending(phase, NodeDriver::isLikelyToFinish) || areUploadsStalled()
                : !isAnyPending(
                        phase,
                        driver -> driver.getLiveness().isAwaited()
                                || driver.getLiveness().isAwaitedIfRequired());
    }

    /** Every node's progress restarts this wait, so a slow or recovering store drops no node. */
    private boolean areUploadsStalled() {
        return streamIncluded().noneMatch(driver -> driver.getLiveness().hasRecentProgress())
                && !isAnyPending(Phase.UPLOADING, NodeDriver::isLikelyToFinish);
    }

    private boolean isAnyPending(Phase phase, Predicate<NodeDriver> isAwaited) {
        return drivers.values().stream()
                .anyMatch(driver -> driver.getPhase() != Phase.FAILED
                        && !hasReached(driver, phase)
                        && !isLeftOut(driver)
                        && isAwaited.test(driver));
    }

    /** A backup saves all tables of a node or none, so that the node's previous manifest stays pinned for its files. */
    private boolean isLeftOut(NodeDriver driver) {
        return driver.exceedsPinLimit() || slowNodes.containsKey(driver);
    }

    private boolean isInRound(NodeDriver driver) {
        return driver.getSnapshot()
                        .filter(snapshot -> snapshot.attemptId().equals(round.get(driver)))
                        .isPresent()
                && !isLeftOut(driver);
    }

    private Stream<NodeDriver> streamIncluded() {
        return drivers.values().stream().filter(driver -> !isLeftOut(driver));
    }

    private Stream<NodeDriver> streamSaved() {
        return streamRound().filter(driver -> driver.getPhase() == Phase.SAVED);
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
