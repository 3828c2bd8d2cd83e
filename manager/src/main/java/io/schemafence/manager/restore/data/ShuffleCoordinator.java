package io.schemafence.manager.restore.data;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.shuffle.ReaderAssignment;
import io.schemafence.manager.restore.shuffle.ShuffleScheduler;
import io.schemafence.protocol.agent.ShuffleSchedule;
import io.schemafence.protocol.agent.SourceReaders;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.id.HostId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the schedule of each target datacenter up to date with its nodes' reports, and replaces the readers that fail. */
final class ShuffleCoordinator {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShuffleCoordinator.class);

    /** A first schedule without all reports would make the readers delete what they have built for another manager. */
    private static final Duration FIRST_REPORT_TIMEOUT = Duration.ofSeconds(10);

    /** A node that is cut off blames all of its readers, so each node gets only one of them replaced in this time. */
    private static final Duration COMPLAINT_INTERVAL = Duration.ofSeconds(30);

    /** Doubles with each exclusion of a reader, because each try of it can stall the datacenter. */
    private static final Duration EXCLUSION_PERIOD = Duration.ofMinutes(5);

    private static final int MAX_DOUBLING_COUNT = 5;

    private final Map<String, Datacenter> datacenters = new TreeMap<>();
    private final Map<HostId, Duration> complaintTimes = new HashMap<>();
    private final Map<HostId, Duration> exclusionEndTimes = new HashMap<>();
    private final Multiset<HostId> exclusionCounts = HashMultiset.create();
    private final Map<HostId, Long> sourceBytes = new HashMap<>();
    private final Set<HostId> closedNodes;
    private final TargetNodes nodes;
    private final EventLoop loop;
    private final RestorePlan plan;
    private final Duration startTime;

    private final class Datacenter {
        final ShuffleScheduler scheduler = new ShuffleScheduler(
                plan.getShuffle().getBatchesList(), plan.getShuffle().getWindowBytes());
        final ReaderAssignment plannedReaders;
        ReaderAssignment readers;
        Set<HostId> usableNodes = Set.of();
        ShuffleSchedule schedule = ShuffleSchedule.getDefaultInstance();

        Datacenter(ReaderAssignment plannedReaders) {
            this.plannedReaders = plannedReaders;
            readers = plannedReaders;
        }
    }

    ShuffleCoordinator(TargetNodes nodes, RestorePlan plan) {
        this.nodes = nodes;
        this.plan = plan;
        loop = nodes.getLoop();
        startTime = loop.getTime();
        closedNodes = plan.getShuffle().getClosedHostIdsList().stream()
                .map(HostId::fromBytes)
                .collect(toSet());
        plan.getShuffle().getSourceBytesMap().forEach((hostId, bytes) -> sourceBytes.put(HostId.parse(hostId), bytes));
    }

    /** Returns the schedule of the node's datacenter, or empty if there is none yet. */
    Optional<ShuffleSchedule> findSchedule(HostId hostId) {
        return nodes.findMember(hostId)
                .map(member -> datacenters.get(member.getDatacenter()))
                .map(datacenter -> datacenter.schedule);
    }

    /** Takes the loaders of the awaited nodes. */
    void updateSchedules(Map<HostId, NodeLoader> loaders) {
        if (!plan.hasShuffle()
                || (datacenters.isEmpty()
                        && !loaders.values().stream().allMatch(NodeLoader::hasReported)
                        && !loop.hasElapsed(FIRST_REPORT_TIMEOUT, startTime))) {
            return;
        }
        excludeFailedReaders(loaders);
        Map<String, Map<HostId, NodeLoader>> loadersByDatacenter = new TreeMap<>();
        loaders.forEach((hostId, loader) -> loadersByDatacenter
                .computeIfAbsent(nodes.findMember(hostId).orElseThrow().getDatacenter(), unused -> new TreeMap<>())
                .put(hostId, loader));
        loadersByDatacenter.forEach(this::updateSchedule);
    }

    private void updateSchedule(String name, Map<HostId, NodeLoader> loaders) {
        Datacenter datacenter = datacenters.computeIfAbsent(
                name,
                unused -> new Datacenter(
                        ReaderAssignment.assignReaders(sourceBytes, plan.getNodesList(), name, loaders.keySet())));
        Set<HostId> usableNodes = selectUsableNodes(loaders);
        if (!usableNodes.equals(datacenter.usableNodes)) {
            // From the planned readers, so that a node gets its sources back after an outage.
            datacenter.readers = datacenter.plannedReaders.restrictTo(usableNodes);
            datacenter.usableNodes = usableNodes;
            LOGGER.info(
                    "Datacenter {} has {} readers. Other agents read for the nodes {}",
                    name,
                    datacenter.readers.listReaders().size(),
                    Sets.difference(datacenter.plannedReaders.listReaders(), usableNodes));
        }
        ReaderAssignment readers = datacenter.readers;
        ShuffleSchedule.Builder schedule = ShuffleSchedule.newBuilder()
                .addAllBatches(datacenter.scheduler.updateBatches(Map.copyOf(Maps.transformValues(
                        Maps.filterValues(loaders, NodeLoader::lacksBatches), NodeLoader::describeTarget))));
        for (HostId source : readers.getSources()) {
            SourceReaders.Builder entry = schedule.addReadersBuilder().setSourceHostId(source.toBytes());
            readers.getReaders(source)
                    .forEach(reader ->
                            entry.addReaderHostIds(reader.toBytes()).addEndpoints(nodes.getPeerEndpoint(reader)));
        }
        long hash = Hashing.farmHashFingerprint64()
                .hashBytes(schedule.build().toByteArray())
                .asLong();
        datacenter.schedule = schedule.setVersion(hash | 1).build();
    }

    /** If most nodes fail, the cause is the store or the network, and the few others would only get all sources. */
    private Set<HostId> selectUsableNodes(Map<HostId, NodeLoader> loaders) {
        int failingCount = Maps.filterEntries(loaders, node -> hasFailed(node.getKey(), node.getValue(), Duration.ZERO))
                .size();
        return Set.copyOf(
                2 * failingCount > loaders.size()
                        ? loaders.keySet()
                        : Maps.filterEntries(
                                        loaders, node -> !hasFailed(node.getKey(), node.getValue(), COMPLAINT_INTERVAL))
                                .keySet());
    }

    private boolean hasFailed(HostId hostId, NodeLoader loader, Duration duration) {
        return closedNodes.contains(hostId) || exclusionEndTimes.containsKey(hostId) || loader.hasFailedFor(duration);
    }

    private void excludeFailedReaders(Map<HostId, NodeLoader> loaders) {
        exclusionEndTimes.values().removeIf(time -> loop.getTime().compareTo(time) >= 0);
        complaintTimes.values().removeIf(time -> loop.hasElapsed(COMPLAINT_INTERVAL, time));
        loaders.forEach((hostId, loader) -> loader.getFailedReaders().stream()
                .filter(reader ->
                        loaders.containsKey(reader) && loaders.get(reader).hasSchedule())
                // A node that the others cannot reach is more likely cut off than its readers are.
                .filter(reader -> !exclusionEndTimes.containsKey(hostId))
                .filter(reader -> !complaintTimes.containsKey(hostId) && !exclusionEndTimes.containsKey(reader))
                .findFirst()
                .ifPresent(reader -> {
                    complaintTimes.put(hostId, loop.getTime());
                    int doublingCount = Math.min(MAX_DOUBLING_COUNT, exclusionCounts.add(reader, 1));
                    exclusionEndTimes.put(
                            reader, loop.getTime().plus(EXCLUSION_PERIOD.multipliedBy(1L << doublingCount)));
                }));
    }
}
