package io.schemafence.manager.restore.estimate;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.data.LoadRequests;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.Findings;
import io.schemafence.manager.restore.plan.SourceSelection;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.ring.FilledRanges;
import io.schemafence.manager.restore.ring.Ring;
import io.schemafence.manager.restore.shuffle.ReaderAssignment;
import io.schemafence.manager.restore.shuffle.ShufflePlanner;
import io.schemafence.protocol.agent.AssignedRanges;
import io.schemafence.protocol.agent.DescribeSourceRequest;
import io.schemafence.protocol.agent.FreeSpace;
import io.schemafence.protocol.agent.FreeSpaceRequest;
import io.schemafence.protocol.agent.SizeRatios;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.agent.TableLocation;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.ShufflePlan;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Checks, before a restore, that enough replicas are reachable and have room for their rows, and chooses the data path. */
public final class ReplicaChecks {
    private static final int TRIAL_NODE_COUNT = 3;

    /** Fragments compress less than Zstd does, slices are uneven, and a reader also holds its pack cache and sorted logs. */
    private static final int DISK_BYTES_PER_SAVED_BYTE = 4;

    private static final SizeRatios UNCHANGED_SIZES =
            SizeRatios.newBuilder().setTotalRatio(1).build();

    /** A reachable node, with the estimated bytes that it reads from the repository, and that it then holds. */
    public record Node(HostId hostId, String address, long downloadBytes, long restoredBytes, long freeBytes) {}

    /** Without {@code shuffle}, each node reads the repository itself. */
    public record Result(List<Node> nodes, Optional<ShufflePlan> shuffle) {
        public static final Result EMPTY = new Result(List.of(), Optional.empty());
    }

    /** Learns how many of the saved nodes are described. */
    @FunctionalInterface
    public interface ProgressListener {
        void setNodeCounts(int describedCount, int savedCount);
    }

    private final TargetNodes nodes;
    private final Findings findings;
    private final RestoreId id;
    private final RestorePlan plan;
    private final LoadRequests requests;
    private final boolean dryRun;
    private final SourceSurvey survey;
    private final CompletableFuture<Measurements> measurements;

    private record Measurements(
            SourceSizes sizes,
            Map<HostId, SourceSizes.NodeLoad> loads,
            Map<HostId, FreeSpace> spaces,
            SizeRatios ratios) {}

    /**
     * Starts to describe the saved nodes and to measure the targets, which goes on while the event loop runs. A dry run takes
     * longer for a closer estimate.
     *
     * @param authTableIds the saved tables of {@code system_auth} to locate
     */
    public ReplicaChecks(
            TargetNodes nodes,
            Findings findings,
            RestoreId id,
            RestorePlan plan,
            RootManifest root,
            SourceSelection selection,
            List<ByteString> authTableIds,
            boolean dryRun,
            ProgressListener listener)
            throws InterruptedException {
        this.nodes = nodes;
        this.findings = findings;
        this.id = id;
        this.plan = plan;
        this.dryRun = dryRun;
        requests = new LoadRequests(id, plan);
        boolean isValid = findings.getProblems().isEmpty();
        if (isValid) {
            nodes.watchKeyspaces(requests.listKeyspaces(), new Epoch(plan.getEpoch()));
        }
        DescribeSourceRequest template = DescribeSourceRequest.newBuilder()
                .setPlan(StagingPlan.newBuilder().setRestoreId(id.value()).setRootManifest(plan.getRootManifest()))
                .addAllLocatedTableIds(authTableIds)
                .build();
        survey = new SourceSurvey(
                nodes,
                template,
                root,
                isValid && !plan.getSchemaOnly() ? listTables(plan, selection) : List.of(),
                dryRun,
                listener);
        measurements = isValid
                ? survey.getResult().thenCompose(this::measureTargets)
                : CompletableFuture.failedFuture(new IllegalStateException("The plan has problems"));
    }

    /** Returns where the saved nodes have the tables of {@code system_auth}. */
    public CompletableFuture<List<TableLocation>> locateTables() {
        return survey.getResult().thenApply(SourceSizes::getLocations);
    }

