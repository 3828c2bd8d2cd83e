package io.schemafence.manager.cluster;

import com.google.common.collect.Maps;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.HedgedCall;
import io.schemafence.manager.eventloop.TaskQueue;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.log.TablePurge;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.NodeStateRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the cluster's members through the seed agents, and addresses each by its host ID. Thread-safe. */
public final class Cluster {
    private static final Duration HEDGE_DELAY = Duration.ofMillis(200);
    private static final Duration STATE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration DOWN_NODE_TIMEOUT = Duration.ofSeconds(1);
    /** Exceeds the interval of recovery points, each of which sends a silent node another probe. */
    private static final Duration SILENCE_PROBE_TIMEOUT = Duration.ofMinutes(1);

    private static final NodeStateRequest MEMBERS_REQUEST =
            NodeStateRequest.newBuilder().setIncludeMembers(true).build();
    private static final NodeStateRequest PROBE_REQUEST =
            NodeStateRequest.newBuilder().setProbe(true).build();

    private final Map<HostId, NodeState> lastStates = new ConcurrentHashMap<>();
    private final List<String> seeds;
    private final AgentClient agents;
    private final AgentEndpoints endpoints;
    private final SilentAgents silentAgents;

    /** The contact points that another one has overtaken, which are asked last. */
    private final SilentAgents silentContacts;

    private final Supplier<TaskQueue> taskQueues;
    /** The seed that last described the cluster, then the other seeds, then the other members that have been seen alive. */
    private volatile List<String> contactPoints;

    private volatile Optional<NodeState> lastContact = Optional.empty();

    public Cluster(List<String> seeds, AgentClient agents, Supplier<TaskQueue> taskQueues) {
        this.seeds = List.copyOf(seeds);
        this.agents = agents;
        this.taskQueues = taskQueues;
        contactPoints = this.seeds;
        endpoints = new AgentEndpoints(seeds, agents);
        Function<String, CompletableFuture<NodeState>> sendProbe =
                endpoint -> agents.getNodeState(endpoint, PROBE_REQUEST, SILENCE_PROBE_TIMEOUT);
        silentAgents = new SilentAgents(sendProbe);
        silentContacts = new SilentAgents(sendProbe);
    }

    /** Returns where the agent of the node with broadcast address {@code address} listens. */
    public String getEndpoint(HostId hostId, String address) {
        return endpoints.getEndpoint(hostId, address);
    }

    public String getEndpoint(ClusterMember member) {
        return getEndpoint(HostId.fromBytes(member.getHostId()), member.getAddress());
    }

    /**
     * Asks every member for its state.
     *
     * @throws ClusterUnavailableException if no agent answers
     */
    public ClusterView discoverNodes() throws InterruptedException {
        return discoverNodes(STATE_TIMEOUT);
    }

    /** Like {@link #discoverNodes()}, but waits {@code timeout} for each member. */
    public ClusterView discoverNodes(Duration timeout) throws InterruptedException {
        NodeState contact = readMembers();
        return readStates(contact, contact.getMembersList(), timeout);
    }

    ClusterView readStates(NodeState contact) throws InterruptedException {
        return readStates(contact, contact.getMembersList(), STATE_TIMEOUT);
    }

    /** Waits for no node that is down, and only briefly for the others. */
    List<NodeState> readStatesOfResponsiveNodes(NodeState contact) throws InterruptedException {
        return readStates(
                        contact,
                        contact.getMembersList().stream()
                                .filter(ClusterMember::getAlive)
                                .toList(),
                        DOWN_NODE_TIMEOUT)
                .getStates();
    }

    ClusterView readStates(NodeState contact, List<ClusterMember> members, Duration timeout)
            throws InterruptedException {
        EventLoop loop = new EventLoop(taskQueues.get());
        List<ClusterView.Node> nodes = new ArrayList<>();
        for (ClusterMember member : members) {
            String endpoint = getEndpoint(member);
            loop.onCompletion(
                    readNodeState(member, member.getAlive() ? timeout : DOWN_NODE_TIMEOUT),
                    state -> nodes.add(new ClusterView.Node(member, endpoint, state, null)),
                    failure -> nodes.add(new ClusterView.Node(member, endpoint, null, failure.getMessage())));
        }
        loop.runUntil(() -> nodes.size() == members.size());
        nodes.sort(Comparator.comparing(ClusterView.Node::getHostId));
        return new ClusterView(contact.getClusterName(), contact.getPartitioner(), nodes);
    }

