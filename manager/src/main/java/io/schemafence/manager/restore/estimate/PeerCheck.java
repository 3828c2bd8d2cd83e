package io.schemafence.manager.restore.estimate;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.protocol.agent.CheckPeersRequest;
import io.schemafence.protocol.agent.CheckPeersResponse;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Which agents reach each other's peer ports.
 *
 * @param closedNodes those that no other agent reaches. They still get their rows from the others
 * @param problem why the nodes cannot exchange rows
 */
record PeerCheck(Set<HostId> closedNodes, Optional<String> problem) {
    /** Each node is probed by as many others, so the calls grow with the number of nodes and not with its square. */
    private static final int PROBE_COUNT = 4;

    /** One in this many nodes of a datacenter may be closed. More suggest a firewall that the probes have only partly found. */
    private static final int NODES_PER_CLOSED_NODE = 10;

    /** One attempt of {@code prober} to connect to {@code peer}. {@code failure} is empty if it has succeeded. */
    record Probe(HostId prober, HostId peer, String failure) {}

    /** Has each node of {@code datacenters} probe a few others. A node that stops answering is left to the restore. */
    static PeerCheck checkPeers(TargetNodes nodes, RestoreId id, Collection<Set<HostId>> datacenters)
            throws InterruptedException {
        PeerCheck first = judgeProbes(probePeers(nodes, id, datacenters), datacenters);
        // An agent that restarts during a check has closed its port.
        return first.problem.isEmpty() && first.closedNodes.isEmpty()
                ? first
                : judgeProbes(probePeers(nodes, id, datacenters), datacenters);
    }

    static PeerCheck judgeProbes(List<Probe> probes, Collection<Set<HostId>> datacenters) {
        Set<HostId> closed = probes.stream().map(Probe::peer).collect(Collectors.toCollection(TreeSet::new));
        probes.stream().filter(probe -> probe.failure().isEmpty()).forEach(probe -> closed.remove(probe.peer()));
        boolean areFewClosed = datacenters.stream()
                .allMatch(
                        members -> Sets.intersection(members, closed).size() <= members.size() / NODES_PER_CLOSED_NODE);
        return new PeerCheck(
                closed,
                probes.stream()
                        .filter(probe -> !probe.failure().isEmpty() && !(areFewClosed && closed.contains(probe.peer())))
                        .map(Probe::failure)
                        .findFirst());
    }

    private static List<Probe> probePeers(TargetNodes nodes, RestoreId id, Collection<Set<HostId>> datacenters)
            throws InterruptedException {
        ListMultimap<HostId, HostId> peers = ArrayListMultimap.create();
        for (Set<HostId> datacenter : datacenters) {
            List<HostId> members = List.copyOf(Sets.intersection(datacenter, nodes.getAwaitedNodes()));
            for (int index = 0; index < members.size(); index++) {
                for (int distance = 1; distance <= Math.min(PROBE_COUNT, members.size()); distance++) {
                    peers.put(members.get(index), members.get((index + distance) % members.size()));
                }
            }
        }
        Map<HostId, String> endpoints = Maps.toMap(peers.keySet(), nodes::getPeerEndpoint);
        Map<HostId, String> refusals = new HashMap<>();
        var unused = callNodes(nodes, id, Maps.toMap(peers.keySet(), hostId -> List.of()), refusals);
        Map<HostId, CheckPeersResponse> answers = callNodes(
                nodes,
                id,
                Maps.toMap(
                        peers.keySet(),
                        hostId -> peers.get(hostId).stream().map(endpoints::get).toList()),
                refusals);
        List<Probe> probes = new ArrayList<>();
        peers.forEach((prober, peer) -> {
            CheckPeersResponse answer = answers.get(prober);
            if (refusals.containsKey(peer)) {
                probes.add(new Probe(prober, peer, refusals.get(peer)));
            } else if (answer != null && answers.containsKey(peer) && !refusals.containsKey(prober)) {
                String endpoint = endpoints.get(peer);
                probes.add(new Probe(
                        prober,
                        peer,
                        answer.getUnreachableEndpointsList().contains(endpoint)
                                ? "the agent of node " + nodes.describeAddresses(Set.of(prober)) + " cannot connect to "
                                        + endpoint + " (agent.peer_port)"
                                : ""));
            }
        });
        return probes;
    }

    /** Repeats a call only during an outage. Adds each other failure, such as a port that is in use, to {@code refusals}. */
    private static Map<HostId, CheckPeersResponse> callNodes(
            TargetNodes nodes, RestoreId id, Map<HostId, List<String>> endpoints, Map<HostId, String> refusals)
            throws InterruptedException {
        return LoopFutures.awaitResult(nodes.getLoop(), nodes.callEachAwaitedNode(hostId -> {
            if (!endpoints.containsKey(hostId)) {
                return CompletableFuture.completedFuture(CheckPeersResponse.getDefaultInstance());
            }
            CheckPeersRequest request = CheckPeersRequest.newBuilder()
                    .setRestoreId(id.value())
                    .addAllEndpoints(endpoints.get(hostId))
                    .build();
            return nodes.callNode(hostId, endpoint -> nodes.getAgents().checkPeers(endpoint, request))
                    .exceptionallyCompose(failure -> {
                        if (failure instanceof AgentException e && e.getKind().isOutage()) {
                            return CompletableFuture.failedFuture(failure);
                        }
                        refusals.put(hostId, String.valueOf(failure.getMessage()));
                        return CompletableFuture.completedFuture(CheckPeersResponse.getDefaultInstance());
                    });
        }));
    }
}
