package io.schemafence.manager.restore.data;

import com.google.common.collect.Maps;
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

    private static final Duration EXCLUSION_PERIOD = Duration.ofMinutes(5);

    private final Map<String, Datacenter> datacenters = new TreeMap<>();
    private final Map<HostId, Duration> complaintTimes = new HashMap<>();
    private final Map<HostId, Duration> exclusionTimes = new HashMap<>();
    private final Map<HostId, Long> sourceBytes = new HashMap<>();
    private final TargetNodes nodes;
    private final EventLoop loop;
    private final RestorePlan plan;
    private final Duration startTime;

    private final class Datacenter {
        final ShuffleScheduler scheduler = new ShuffleScheduler(
                plan.getShuffle().getBatchesList(), plan.getShuffle().getWindowBytes());
        ReaderAssignment readers;
        ShuffleSchedule schedule = ShuffleSchedule.getDefaultInstance();

        Datacenter(ReaderAssignment readers) {
            this.readers = readers;
        }
    }

    ShuffleCoordinator(TargetNodes nodes, RestorePlan plan) {
        this.nodes = nodes;
        this.plan = plan;
        loop = nodes.getLoop();
        startTime = loop.getTime();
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
        Set<HostId> healthy = Sets.difference(loaders.keySet(), exclusionTimes.keySet());
        ReaderAssignment readers = datacenter.readers.restrictTo(healthy.isEmpty() ? loaders.keySet() : healthy);
        if (!readers.equals(datacenter.readers)) {
            LOGGER.info(
                    "Reassigning the saved nodes of the readers {}",
                    Sets.difference(datacenter.readers.listReaders(), readers.listReaders()));
            datacenter.readers = readers;
        }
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

    private void excludeFailedReaders(Map<HostId, NodeLoader> loaders) {
        exclusionTimes.values().removeIf(time -> loop.hasElapsed(EXCLUSION_PERIOD, time));
        complaintTimes.values().removeIf(time -> loop.hasElapsed(COMPLAINT_INTERVAL, time));
        loaders.forEach((hostId, loader) -> {
            if (loader.hasFailedFor(COMPLAINT_INTERVAL)) {
                exclusionTimes.put(hostId, loop.getTime());
            }
            loader.getFailedReaders().stream()
                    .filter(reader ->
                            loaders.containsKey(reader) && loaders.get(reader).hasSchedule())
                    .filter(reader -> !complaintTimes.containsKey(hostId) && !exclusionTimes.containsKey(reader))
                    .findFirst()
                    .ifPresent(reader -> {
                        complaintTimes.put(hostId, loop.getTime());
                        exclusionTimes.put(reader, loop.getTime());
                    });
        });
    }
}
