package io.schemafence.manager.cluster;

import com.google.common.net.HostAndPort;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.HedgedCall;
import io.schemafence.manager.eventloop.TaskQueue;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.NodeStateRequest;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ClusterIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the cluster's members through the seed agents, and addresses each by its host ID. Thread-safe. */
public final class Cluster {
    private static final Duration HEDGE_DELAY = Duration.ofMillis(200);
    private static final Duration STATE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration DOWN_NODE_TIMEOUT = Duration.ofSeconds(1);

    private final Map<HostId, String> seedEndpoints = new ConcurrentHashMap<>();
    private final Map<HostId, NodeState> lastStates = new ConcurrentHashMap<>();
    private final List<String> seeds;
    private final AgentClient agents;
    private final Supplier<TaskQueue> taskQueues;
    /** The seed that last described the cluster, then the other seeds, then the other members. */
    private volatile List<String> contactPoints;

    public Cluster(List<String> seeds, AgentClient agents, Supplier<TaskQueue> taskQueues) {
        this.seeds = List.copyOf(seeds);
        this.agents = agents;
        this.taskQueues = taskQueues;
        contactPoints = this.seeds;
    }

    /** Returns where the agent of a node listens: at the seed that reported its host ID, or else at its address. */
    public String getEndpoint(HostId hostId, String address) {
        return seedEndpoints.getOrDefault(hostId, address);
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

    private ClusterView readStates(NodeState contact, List<ClusterMember> members, Duration timeout)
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
        NodeStateRequest request =
                NodeStateRequest.newBuilder().setIncludeMembers(true).build();
        CompletableFuture<Map.Entry<String, NodeState>> answer = HedgedCall.start(
                loop,
                contactPoints,
                HEDGE_DELAY,
                endpoint -> agents.getNodeState(endpoint, request, STATE_TIMEOUT)
                        .thenApply(state -> Map.entry(endpoint, checkContact(endpoint, state))));
        loop.runUntil(answer::isDone);
        try {
            NodeState contact = answer.get().getValue();
            identifySeeds(loop, contact.getMembersList());
            contactPoints = Stream.of(
                            Stream.of(answer.get().getKey()).filter(seeds::contains),
                            seeds.stream(),
                            contact.getMembersList().stream().map(this::getEndpoint))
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
        HostId hostId = HostId.fromBytes(member.getHostId());
        String endpoint = getEndpoint(member);
        NodeState known = lastStates.getOrDefault(hostId, NodeState.getDefaultInstance());
        NodeStateRequest request = NodeStateRequest.newBuilder()
                .setKnownTruncationDigest(known.getTruncationDigest())
                .build();
        return agents.getNodeState(endpoint, request, timeout).thenApply(answer -> {
            if (!answer.getHostId().equals(member.getHostId())) {
                seedEndpoints.remove(hostId);
                throw new AgentException(
                        AgentException.Kind.NODE_UNAVAILABLE,
                        "agent " + endpoint + " serves node " + HostId.fromBytes(answer.getHostId()) + ", not "
                                + hostId);
            }
            NodeState state = answer.getTruncationDigest().equals(known.getTruncationDigest())
                            && answer.getTruncationsCount() == 0
                    ? answer.toBuilder()
                            .addAllTruncations(known.getTruncationsList())
                            .build()
                    : answer;
            lastStates.put(hostId, state);
            return state;
        });
    }

    /**
     * Identifies the cluster of {@code contact} to a repository. Every node is asked only when {@code owner} does not
     * know {@code contact}. Otherwise the identity adds the nodes that this manager has seen and {@code owner} has not.
     *
     * @throws ClusterUnavailableException if only an unreachable node could show that this cluster is the owner
     */
    public ClusterIdentity identifyCluster(NodeState contact, @Nullable ClusterIdentity owner)
            throws InterruptedException {
        Set<String> knownFingerprints = new HashSet<>(owner == null ? List.of() : owner.nodeFingerprints());
        if (!knownFingerprints.contains(formatFingerprint(contact))) {
            // The cached states may be those of another cluster that had the same addresses.
            lastStates.clear();
            // A new repository accepts any identity, so it is not worth waiting for a slow node.
            ClusterView view = owner == null
                    ? readStates(
                            contact,
                            contact.getMembersList().stream()
                                    .filter(ClusterMember::getAlive)
                                    .toList(),
                            DOWN_NODE_TIMEOUT)
                    : readStates(contact, contact.getMembersList(), STATE_TIMEOUT);
            ClusterIdentity identity = createIdentity(
                    contact.getClusterName(),
                    Stream.concat(Stream.of(contact), view.getStates().stream()).toList());
            if (owner != null
                    && !owner.isSameCluster(identity)
                    && view.getStates().size() < view.nodes().size()) {
                throw new ClusterUnavailableException(
                        "Some nodes are unreachable, and the repository knows none of the others, so it may belong to another cluster."
                                + " Start those nodes or, if this cluster replaces the owner, run `schemafence repository adopt`");
            }
            return identity;
        }
        Stream<NodeState> unknownNodes =
                lastStates.values().stream().filter(state -> !knownFingerprints.contains(formatFingerprint(state)));
        return createIdentity(
                contact.getClusterName(),
                Stream.concat(Stream.of(contact), unknownNodes).toList());
    }

    /** Returns, without a call, whether a repository is new or belongs to the nodes that this manager has last seen. */
    public boolean ownsRepository(CatalogState state) {
        return state.acceptsCluster(createIdentity("", List.copyOf(lastStates.values())));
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

    static ClusterIdentity createIdentity(String clusterName, List<NodeState> states) {
        return new ClusterIdentity(
                clusterName, states.stream().map(Cluster::formatFingerprint).toList());
    }

    private static String formatFingerprint(NodeState state) {
        return HexFormat.of().formatHex(state.getNodeFingerprint().toByteArray());
    }

    /** Learns the host IDs behind the seeds that have their own port. */
    private void identifySeeds(EventLoop loop, List<ClusterMember> members) throws InterruptedException {
        seedEndpoints
                .keySet()
                .retainAll(members.stream()
                        .map(member -> HostId.fromBytes(member.getHostId()))
                        .collect(Collectors.toSet()));
        Set<String> pendingSeeds = new LinkedHashSet<>(seeds);
        pendingSeeds.removeIf(seed -> !HostAndPort.fromString(seed).hasPort());
        seedEndpoints.values().forEach(pendingSeeds::remove);
        for (String seed : List.copyOf(pendingSeeds)) {
            loop.onCompletion(
                    agents.getNodeState(seed, NodeStateRequest.getDefaultInstance(), STATE_TIMEOUT)
                            .thenAccept(state -> seedEndpoints.put(HostId.fromBytes(state.getHostId()), seed)),
                    identified -> pendingSeeds.remove(seed),
                    failure -> pendingSeeds.remove(seed));
        }
        loop.runUntil(() -> pendingSeeds.isEmpty()
                || members.stream()
                        .allMatch(member ->
                                !member.getAlive() || seedEndpoints.containsKey(HostId.fromBytes(member.getHostId()))));
    }
}
