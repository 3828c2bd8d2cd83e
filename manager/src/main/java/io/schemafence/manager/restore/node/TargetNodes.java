package io.schemafence.manager.restore.node;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.manager.cluster.Cluster;
import io.schemafence.manager.cluster.ClusterUnavailableException;
import io.schemafence.manager.cluster.ClusterView;
import io.schemafence.manager.cluster.RestoreAgentClient;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.ring.FilledRanges;
import io.schemafence.manager.restore.ring.Ring;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.fill.DescribeRingRequest;
import io.schemafence.protocol.fill.RestoreProtocol;
import io.schemafence.protocol.fill.RingDescription;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.NodeState;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The current members and ring of a restore's target, kept up to date while the event loop runs. Every future that it
 * returns completes on the loop's thread.
 */
public final class TargetNodes {
    private static final Duration RING_POLL_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_DESCRIBED_NODE_COUNT = 10;

    private final Map<HostId, NodeMonitor> monitors = new TreeMap<>();
    private final EventLoop loop;
    private final Cluster cluster;
    private final RestoreAgentClient agents;
    private final Duration retryTimeout;
    private final NodeState contact;
    private DescribeRingRequest ringRequest = DescribeRingRequest.getDefaultInstance();
    private Ring ring = Ring.EMPTY;
    private long ringEpoch;
    private int ringContactIndex;
    private boolean protocolRequired;

    private TargetNodes(
            EventLoop loop, Cluster cluster, RestoreAgentClient agents, Duration retryTimeout, NodeState contact) {
        this.contact = contact;
        this.loop = loop;
        this.cluster = cluster;
        this.agents = agents;
        this.retryTimeout = retryTimeout;
    }

    /**
     * Returns once every member has answered or failed to.
     *
     * @param retryTimeout for how long a call that keeps failing is repeated
     * @throws ClusterUnavailableException if no agent answers
     */
    public static TargetNodes discoverNodes(
            EventLoop loop, Cluster cluster, RestoreAgentClient agents, Duration retryTimeout)
            throws InterruptedException {
        NodeState contact = cluster.readMembers();
        TargetNodes nodes = new TargetNodes(loop, cluster, agents, retryTimeout, contact);
        nodes.ringEpoch = contact.getEpoch();
        nodes.updateMembers(contact.getMembersList());
        nodes.awaitFirstPolls();
        loop.schedule(RING_POLL_INTERVAL, nodes::pollRing);
        return nodes;
    }

    /** From now on, treats a node whose agent or plugin has another restore protocol version as unreachable. */
    public void requireProtocolVersion() {
        protocolRequired = true;
        monitors.values().forEach(NodeMonitor::requireProtocolVersion);
    }

    /** Returns the answering nodes that {@link #requireProtocolVersion} would exclude. */
    public Set<HostId> getIncompatibleNodes() {
        return selectNodes(monitor -> monitor.isAnswering() && !RestoreProtocol.isSupportedBy(monitor.getState()));
    }

    public EventLoop getLoop() {
        return loop;
    }

    public RestoreAgentClient getAgents() {
        return agents;
    }

    public Ring getRing() {
        return ring;
    }

    /** Makes {@link #getRing} describe {@code keyspaces}, at {@code minimumEpoch} or later. */
    public void watchKeyspaces(List<DescribeRingRequest.Keyspace> keyspaces, Epoch minimumEpoch)
            throws InterruptedException {
        ringRequest =
                DescribeRingRequest.newBuilder().addAllKeyspaces(keyspaces).build();
        refreshRing(minimumEpoch);
    }

    /** Returns once the members and the ring are those of {@code minimumEpoch} or later. */
    public void refreshRing(Epoch minimumEpoch) throws InterruptedException {
        ringEpoch = Math.max(ringEpoch, minimumEpoch.value());
        LoopFutures.awaitResult(loop, retryCall(this::readRing));
        awaitFirstPolls();
    }

    /** Reads the state of every awaited node again, and returns the answers. */
    @CanIgnoreReturnValue
    public Map<HostId, NodeState> refreshStates() throws InterruptedException {
        return LoopFutures.awaitResult(
                loop, callEachAwaitedNode(hostId -> getMonitor(hostId).refreshState()));
    }

    /** Applies the current ring and disks to {@code filled}. */
    public void updateFilledRanges(FilledRanges filled) {
        filled.updateRing(ring);
        getAwaitedNodes()
                .forEach(hostId ->
                        filled.updateFingerprint(hostId, getState(hostId).getNodeFingerprint()));
    }

    /** Returns the members, with the states of those that are awaited. */
    public ClusterView getView() {
        return new ClusterView(
                contact.getClusterName(),
                contact.getPartitioner(),
                monitors.values().stream()
                        .map(monitor -> new ClusterView.Node(
                                monitor.getMember(),
                                cluster.getEndpoint(monitor.getMember()),
                                monitor.isAwaited() ? monitor.getState() : null,
                                monitor.isAwaited() ? null : monitor.findError().orElseThrow()))
                        .toList());
    }