    /** Returns what each reachable node would load, or {@link Result#EMPTY} if the findings have a problem. */
    public Result finishChecks() throws InterruptedException {
        if (!findings.getProblems().isEmpty()) {
            // No trial merge outlasts the planning.
            nodes.getLoop().runUntil(measurements::isDone);
            return Result.EMPTY;
        }
        Measurements measured = LoopFutures.awaitResult(nodes.getLoop(), measurements);
        SourceSizes sizes = measured.sizes();
        Map<HostId, SourceSizes.NodeLoad> loads = measured.loads();
        Map<HostId, FreeSpace> spaces = measured.spaces();
        SizeRatios ratios = measured.ratios();
        checkReachability(spaces.keySet());
        warnOfExpiredRows(sizes);
        Map<HostId, Long> freeBytes = Maps.transformValues(spaces, FreeSpace::getFreeBytes);
        long reusableBytes =
                spaces.values().stream().mapToLong(FreeSpace::getReusableBytes).sum();
        if (reusableBytes > 0) {
            findings.addWarning(
                    "The nodes reuse " + reusableBytes + " bytes that an ended restore of this backup has staged");
        }
        long logSortBytes = sizes.computeLogSortBytes(ratios);
        Map<HostId, Long> restoredBytes =
                Maps.toMap(spaces.keySet(), hostId -> getLoad(loads, hostId).getBytes(ratios.getTotalRatio()));

        Map<String, Set<HostId>> datacenters = groupByDatacenter(spaces.keySet(), loads.keySet());
        Map<HostId, Double> sourceCounts = new HashMap<>();
        Map<HostId, Double> readerBytes = new HashMap<>();
        datacenters.forEach((name, members) -> {
            ReaderAssignment readers = ReaderAssignment.assignReaders(
                            sizes.getSourceBytes(), plan.getNodesList(), name, members)
                    .restrictTo(members);
            sourceCounts.putAll(readers.sumByReader(Map.of()));
            readerBytes.putAll(readers.sumByReader(sizes.getDownloadBytes()));
        });

        long capacityBytes = sourceCounts.entrySet().stream()
                .mapToLong(reader -> (long) ((double) (requireNonNull(freeBytes.get(reader.getKey()))
                                - requireNonNull(restoredBytes.get(reader.getKey()))
                                - logSortBytes)
                        / DISK_BYTES_PER_SAVED_BYTE
                        / Math.max(1, reader.getValue())))
                .min()
                .orElse(0);
        Optional<ShufflePlan> shuffle = needsShuffle(loads, datacenters.values())
                ? planShuffle(sizes, capacityBytes, datacenters.values())
                : Optional.empty();

        List<Node> estimates = new ArrayList<>();
        freeBytes.forEach((hostId, free) -> {
            SourceSizes.NodeLoad load = getLoad(loads, hostId);
            long downloadBytes = shuffle.isPresent()
                    ? Math.round(readerBytes.getOrDefault(hostId, 0.0))
                    : load.sources().stream()
                            .mapToLong(source -> sizes.getDownloadBytes().getOrDefault(source, 0L))
                            .sum();
            // A reader sorts the log of one saved node, and any other node those of all of its ranges together.
            double sortedNodeCount = shuffle.isPresent()
                    ? 1
                    : (double) load.getBytes(1) / (double) Math.max(1, sizes.getMaxRestoredBytes());
            Node node = new Node(
                    hostId,
                    nodes.getRing().getMember(hostId).getAddress(),
                    downloadBytes,
                    load.getBytes(ratios.getTotalRatio()),
                    free);
            checkFreeSpace(node, Math.round((double) logSortBytes * sortedNodeCount));
            estimates.add(node);
        });
        return new Result(estimates, shuffle);
    }

