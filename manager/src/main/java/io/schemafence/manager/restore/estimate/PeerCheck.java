package io.schemafence.manager.restore.estimate;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.protocol.agent.CheckPeersRequest;
import io.schemafence.protocol.agent.CheckPeersResponse;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Finds out whether the agents of each datacenter reach each other's peer ports. */
final class PeerCheck {
    /** Each node is probed by as many others, so the calls grow with the number of nodes and not with its square. */
    private static final int PROBE_COUNT = 4;

    private PeerCheck() {}

    /** Returns why the nodes of {@code datacenters} cannot exchange rows. A node that stops answering is left to the restore. */
    static Optional<String> findProblem(TargetNodes nodes, RestoreId id, Collection<Set<HostId>> datacenters)
            throws InterruptedException {
        // An agent that restarts during a check has closed its port.
        return probePeers(nodes, id, datacenters).isEmpty() ? Optional.empty() : probePeers(nodes, id, datacenters);
    }

    private static Optional<String> probePeers(TargetNodes nodes, RestoreId id, Collection<Set<HostId>> datacenters)
            throws InterruptedException {
        Map<HostId, List<String>> probes = new HashMap<>();
        Map<String, HostId> nodesByEndpoint = new HashMap<>();
        for (Set<HostId> datacenter : datacenters) {
            List<HostId> members = List.copyOf(Sets.intersection(datacenter, nodes.getAwaitedNodes()));
            members.forEach(hostId -> nodesByEndpoint.put(nodes.getPeerEndpoint(hostId), hostId));
            for (int index = 0; index < members.size(); index++) {
                probes.put(
                        members.get(index),
                        IntStream.rangeClosed(index + 1, index + Math.min(PROBE_COUNT, members.size()))
                                .mapToObj(peerIndex -> nodes.getPeerEndpoint(members.get(peerIndex % members.size())))
                                .toList());
            }
        }
        try {
            var unused = callNodes(nodes, id, Maps.transformValues(probes, endpoints -> List.of()));
            Map<HostId, CheckPeersResponse> answers = callNodes(nodes, id, probes);
            return answers.entrySet().stream()
                    .flatMap(answer -> answer.getValue().getUnreachableEndpointsList().stream()
                            .filter(endpoint -> answers.containsKey(nodesByEndpoint.get(endpoint)))
                            .map(endpoint -> "the agent of node " + nodes.describeAddresses(Set.of(answer.getKey()))
                                    + " cannot connect to " + endpoint + " (agent.peer_port)"))
                    .findFirst();
        } catch (AgentException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    private static CompletableFuture<CheckPeersResponse> retryOnlyOutages(Throwable failure) {
        return CompletableFuture.failedFuture(
                failure instanceof AgentException e && !e.getKind().isOutage()
                        ? new AgentException(AgentException.Kind.REFUSED, String.valueOf(e.getMessage()), e)
                        : failure);
    }

    private static Map<HostId, CheckPeersResponse> callNodes(
            TargetNodes nodes, RestoreId id, Map<HostId, List<String>> probes) throws InterruptedException {
        return LoopFutures.awaitResult(
                nodes.getLoop(),
                nodes.callEachAwaitedNode(hostId -> probes.containsKey(hostId)
                        ? nodes.callNode(
                                        hostId,
                                        endpoint -> nodes.getAgents()
                                                .checkPeers(
                                                        endpoint,
                                                        CheckPeersRequest.newBuilder()
                                                                .setRestoreId(id.value())
                                                                .addAllEndpoints(probes.get(hostId))
                                                                .build()))
                                .exceptionallyCompose(PeerCheck::retryOnlyOutages)
                        : CompletableFuture.completedFuture(CheckPeersResponse.getDefaultInstance())));
    }
}