    public Set<HostId> getMembers() {
        return selectNodes(monitor -> ClusterView.mayHoldData(monitor.getMember()));
    }

    /** Returns the nodes that can take part in a restore now. */
    public Set<HostId> getAvailableNodes() {
        return selectNodes(NodeMonitor::isAvailable);
    }

    /** Returns the available nodes, and those whose outage is still too short to go on without them. */
    public Set<HostId> getAwaitedNodes() {
        return selectNodes(NodeMonitor::isAwaited);
    }

    /** Returns the nodes that serve clients and whose agent answers, even if the other nodes have marked them down. */
    public Set<HostId> getAnsweringNodes() {
        return selectNodes(NodeMonitor::isAnswering);
    }

    /** Returns the addresses of the first few of {@code hostIds}, for a message. */
    public String describeAddresses(Set<HostId> hostIds) {
        return Maps.filterKeys(monitors, hostIds::contains).values().stream()
                .map(monitor -> monitor.getMember().getAddress())
                .limit(MAX_DESCRIBED_NODE_COUNT)
                .collect(joining(", ", "[", hostIds.size() > MAX_DESCRIBED_NODE_COUNT ? ", ...]" : "]"));
    }

    public Set<HostId> getAvailableCmsMembers() {
        return selectNodes(
                monitor -> monitor.isAvailable() && monitor.getMember().getCmsMember());
    }

    public Optional<ClusterMember> findMember(HostId hostId) {
        return Optional.ofNullable(monitors.get(hostId)).map(NodeMonitor::getMember);
    }

    /** Returns where other agents reach the agent of an awaited node. */
    public String getPeerEndpoint(HostId hostId) {
        String host = HostAndPort.fromString(
                        cluster.getEndpoint(getMonitor(hostId).getMember()))
                .getHost();
        return HostAndPort.fromParts(host, getState(hostId).getPeerPort()).toString();
    }

    /** Returns the last state of an awaited node. */
    public NodeState getState(HostId hostId) {
        return getMonitor(hostId).getState();
    }

    /** Names the nodes that are unreachable or whose last call failed, each with its error. */
    public String describeErrors() {
        return monitors.values().stream()
                .flatMap(monitor ->
                        monitor
                                .findError()
                                .map(error -> "; node " + monitor.getMember().getAddress() + ": " + error)
                                .stream())
                .limit(MAX_DESCRIBED_NODE_COUNT)
                .collect(joining());
    }

