package io.schemafence.manager.backup;

import io.schemafence.manager.cluster.Cluster;
import io.schemafence.manager.coverage.CoverageCheck;
import io.schemafence.manager.coverage.SavedReplica;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.PlacementHistory;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Ends a step's wait once the nodes that ended it at least {@link WaitPolicy#getSlowNodeTimeout} ago give coverage. It
 * only estimates coverage: the root manifest decides, and the backup recalls the other nodes if that falls short. A step
 * that ends sooner costs nothing here. A node that an earlier backup or point has waited for in vain, and that has not
 * answered since, is not waited for again. Runs on the event loop.
 */
final class SlowNodeRule {
    private static final int EVALUATIONS_PER_TIMEOUT = 10;

    /** Some node of a large cluster is slow at most steps, so the steps after the first full wait get this fraction of it. */
    private static final int REPEATED_TIMEOUT_DIVISOR = 5;

    private final BackupContext context;
    private final EventLoop loop;
    private final Collection<NodeDriver> drivers;
    private final Cluster cluster;

    /** The nodes that were silent before this backup, until the rule has once tried to go on without them. */
    private final Set<NodeDriver> silentNodes = new HashSet<>();

    private Duration timeout;
    private Duration lastTimeout;
    private boolean enabled;
    private boolean capturing;
    private Optional<CapturedMetadata> placement = Optional.empty();

    /** {@code drivers} is a live view of all nodes of the backup. */
    SlowNodeRule(BackupContext context, Collection<NodeDriver> drivers) {
        this.context = context;
        this.drivers = drivers;
        loop = context.loop;
        cluster = context.dependencies.cluster();
        timeout = context.waits.getSlowNodeTimeout();
        lastTimeout = timeout;
        enabled = context.waits.shortWaits();
    }

    /** Returns the timeout with which {@link #awaitStep} has last ended a wait. */
    Duration getLastTimeout() {
        return lastTimeout;
    }

    void disableRule() {
        enabled = false;
    }

    /** Call this before the node's first attempt. */
    void addNode(NodeDriver driver) {
        if (cluster.isSilent(driver.getMember())) {
            silentNodes.add(driver);
        }
    }

    void setMetadata(CapturedMetadata metadata) {
        placement = Optional.of(metadata);
    }

    /**
     * Runs the loop until {@code isSettled} holds, and returns true, or until this rule ends the wait.
     *
     * @param endTimes returns when a node has ended the step, or empty if it has not or does not count
     */
    boolean awaitStep(Function<NodeDriver, Optional<Duration>> endTimes, BooleanSupplier isSettled)
            throws InterruptedException {
        Duration startTime = loop.getTime();
        Duration interval = timeout.dividedBy(EVALUATIONS_PER_TIMEOUT);
        List<NodeDriver> evaluated = List.of();
        for (Duration delay = timeout.dividedBy(2); enabled; delay = interval) {
            CompletableFuture<Duration> timer = LoopFutures.createTimer(loop, delay);
            loop.runUntil(() -> timer.isDone() || isSettled.getAsBoolean() || awaitsOnlySilentNodes(endTimes));
            if (isSettled.getAsBoolean()) {
                return true;
            }
            if (awaitsOnlySilentNodes(endTimes)) {
                silentNodes.clear();
                if (areSufficient(
                        selectNodes(endTimes, loop.getTime()),
                        placement.or(context.dependencies.capturer()::findLastMetadata))) {
                    return false;
                }
            }
            if (placement.isEmpty()) {
                capturePlacement(selectNodes(endTimes, loop.getTime()));
            } else if (loop.hasElapsed(timeout, startTime)) {
                List<NodeDriver> ended = selectNodes(endTimes, loop.getTime().minus(timeout));
                if (!ended.equals(evaluated) && areSufficient(ended)) {
                    lastTimeout = timeout;
                    if (BackupContext.isLargeCluster(drivers.size())) {
                        timeout = context.waits.getSlowNodeTimeout().dividedBy(REPEATED_TIMEOUT_DIVISOR);
                    }
                    return false;
                }
                evaluated = ended;
            }
        }
        loop.runUntil(isSettled);
        return true;
    }

