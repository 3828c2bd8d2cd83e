package io.schemafence.manager.cluster;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.schemafence.manager.eventloop.SystemTaskQueue;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.DiskMark;
import io.schemafence.protocol.plugin.NodeState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Nodes that answer only {@code getNodeState}, and list each other as members. */
final class FakeRing {
    final List<NodeState.Builder> nodes = new ArrayList<>();
    final Set<Integer> downIndexes = new HashSet<>();

    /** The agent of a node in this map answers only at that address. */
    final Map<Integer, String> listenAddresses = new HashMap<>();

    /** The agent of a node in this set answers only at its broadcast address, whatever {@link #listenAddresses} has. */
    final Set<Integer> broadcastOnlyIndexes = new HashSet<>();

    /** Rings with an equal {@code diskPrefix} have equal fingerprints and disk histories. */
    FakeRing(String diskPrefix, String addressPrefix) {
        for (int index = 0; index < 3; index++) {
            nodes.add(NodeState.newBuilder()
                    .setHostId(new HostId(new UUID(0, index + 1L)).toBytes())
                    .setAddress(addressPrefix + index)
                    .setClusterName("test")
                    .setReady(true)
                    .setMachineId("machine")
                    .setNodeFingerprint(ByteString.copyFromUtf8(diskPrefix + index))
                    .addDiskMarks(DiskMark.newBuilder().setRunId(1).setCounter(1)));
        }
    }

    void restartNodes(long runId) {
        nodes.forEach(node -> node.addDiskMarksBuilder().setRunId(runId).setCounter(1));
    }

    void advanceDisks() {
        for (NodeState.Builder node : nodes) {
            DiskMark.Builder mark = node.getDiskMarksBuilder(node.getDiskMarksCount() - 1);
            mark.setCounter(mark.getCounter() + 1);
        }
    }

    /** Returns a cluster whose seeds are this ring's nodes, in a network that also reaches {@code otherRings}. */
    Cluster connect(FakeRing... otherRings) {
        AgentClient agents = Reflection.newProxy(
                AgentClient.class,
                (proxy, method, arguments) -> Stream.concat(Stream.of(this), Stream.of(otherRings))
                        .flatMap(ring -> ring.findState((String) arguments[0]).stream())
                        .findFirst()
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> CompletableFuture.failedFuture(
                                new AgentException(AgentException.Kind.NO_ANSWER, "No answer"))));
        return new Cluster(
                IntStream.range(0, nodes.size()).mapToObj(this::getEndpoint).toList(), agents, SystemTaskQueue::new);
    }

    private String getEndpoint(int index) {
        String broadcastAddress = nodes.get(index).getAddress();
        return broadcastOnlyIndexes.contains(index)
                ? broadcastAddress
                : listenAddresses.getOrDefault(index, broadcastAddress);
    }

    private Optional<NodeState> findState(String endpoint) {
        List<ClusterMember> members = IntStream.range(0, nodes.size())
                .mapToObj(index -> ClusterMember.newBuilder()
                        .setHostId(nodes.get(index).getHostId())
                        .setAddress(nodes.get(index).getAddress())
                        .setListenAddress(listenAddresses.getOrDefault(index, ""))
                        .setAlive(!downIndexes.contains(index))
                        .build())
                .toList();
        return IntStream.range(0, nodes.size())
                .filter(index ->
                        !downIndexes.contains(index) && getEndpoint(index).equals(endpoint))
                .mapToObj(
                        index -> nodes.get(index).clone().addAllMembers(members).build())
                .findFirst();
    }
}