    /** Says why the awaited nodes cannot complete a restore, unless they are a quorum of every range. */
    public Optional<String> describeMissingQuorum() {
        Set<String> keyspaces = ring.findKeyspacesWithoutQuorum(getAwaitedNodes());
        return keyspaces.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "Fewer than a quorum of replicas (all, with Accord or a materialized view; --exclude omits a view)"
                                + " are reachable for some rows of the keyspaces "
                                + Iterables.limit(keyspaces, MAX_DESCRIBED_NODE_COUNT) + describeErrors());
    }

    /** Makes one call, with the endpoint of the node's agent. It fails as soon as the node is no longer awaited. */
    public <T> CompletableFuture<T> callNode(HostId hostId, Function<String, CompletableFuture<T>> call) {
        NodeMonitor monitor = monitors.get(hostId);
        return monitor == null
                ? CompletableFuture.failedFuture(
                        new AgentException(AgentException.Kind.NO_ANSWER, "node " + hostId + " has left the cluster"))
                : monitor.callNode(call);
    }

    /** Repeats {@code call} while it fails in a way that is not permanent, up to the retry timeout. */
    public <T> CompletableFuture<T> retryCall(Supplier<CompletableFuture<T>> call) {
        return LoopFutures.retryCall(loop, retryTimeout, call);
    }

    /** Calls each awaited node until it answers or is no longer awaited, and returns the answers. */
    public <T> CompletableFuture<Map<HostId, T>> callAwaitedNodes(Function<String, CompletableFuture<T>> call) {
        return callEachAwaitedNode(hostId -> callNode(hostId, call));
    }

    /** Like {@link #callAwaitedNodes}, for calls that differ between nodes. They must use {@link #callNode}. */
    public <T> CompletableFuture<Map<HostId, T>> callEachAwaitedNode(Function<HostId, CompletableFuture<T>> call) {
        return collectAnswers(
                getAwaitedNodes(),
                hostId -> retryCall(() -> isAwaited(hostId)
                        ? call.apply(hostId)
                                .thenApply(Optional::of)
                                .exceptionallyCompose(failure -> isAwaited(hostId)
                                        ? CompletableFuture.failedFuture(failure)
                                        : CompletableFuture.completedFuture(Optional.empty()))
                        : CompletableFuture.completedFuture(Optional.empty())));
    }

    /** Calls each of {@code hostIds} once, and returns the answers. {@link #describeErrors} has the failures. */
    @CanIgnoreReturnValue
    public <T> Map<HostId, T> tryNodes(Set<HostId> hostIds, BiFunction<HostId, String, CompletableFuture<T>> call)
            throws InterruptedException {
        return LoopFutures.awaitResult(loop, callNodesOnce(hostIds, call));
    }

    /** Like {@link #tryNodes}, without waiting. */
    public <T> CompletableFuture<Map<HostId, T>> callNodesOnce(
            Set<HostId> hostIds, BiFunction<HostId, String, CompletableFuture<T>> call) {
        return collectAnswers(
                hostIds,
                hostId -> callNode(hostId, endpoint -> call.apply(hostId, endpoint))
                        .handle((answer, failure) -> Optional.ofNullable(answer)));
    }

    private <T> CompletableFuture<Map<HostId, T>> collectAnswers(
            Set<HostId> hostIds, Function<HostId, CompletableFuture<Optional<T>>> call) {
        Map<HostId, T> answers = new TreeMap<>();
        Set<HostId> remaining = new HashSet<>(hostIds);
        CompletableFuture<Map<HostId, T>> result =
                hostIds.isEmpty() ? CompletableFuture.completedFuture(answers) : new CompletableFuture<>();
        for (HostId hostId : hostIds) {
            loop.onCompletion(
                    call.apply(hostId),
                    answer -> {
                        answer.ifPresent(value -> answers.put(hostId, value));
                        remaining.remove(hostId);
                        if (remaining.isEmpty()) {
                            result.complete(answers);
                        }
                    },
                    result::completeExceptionally);
        }
        return result;
    }

    private boolean isAwaited(HostId hostId) {
        return monitors.containsKey(hostId) && getMonitor(hostId).isAwaited();
    }

    private NodeMonitor getMonitor(HostId hostId) {
        return requireNonNull(monitors.get(hostId), hostId::toString);
    }

    private Set<HostId> selectNodes(Predicate<NodeMonitor> filter) {
        return new TreeSet<>(Maps.filterValues(monitors, filter::test).keySet());
    }

    private void awaitFirstPolls() throws InterruptedException {
        loop.runUntil(() -> monitors.values().stream().allMatch(NodeMonitor::isPolled));
    }

    private void pollRing() {
        Runnable scheduleNextPoll = () -> loop.schedule(RING_POLL_INTERVAL, this::pollRing);
        loop.onCompletion(readRing(), description -> scheduleNextPoll.run(), failure -> scheduleNextPoll.run());
    }

    /** Asks the nodes in turn, so that one with an outdated view delays nothing for long. */
    private CompletableFuture<RingDescription> readRing() {
        List<HostId> contacts = List.copyOf(selectNodes(NodeMonitor::isAnswering));
        if (contacts.isEmpty()) {
            return CompletableFuture.failedFuture(
                    new AgentException(AgentException.Kind.NO_ANSWER, "No node is reachable" + describeErrors()));
        }
        DescribeRingRequest request = ringRequest.toBuilder()
                .setMinimumEpoch(ringEpoch)
                .setKnownPlacementVersion(ring.getVersion())
                .build();
        HostId hostId = contacts.get(Math.floorMod(ringContactIndex++, contacts.size()));
        return callNode(hostId, endpoint -> agents.describeRing(endpoint, request))
                .thenApply(description -> {
                    if (description.getEpoch() < ringEpoch
                            || !request.getKeyspacesList().equals(ringRequest.getKeyspacesList())
                            || !request.getKnownPlacementVersion().equals(ring.getVersion())) {
                        throw new AgentException(
                                AgentException.Kind.FAILED, "A newer description of the ring has arrived first");
                    }
                    ringEpoch = description.getEpoch();
                    updateMembers(description.getMembersList());
                    if (!description.getPlacementVersion().equals(ring.getVersion())) {
                        ring = new Ring(
                                description,
                                request.getKeyspacesList().stream()
                                        .filter(DescribeRingRequest.Keyspace::getNeedsAllReplicas)
                                        .map(DescribeRingRequest.Keyspace::getName)
                                        .collect(toSet()));
                    }
                    return description;
                });
    }

    /** The failure detector of a node that sees no majority is ignored, because that node may be the one that is cut off. */
    private void updateMembers(List<ClusterMember> members) {
        boolean seesMajority = members.stream().filter(ClusterMember::getAlive).count() > members.size() / 2;
        Map<HostId, ClusterMember> membersById =
                Maps.uniqueIndex(members, member -> HostId.fromBytes(member.getHostId()));
        List.copyOf(Sets.difference(monitors.keySet(), membersById.keySet()))
                .forEach(hostId -> requireNonNull(monitors.remove(hostId)).markRemoved());
        membersById.forEach((hostId, member) -> {
            if (!monitors.containsKey(hostId)) {
                monitors.put(hostId, new NodeMonitor(loop, cluster, member));
                if (protocolRequired) {
                    getMonitor(hostId).requireProtocolVersion();
                }
                getMonitor(hostId).pollState();
            }
            getMonitor(hostId).updateMember(member, seesMajority);
        });
    }
}