    /**
     * Returns the state, with the members, of the first serving node that answers.
     *
     * @throws ClusterUnavailableException if none does
     */
    public NodeState readMembers() throws InterruptedException {
        EventLoop loop = new EventLoop(taskQueues.get());

        Map<Boolean, List<String>> pointsBySilence =
                contactPoints.stream().collect(Collectors.partitioningBy(silentContacts::hasPendingProbe));
        Map<String, CompletableFuture<NodeState>> calls = new LinkedHashMap<>();
        CompletableFuture<Map.Entry<String, NodeState>> answer = HedgedCall.start(
                loop,
                Stream.of(false, true)
                        .flatMap(isSilent -> pointsBySilence.getOrDefault(isSilent, List.of()).stream())
                        .toList(),
                HEDGE_DELAY,
                endpoint -> calls.computeIfAbsent(
                                endpoint, key -> agents.getNodeState(key, MEMBERS_REQUEST, STATE_TIMEOUT))
                        .thenApply(state -> Map.entry(endpoint, checkContact(endpoint, state))));
        loop.runUntil(answer::isDone);
        Maps.filterValues(calls, call -> !call.isDone()).keySet().forEach(silentContacts::recordSilence);
        try {
            NodeState contact = answer.get().getValue();
            recordContact(contact);
            endpoints.resolveEndpoints(loop, contact.getMembersList());
            Set<String> knownPoints = Set.copyOf(contactPoints);
            contactPoints = Stream.of(
                            Stream.of(answer.get().getKey()).filter(seeds::contains),
                            seeds.stream(),
                            contact.getMembersList().stream()
                                    .filter(member -> member.getAlive() || knownPoints.contains(getEndpoint(member)))
                                    .map(this::getEndpoint))
                    .flatMap(Function.identity())
                    .distinct()
                    .toList();
            return contact;
        } catch (ExecutionException e) {
            throw new ClusterUnavailableException(e);
        }
    }

    /** Reads a member's state. Its truncation records cross the network only when they have changed. */
    public CompletableFuture<NodeState> readNodeState(ClusterMember member, Duration timeout) {
        return readNodeState(member, List.of(), timeout);
    }

    /** Like {@link #readNodeState(ClusterMember, Duration)}, with the node's verdict on {@code purges}. */
    public CompletableFuture<NodeState> readNodeState(ClusterMember member, List<TablePurge> purges, Duration timeout) {
        NodeState known = lastStates.getOrDefault(HostId.fromBytes(member.getHostId()), NodeState.getDefaultInstance());
        NodeStateRequest request = NodeStateRequest.newBuilder()
                .setKnownTruncationDigest(known.getTruncationDigest())
                .addAllPurges(purges)
                .build();
        return callMember(member, request, timeout).thenApply(answer -> recordState(member, known, answer));
    }

    /** Completes once the member's Cassandra process has answered. The result says nothing else. */
    public CompletableFuture<NodeState> probeNode(ClusterMember member, Duration timeout) {
        return callMember(member, PROBE_REQUEST, timeout);
    }

    private CompletableFuture<NodeState> callMember(ClusterMember member, NodeStateRequest request, Duration timeout) {
        String endpoint = getEndpoint(member);
        CompletableFuture<NodeState> answer = agents.getNodeState(endpoint, request, timeout);
        var unused = answer.exceptionally(failure -> {
            endpoints.probeOtherEndpoint(member, endpoint);
            return NodeState.getDefaultInstance();
        });
        return answer;
    }

    /** Notes that a backup or recovery point has waited for {@code member} in vain. */
    public void recordSilence(ClusterMember member) {
        silentAgents.recordSilence(getEndpoint(member));
    }

    /** Returns whether {@code member} has answered neither a probe nor a read of its state since {@link #recordSilence}. */
    public boolean isSilent(ClusterMember member) {
        return silentAgents.isSilent(getEndpoint(member));
    }