    /** A view is rebuilt from its base table, and then takes about as much space as a restore of its saved files would. */
    private static List<SourceSizes.Table> listTables(RestorePlan plan, SourceSelection selection) {
        List<SourceSizes.Table> tables = new ArrayList<>();
        plan.getTablesList()
                .forEach(table -> tables.add(new SourceSizes.Table(
                        table.getSourceKeyspace(),
                        table.getTarget().getKeyspace(),
                        table.getTarget().toBuilder().setId(table.getSourceId()).build())));
        selection
                .getTables()
                .forEach(table -> table.views()
                        .forEach(view -> tables.add(
                                new SourceSizes.Table(table.source().getKeyspace(), view.getKeyspace(), view))));
        return tables;
    }

    private static SourceSizes.NodeLoad getLoad(Map<HostId, SourceSizes.NodeLoad> loads, HostId hostId) {
        return loads.getOrDefault(hostId, new SourceSizes.NodeLoad(Map.of(), Set.of()));
    }

    private CompletableFuture<Measurements> measureTargets(SourceSizes sizes) {
        Map<HostId, SourceSizes.NodeLoad> loads = sizes.estimateLoads(plan.getOnlySourcesMap());
        return nodes.callEachAwaitedNode(hostId -> measureFreeSpace(hostId, loads))
                .thenCompose(spaces -> {
                    boolean isSpaceShort = spaces.entrySet().stream()
                            .anyMatch(node -> getLoad(loads, node.getKey()).getBytes(1)
                                    > node.getValue().getFreeBytes() / 2);
                    return (dryRun || isSpaceShort
                                    ? measureSizeRatios(loads)
                                    : CompletableFuture.completedFuture(UNCHANGED_SIZES))
                            .thenApply(ratios -> new Measurements(sizes, loads, spaces, ratios));
                });
    }

    /** Only a replica must be able to read the repository. */
    private CompletableFuture<FreeSpace> measureFreeSpace(HostId hostId, Map<HostId, SourceSizes.NodeLoad> loads) {
        FreeSpaceRequest.Builder request = FreeSpaceRequest.newBuilder().setStagingKey(plan.getStagingKey());
        getLoad(loads, hostId)
                .bytesByRanges()
                .forEach((ranges, bytes) -> request.setRootManifest(plan.getRootManifest())
                        .addAssignedRanges(AssignedRanges.newBuilder().addAllRanges(TokenRanges.toRanges(ranges)))
                        .addRestoredBytes(Math.round(bytes)));
        return nodes.callNode(hostId, endpoint -> nodes.getAgents().measureFreeSpace(endpoint, request.build()));
    }

    private void checkReachability(Set<HostId> reachable) {
        Ring ring = nodes.getRing();
        nodes.describeMissingQuorum().ifPresent(findings::addProblem);
        for (HostId hostId : Sets.difference(ring.getReplicas(), reachable)) {
            findings.addWarning("Node " + ring.getMember(hostId).getAddress()
                    + " was unreachable when the restore was planned; it is filled when it returns");
        }
        ring.findDatacentersWithoutQuorum(reachable)
                .forEach(datacenter -> findings.addWarning("Datacenter " + datacenter
                        + " has no LOCAL_QUORUM for some rows until its unreachable nodes are filled"));
    }

    /** A few nodes each merge a sample of their widest range, which few saved nodes overlap. */
    private CompletableFuture<SizeRatios> measureSizeRatios(Map<HostId, SourceSizes.NodeLoad> loads) {
        FilledRanges filled = FilledRanges.createEmpty(nodes.getRing());
        Set<HostId> samplers = Sets.intersection(loads.keySet(), nodes.getAvailableNodes()).stream()
                .filter(hostId -> getLoad(loads, hostId).getBytes(1) > 0)
                .sorted(Comparator.comparingLong(
                        hostId -> -getLoad(loads, hostId).getBytes(1)))
                .limit(TRIAL_NODE_COUNT)
                .collect(toSet());
        return nodes.callNodesOnce(
                        samplers,
                        (hostId, endpoint) -> nodes.getAgents()
                                .measureSizeRatios(
                                        endpoint,
                                        requests.createStagingPlan(
                                                hostId,
                                                filled.getMissingRanges(hostId).selectWidestRanges(),
                                                0)))
                .thenApply(samples -> averageRatios(samples.values()));
    }

