package io.schemafence.manager.restore.data;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.schemafence.manager.restore.node.RequestBudget;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.ring.FilledRanges;
import io.schemafence.manager.restore.ring.RangeAssignment;
import io.schemafence.manager.restore.ring.Ring;
import io.schemafence.manager.restore.shuffle.IsolatedTargets;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes every available node load the ranges that it lacks from the backup, for as long as the event loop runs. It
 * follows changes of the ring and the return of nodes. A permanent failure of a node is thrown from the loop.
 */
public final class DataLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(DataLoader.class);
    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(250);

    /** Begins when a node reports a failed reader. Meanwhile two readers that are at fault can be replaced. */
    private static final Duration ISOLATION_TIMEOUT = Duration.ofSeconds(40);

    private final Map<HostId, NodeLoader> loaders = new HashMap<>();
    private final TargetNodes nodes;
    private final FilledRanges filled;
    private final LoadContext context;
    private Set<HostId> isolatedNodes = Set.of();
    private BooleanSupplier createsTablesInBulk = () -> false;
    private boolean stopped;

    /**
     * Creates a loader for the ring of {@code nodes}, which must watch the keyspaces of {@code requests}.
     *
     * @param rateLimit the operator's cap in bytes per second and node, or 0
     */
    public DataLoader(TargetNodes nodes, LoadRequests requests, LongSupplier rateLimit) {
        this.nodes = nodes;
        filled = FilledRanges.createEmpty(nodes.getRing());
        context = new LoadContext(
                nodes,
                requests,
                filled,
                new ArrayList<>(),
                new ArrayList<>(),
                new RequestBudget(nodes.getLoop()),
                new LoadReport(),
                new ShuffleCoordinator(nodes, requests.getPlan()),
                rateLimit,
                () -> createsTablesInBulk.getAsBoolean());
    }

    /** Makes the agents leave the processor to Cassandra while {@code condition} holds and some tables do not exist yet. */
    public void yieldToTableCreation(BooleanSupplier condition) {
        createsTablesInBulk = condition;
    }

    /** Starts the download. The target keyspaces and tables need not exist. */
    public void startLoading() {
        if (!stopped) {
            updateLoaders();
            nodes.getLoop().schedule(UPDATE_INTERVAL, this::startLoading);
        }
    }

    public void stopLoading() {
        stopped = true;
        loaders.values().forEach(NodeLoader::stopLoading);
    }

    public boolean isStopped() {
        return stopped;
    }

    /** Returns the nodes for which the load waits. An isolated node still gets its schedule, and counts again once it gets rows. */
    public Set<HostId> getAwaitedNodes() {
        return Sets.difference(nodes.getAwaitedNodes(), isolatedNodes).immutableCopy();
    }

    /** Returns the last failure of one node that keeps failing, or an empty string. */
    public String describeFailures() {
        return loaders.values().stream()
                .flatMap(loader -> loader.findRecentFailure().stream())
                .map(failure -> "; " + failure)
                .findFirst()
                .orElse("");
    }

    /** Returns why an awaited node has been unable to go on for {@code duration}. */
    public Optional<String> findBlockage(Duration duration) {
        return getAwaitedLoaders().values().stream()
                .flatMap(loader -> loader.findBlockage(duration).stream())
                .findFirst();
    }

    /**
     * Returns the nodes' counters, with totals that start at the plan's estimates and end at the counters.
     *
     * @param plannedBytes the estimated size of the restored data, summed over the nodes
     */
    public LoadCounters readCounters(long plannedBytes) {
        LoadReport report = context.report();
        Collection<NodeLoader> loading = Maps.filterValues(
                        getAwaitedLoaders(), loader -> !stopped && !loader.isOnlyReader())
                .values();
        long nodeBytes =
                plannedBytes / Math.max(1, filled.getRing().getReplicas().size());
        long stagedBytes = report.getImportedBytes()
                + loading.stream().mapToLong(NodeLoader::getUnimportedBytes).sum();
        long unstagedBytes = loading.stream()
                .mapToLong(loader -> loader.estimateUnstagedBytes(nodeBytes))
                .sum();
        long plannedDownloadBytes = context.requests().getPlan().getDownloadBytes();
        double unstagedFraction = (double) unstagedBytes / (double) Math.max(1, stagedBytes + unstagedBytes);
        long unreadBytes = Math.min(
                Math.max(0, plannedDownloadBytes - report.getDownloadedBytes()),
                Math.round(unstagedFraction * (double) plannedDownloadBytes));
        return new LoadCounters(
                new LoadCounters.Counter(report.getDownloadedBytes(), unreadBytes),
                new LoadCounters.Counter(stagedBytes, unstagedBytes),
                new LoadCounters.Counter(
                        report.getImportedTableCount(),
                        loading.stream()
                                .mapToLong(NodeLoader::countUnimportedTables)
                                .sum()));
    }

    /** Lets the nodes import {@code tables}, which exist at {@code epoch}. Each table must be passed once. */
    public void permitImport(List<TablePlan> tables, Epoch epoch) {
        if (!tables.isEmpty()) {
            LOGGER.info(
                    "{} has {} more tables to import after {} ms",
                    context.requests().getRestoreId(),
                    tables.size(),
                    nodes.getLoop().getTime().toMillis());
            context.imports().add(context.requests().createImportRequest(tables, epoch));
            updateLoaders();
        }
    }

    /** Lets the nodes count as filled without {@code tables}, which are never passed to {@link #permitImport}. */
    public void skipImports(List<TablePlan> tables) {
        context.skippedTables().addAll(tables);
    }

    /** Returns whether every awaited replica has all its rows on disk, verified, and those are a quorum of each range. */
    public boolean isStaged() {
        return isTrueOfQuorum(
                hostId -> loaders.containsKey(hostId) && loaders.get(hostId).isStaged(filled.getMissingRanges(hostId)));
    }

    /** Returns whether every awaited replica is filled, and those are a quorum of each range. */
    public boolean isImported() {
        return isTrueOfQuorum(hostId -> filled.getMissingRanges(hostId).isEmpty());
    }

    /** Returns which nodes are filled, under the current ring. */
    public FilledRanges getFilledRanges() {
        nodes.updateFilledRanges(filled);
        return filled;
    }

    public LoadReport getReport() {
        return context.report();
    }

    private boolean isTrueOfQuorum(Predicate<HostId> condition) {
        Ring ring = getFilledRanges().getRing();
        Set<HostId> awaitedReplicas =
                Sets.intersection(getAwaitedNodes(), ring.getReplicas()).immutableCopy();
        return awaitedReplicas.stream().allMatch(condition)
                && ring.findKeyspacesWithoutQuorum(awaitedReplicas).isEmpty();
    }

    /** The only place that decides which node loads which ranges from the backup. */
    private void updateLoaders() {
        nodes.updateFilledRanges(filled);
        for (HostId hostId : nodes.getAvailableNodes()) {
            RangeAssignment missing = filled.getMissingRanges(hostId);
            if (loaders.containsKey(hostId) && loaders.get(hostId).isObsolete(missing)) {
                requireNonNull(loaders.remove(hostId)).stopLoading();
                context.report().resetNode(hostId);
            }
            if (!missing.isEmpty() || context.requests().getPlan().hasShuffle()) {
                loaders.computeIfAbsent(hostId, key -> new NodeLoader(context, hostId, missing));
            }
        }
        updateIsolatedNodes();
        context.shuffle().updateSchedules(getAwaitedLoaders());
        nodes.getAvailableNodes().stream()
                .map(loaders::get)
                .filter(Objects::nonNull)
                .forEach(NodeLoader::sendDueCalls);
    }

    private void updateIsolatedNodes() {
        Set<HostId> awaited = nodes.getAwaitedNodes();
        SetMultimap<HostId, HostId> failedReaders = HashMultimap.create();
        Maps.filterKeys(loaders, awaited::contains)
                .forEach((hostId, loader) ->
                        failedReaders.putAll(hostId, loader.getReadersFailedFor(ISOLATION_TIMEOUT)));
        // A reader that is down or failing explains the complaints about it.
        failedReaders
                .values()
                .removeIf(reader -> !nodes.getAvailableNodes().contains(reader)
                        || !loaders.containsKey(reader)
                        || !loaders.get(reader).isServing());
        Set<HostId> isolated = IsolatedTargets.selectIsolatedTargets(
                failedReaders,
                omitted -> filled.getRing()
                        .findKeyspacesWithoutQuorum(Sets.difference(awaited, omitted))
                        .isEmpty());
        if (!isolated.equals(isolatedNodes)) {
            LOGGER.warn(
                    "{} continues without the nodes {}, whose agents do not reach the peer ports of their readers",
                    context.requests().getRestoreId(),
                    nodes.describeAddresses(isolated));
        }
        isolatedNodes = isolated;
    }

    private Map<HostId, NodeLoader> getAwaitedLoaders() {
        return new TreeMap<>(Maps.filterKeys(loaders, getAwaitedNodes()::contains));
    }
}