    /** Returns whether the backup loses nothing that it promises, nor roles, nor any recent write, with only {@code nodes}. */
    boolean areSufficient(List<NodeDriver> nodes) {
        return areSufficient(nodes, placement);
    }

    private boolean areSufficient(List<NodeDriver> nodes, Optional<CapturedMetadata> metadata) {
        if (!enabled || metadata.isEmpty() || nodes.isEmpty() || hasWritesBelowQuorum()) {
            return false;
        }
        PlacementHistory history = metadata.get().response().getPlacementHistory();
        // A node that omits more tables from a point than most others do cannot stand in for one of them.
        int medianCount = nodes.stream()
                .mapToInt(NodeDriver::getUnsavedTableCount)
                .sorted()
                .toArray()[(nodes.size() - 1) / 2];
        Map<HostId, SavedReplica> saved =
                describeReplicas(nodes.stream().filter(node -> node.getUnsavedTableCount() <= medianCount), history);
        return new CoverageCheck(history)
                .computeCoverage(metadata.get().listKeyspaces(context.parameters.selection()), saved).stream()
                        .filter(coverage -> !coverage.getSystem()
                                || coverage.getKeyspacesList().contains(SystemKeyspaces.AUTH))
                        .noneMatch(coverage -> coverage.getLevel() == CoverageLevel.COVERAGE_LEVEL_INSUFFICIENT);
    }

    /** Returns {@code nodes} as coverage would count them, by their last known states. */
    static Map<HostId, SavedReplica> describeReplicas(Stream<NodeDriver> nodes, PlacementHistory history) {
        Map<HostId, SavedReplica> replicas = new HashMap<>();
        nodes.forEach(node -> node.findKnownState()
                .ifPresent(state -> replicas.put(
                        node.getHostId(),
                        new SavedReplica(new Epoch(state.getEpoch()), SavedReplica.findGaps(state, history)))));
        return replicas;
    }

    private boolean awaitsOnlySilentNodes(Function<NodeDriver, Optional<Duration>> endTimes) {
        return !silentNodes.isEmpty()
                && drivers.stream()
                        .allMatch(driver -> endTimes.apply(driver).isPresent()
                                || driver.exceedsPinLimit()
                                || !driver.getLiveness().isAwaited()
                                || isStillSilent(driver));
    }

    /** A node whose probe has failed may have restarted since, so a call of this backup must fail too. */
    private boolean isStillSilent(NodeDriver driver) {
        return silentNodes.contains(driver)
                && cluster.isSilent(driver.getMember())
                && (cluster.hasPendingProbe(driver.getMember())
                        || driver.getLiveness().getFailure().isPresent());
    }

    /** The last state of a node that is down can be of any age. */
    private boolean hasWritesBelowQuorum() {
        return drivers.stream()
                .filter(driver -> driver.getMember().getAlive())
                .flatMap(driver -> driver.findKnownState().stream())
                .anyMatch(NodeState::getHasWritesBelowQuorum);
    }

    private List<NodeDriver> selectNodes(Function<NodeDriver, Optional<Duration>> endTimes, Duration latestTime) {
        return drivers.stream()
                .filter(driver -> endTimes.apply(driver)
                        .filter(time -> time.compareTo(latestTime) <= 0)
                        .isPresent())
                .toList();
    }

    private void capturePlacement(List<NodeDriver> responsive) {
        if (capturing || responsive.isEmpty()) {
            return;
        }
        capturing = true;
        loop.onCompletion(
                context.dependencies
                        .capturer()
                        .captureMetadata(
                                loop,
                                responsive.stream().map(NodeDriver::getEndpoint).toList(),
                                new Epoch(0),
                                new Epoch(0),
                                new Epoch(Long.MAX_VALUE)),
                metadata -> {
                    if (placement.isEmpty()) {
                        setMetadata(metadata);
                    }
                },
                failure -> loop.schedule(timeout, () -> capturing = false));
    }
}