    private static SizeRatios averageRatios(Collection<SizeRatios> samples) {
        return SizeRatios.newBuilder()
                .setTotalRatio(samples.stream()
                        .mapToDouble(SizeRatios::getTotalRatio)
                        .average()
                        .orElse(1))
                .putAllTableRatios(samples.stream()
                        .flatMap(sample -> sample.getTableRatiosMap().entrySet().stream())
                        .collect(Collectors.groupingBy(
                                Map.Entry::getKey, Collectors.averagingDouble(Map.Entry::getValue))))
                .build();
    }

    /** Returns the {@code reachable} nodes of the datacenters that have {@code replicas}. */
    private Map<String, Set<HostId>> groupByDatacenter(Set<HostId> reachable, Set<HostId> replicas) {
        Map<String, Set<HostId>> datacenters = reachable.stream()
                .collect(Collectors.groupingBy(
                        hostId -> nodes.getRing().getMember(hostId).getDatacenter(),
                        TreeMap::new,
                        Collectors.toCollection(TreeSet::new)));
        datacenters.values().removeIf(members -> Collections.disjoint(members, replicas));
        return datacenters;
    }

    /** Returns whether two nodes of one datacenter would read the same saved node. */
    private boolean needsShuffle(Map<HostId, SourceSizes.NodeLoad> loads, Collection<Set<HostId>> datacenters) {
        return plan.getOnlySourcesCount() == 0
                && findings.getProblems().isEmpty()
                && nodes.getAwaitedNodes().stream()
                        .allMatch(hostId -> nodes.getState(hostId).getPeerPort() != 0)
                && datacenters.stream().anyMatch(members -> {
                    List<HostId> sources = members.stream()
                            .flatMap(hostId -> getLoad(loads, hostId).sources().stream())
                            .toList();
                    return Set.copyOf(sources).size() < sources.size();
                });
    }

    private Optional<ShufflePlan> planShuffle(
            SourceSizes sizes, long capacityBytes, Collection<Set<HostId>> datacenters) throws InterruptedException {
        Optional<ShufflePlan> shuffle = ShufflePlanner.planShuffle(
                sizes.getMaxTableBytes(),
                sizes.getSourceBytes(),
                sizes.uniteSavedRanges().values(),
                capacityBytes);
        PeerCheck peers = shuffle.isEmpty()
                ? new PeerCheck(Set.of(), Optional.of("a node has too little free disk to hold rows for the others"))
                : PeerCheck.checkPeers(nodes, id, datacenters);
        if (peers.problem().isPresent()) {
            findings.addWarning(
                    "Each node reads all saved replicas of its ranges itself, which takes several times as long, because "
                            + peers.problem().get());
            return Optional.empty();
        }
        if (!peers.closedNodes().isEmpty()) {
            findings.addWarning("Other agents read for the nodes " + nodes.describeAddresses(peers.closedNodes())
                    + ", whose agent.peer_port is closed");
        }
        return shuffle.map(planned -> planned.toBuilder()
                .addAllClosedHostIds(Iterables.transform(peers.closedNodes(), HostId::toBytes))
                .build());
    }

    private void checkFreeSpace(Node node, long logSortBytes) {
        long peakBytes = node.restoredBytes() + Math.max(node.restoredBytes() / 2, logSortBytes);
        if (peakBytes > node.freeBytes()) {
            findings.addProblem("Node " + node.address() + " needs up to " + peakBytes + " bytes of disk, but has "
                    + node.freeBytes() + " free");
        }
    }

    private void warnOfExpiredRows(SourceSizes sizes) {
        for (TablePlan table : plan.getTablesList()) {
            sizes.findExpiredFraction(table.getSourceId())
                    .ifPresent(fraction -> findings.addWarning(
                            "About " + (int) Math.ceil(100 * fraction) + "% of the saved values of table "
                                    + TableName.of(table.getTarget())
                                    + " have expired by TTL since the backup, and are not readable after the restore"));
        }
    }
}
