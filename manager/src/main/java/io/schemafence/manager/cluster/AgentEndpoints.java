package io.schemafence.manager.cluster;

import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.NodeStateRequest;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds where each node's agent answers. That is the node's broadcast address, unless a seed has its own port or the
 * node has a different listen address. Thread-safe.
 */
final class AgentEndpoints {
    private static final Duration FIRST_PROBE_TIMEOUT = Duration.ofSeconds(10);

    /** Bounds the delay that a stopped agent behind a firewall adds to every backup. */
    private static final Duration REPEATED_PROBE_TIMEOUT = Duration.ofSeconds(2);

    private final Map<HostId, String> endpointsByHostId = new ConcurrentHashMap<>();
    private final Set<String> probedAddresses = ConcurrentHashMap.newKeySet();
    private final List<String> seedsWithPort;
    private final AgentClient agents;

    AgentEndpoints(List<String> seeds, AgentClient agents) {
        seedsWithPort = seeds.stream()
                .filter(seed -> HostAndPort.fromString(seed).hasPort())
                .toList();
        this.agents = agents;
    }

    String getEndpoint(HostId hostId, String broadcastAddress) {
        return endpointsByHostId.getOrDefault(hostId, broadcastAddress);
    }

    void removeEndpoint(HostId hostId) {
        endpointsByHostId.remove(hostId);
    }

    /** Probes the candidate endpoints that are not assigned yet. Sends no request if there are none. */
    void resolveEndpoints(EventLoop loop, List<ClusterMember> members) throws InterruptedException {
        Map<HostId, ClusterMember> membersByHostId = Maps.uniqueIndex(members, AgentEndpoints::getHostId);
        endpointsByHostId.entrySet().removeIf(entry -> {
            ClusterMember member = membersByHostId.get(entry.getKey());
            return member == null
                    || !(seedsWithPort.contains(entry.getValue())
                            || listCandidates(member).contains(entry.getValue()));
        });
        Set<String> pendingEndpoints = new LinkedHashSet<>(seedsWithPort);
        pendingEndpoints.removeAll(endpointsByHostId.values());
        members.stream()
                .filter(member -> !isResolved(member))
                .forEach(member -> pendingEndpoints.addAll(listCandidates(member)));
        for (String endpoint : List.copyOf(pendingEndpoints)) {
            loop.onCompletion(
                    probeEndpoint(endpoint, membersByHostId),
                    identified -> pendingEndpoints.remove(endpoint),
                    failure -> pendingEndpoints.remove(endpoint));
        }
        loop.runUntil(() -> pendingEndpoints.isEmpty()
                || members.stream().allMatch(member -> !member.getAlive() || isResolved(member)));
    }

    /** After a failed call, switches to the member's other address if its agent answers there. It does not wait. */
    void probeOtherEndpoint(ClusterMember member, String failedEndpoint) {
        if (listCandidates(member).contains(failedEndpoint)) {
            HostId hostId = getHostId(member);
            for (String endpoint : listCandidates(member)) {
                if (!endpoint.equals(failedEndpoint)) {
                    var unused = agents.getNodeState(
                                    endpoint, NodeStateRequest.getDefaultInstance(), REPEATED_PROBE_TIMEOUT)
                            .thenAccept(state -> {
                                if (isStateOf(member, state)) {
                                    endpointsByHostId.replace(hostId, failedEndpoint, endpoint);
                                }
                            });
                }
            }
        }
    }

    private CompletableFuture<Void> probeEndpoint(String endpoint, Map<HostId, ClusterMember> membersByHostId) {
        Duration timeout = seedsWithPort.contains(endpoint) || probedAddresses.add(endpoint)
                ? FIRST_PROBE_TIMEOUT
                : REPEATED_PROBE_TIMEOUT;
        return agents.getNodeState(endpoint, NodeStateRequest.getDefaultInstance(), timeout)
                .thenAccept(state -> {
                    HostId hostId = HostId.fromBytes(state.getHostId());
                    ClusterMember member = membersByHostId.get(hostId);
                    if (member != null && isStateOf(member, state)) {
                        endpointsByHostId.putIfAbsent(hostId, endpoint);
                    }
                });
    }

    /** Private addresses and host IDs repeat across networks, so the answer must have the member's broadcast address. */
    private static boolean isStateOf(ClusterMember member, NodeState state) {
        return member.getHostId().equals(state.getHostId())
                && member.getAddress().equals(state.getAddress());
    }

    private boolean isResolved(ClusterMember member) {
        return endpointsByHostId.containsKey(getHostId(member));
    }

    private static List<String> listCandidates(ClusterMember member) {
        return member.getListenAddress().isEmpty()
                ? List.of()
                : List.of(member.getAddress(), member.getListenAddress());
    }

    private static HostId getHostId(ClusterMember member) {
        return HostId.fromBytes(member.getHostId());
    }
}