    /** Returns whether the probe of {@link #recordSilence} has neither been answered nor failed, as for a paused process. */
    public boolean hasPendingProbe(ClusterMember member) {
        return silentAgents.hasPendingProbe(getEndpoint(member));
    }

    /** Returns, without a call, the last state of {@code member} if it has answered at its current address. */
    public Optional<NodeState> findLastState(ClusterMember member) {
        return Optional.ofNullable(lastStates.get(HostId.fromBytes(member.getHostId())))
                .filter(state -> state.getAddress().equals(member.getAddress()));
    }

    /**
     * Keeps and returns the whole state of {@code answer}, whose request had the truncation digest of {@code known}.
     *
     * @throws AgentException if another node than {@code member} has answered
     */
    public NodeState recordState(ClusterMember member, NodeState known, NodeState answer) {
        HostId hostId = HostId.fromBytes(member.getHostId());
        if (!answer.getHostId().equals(member.getHostId())) {
            String endpoint = getEndpoint(member);
            endpoints.removeEndpoint(hostId);
            throw new AgentException(
                    AgentException.Kind.NODE_UNAVAILABLE,
                    "agent " + endpoint + " serves node " + HostId.fromBytes(answer.getHostId()) + ", not " + hostId);
        }
        NodeState state =
                answer.getTruncationDigest().equals(known.getTruncationDigest()) && answer.getTruncationsCount() == 0
                        ? answer.toBuilder()
                                .addAllTruncations(known.getTruncationsList())
                                .build()
                        : answer;
        lastStates.put(hostId, state);
        silentAgents.recordAnswer(getEndpoint(member));
        silentContacts.recordAnswer(getEndpoint(member));
        return state;
    }

    /** Returns the state of the node that last listed the members. */
    Optional<NodeState> findLastContact() {
        return lastContact;
    }

    /** Returns, without a call, the last state of each member of {@code contact} that has answered at its current address. */
    List<NodeState> getLastStates(NodeState contact) {
        return contact.getMembersList().stream()
                .flatMap(member -> findLastState(member).stream())
                .toList();
    }

    /** Returns the state of {@code member} with the members that it lists, or empty if it does not answer. */
    Optional<NodeState> readStateWithMembers(ClusterMember member) throws InterruptedException {
        EventLoop loop = new EventLoop(taskQueues.get());
        List<Optional<NodeState>> answers = new ArrayList<>();
        loop.onCompletion(
                agents.getNodeState(getEndpoint(member), MEMBERS_REQUEST, STATE_TIMEOUT),
                state -> answers.add(Optional.of(state)),
                failure -> answers.add(Optional.empty()));
        loop.runUntil(() -> !answers.isEmpty());
        return answers.get(0);
    }

    private void recordContact(NodeState contact) {
        NodeState known = lastStates.get(HostId.fromBytes(contact.getHostId()));
        if (known != null && !NodeMatching.identifyNode(known).hasSameLocation(NodeMatching.identifyNode(contact))) {
            // The cached states may be those of another cluster that had the same addresses.
            lastStates.clear();
        }
        lastStates.put(HostId.fromBytes(contact.getHostId()), contact);
        lastContact = Optional.of(contact);
    }

    /** A node that is joining or has left has an outdated view, and a former member's address may serve another cluster. */
    private NodeState checkContact(String endpoint, NodeState state) {
        NodeState known = lastStates.getOrDefault(HostId.fromBytes(state.getHostId()), NodeState.getDefaultInstance());
        if (!seeds.contains(endpoint) && !known.getNodeFingerprint().equals(state.getNodeFingerprint())) {
            throw new AgentException(
                    AgentException.Kind.REFUSED, "agent " + endpoint + " is neither a seed nor a known node's");
        }
        return requireReady(state);
    }

    /** Returns {@code state}, or throws {@link AgentException} if its node does not serve its ranges. */
    public static NodeState requireReady(NodeState state) {
        if (!state.getReady()) {
            throw new AgentException(
                    AgentException.Kind.NODE_UNAVAILABLE,
                    "node " + state.getAddress() + " is starting or streaming, or has left the ring");
        }
        return state;
    }
}
