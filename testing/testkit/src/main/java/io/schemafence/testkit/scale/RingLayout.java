package io.schemafence.testkit.scale;

import static io.schemafence.protocol.input.InvalidInputException.checkInput;

import com.google.common.base.Joiner;
import com.google.common.net.HostAndPort;
import io.schemafence.testkit.bench.GarbageCollector;
import io.schemafence.testkit.bench.TestNodes;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.dataset.Dataset;
import io.schemafence.testkit.process.JvmProfile;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the nodes of a ring to machines, ports, racks and tokens. Node 0 is the seed, on the first machine.
 *
 * @param tokenSeed the seed of random tokens, or null for evenly spaced ones
 * @param heap the maximum heap of each node, such as {@code 3g}
 * @param fullSizeNodes whether nodes have production JVM flags and Cassandra's default thread pools, for latency measurements
 * @param collector applies to full-size nodes only
 */
public record RingLayout(
        List<String> machines,
        int nodesPerMachine,
        int tokensPerNode,
        @Nullable Long tokenSeed,
        String heap,
        boolean fullSizeNodes,
        GarbageCollector collector,
        Dataset dataset) {
    private static final int MAX_NODES_PER_MACHINE = 190;
    private static final int RACK_COUNT = 3;

    public RingLayout {
        checkInput(!machines.isEmpty(), "machines must not be empty");
        checkInput(
                nodesPerMachine >= 1 && nodesPerMachine <= MAX_NODES_PER_MACHINE,
                "nodesPerMachine must be from 1 to %s, but is %s",
                MAX_NODES_PER_MACHINE,
                nodesPerMachine);
        checkInput(tokensPerNode >= 1, "tokensPerNode must be positive, but is %s", tokensPerNode);
        machines = List.copyOf(machines);
    }

    int countNodes() {
        return machines.size() * nodesPerMachine;
    }

    List<Integer> listNodeIndexes(String machine) {
        int machineIndex = machines.indexOf(machine);
        checkInput(machineIndex >= 0, "%s is not one of the ring's machines", machine);
        return IntStream.range(machineIndex * nodesPerMachine, (machineIndex + 1) * nodesPerMachine)
                .boxed()
                .toList();
    }

    HostAndPort locateAgent(int nodeIndex) {
        return HostAndPort.fromParts(
                machines.get(nodeIndex / nodesPerMachine), ServiceProcess.AGENT_PORT + nodeIndex % nodesPerMachine);
    }

    /** Evenly spaced tokens have their neighbours in different racks. */
    List<Long> computeTokens(int nodeIndex) {
        if (tokenSeed != null) {
            return new SplittableRandom(tokenSeed)
                    .longs()
                    .skip((long) nodeIndex * tokensPerNode)
                    .limit(tokensPerNode)
                    .boxed()
                    .toList();
        }
        long spacing = Long.divideUnsigned(-1, (long) countNodes() * tokensPerNode);
        return LongStream.range(0, tokensPerNode)
                .mapToObj(index -> Long.MIN_VALUE + 1 + (index * countNodes() + nodeIndex) * spacing)
                .toList();
    }

    /** docs/benchmarks.md gives the reason for each setting. */
    NodeSettings describeNode(int nodeIndex) {
        int portOffset = nodeIndex % nodesPerMachine;
        NodeSettings.Ports defaults = NodeSettings.Ports.DEFAULT;
        NodeSettings.Builder node = TestNodes.configureNode(
                        NodeSettings.builder(machines.get(nodeIndex / nodesPerMachine), machines.get(0)))
                .ports(new NodeSettings.Ports(
                        defaults.storage() + portOffset, defaults.cql() + portOffset, defaults.jmx() + portOffset))
                .rack("rack" + (nodeIndex % RACK_COUNT + 1))
                .heap(heap)
                .profile(fullSizeNodes ? JvmProfile.STANDARD : JvmProfile.LIGHT)
                .putYaml("num_tokens", tokensPerNode)
                .putYaml("initial_token", Joiner.on(',').join(computeTokens(nodeIndex)));
        if (fullSizeNodes) {
            TestNodes.configureFullSizeNode(node, heap, collector);
        } else {
            node.addJvmFlags(
                            "-Dcassandra.approximate_time_precision_ms=100",
                            "-Dcassandra.test.flush_local_schema_changes=false",
                            "-Xss512k")
                    .putYaml("concurrent_reads", 2)
                    .putYaml("concurrent_writes", 2)
                    .putYaml("native_transport_max_threads", 8)
                    .putYaml("concurrent_compactors", 1)
                    .putYaml("memtable_flush_writers", 4)
                    .putYaml("key_cache_size", "0MiB")
                    .putYaml("counter_cache_size", "0MiB")
                    .putYaml("networking_cache_size", "16MiB")
                    .putYaml("index_summary_resize_interval", null)
                    .putYaml("request_timeout", "60s")
                    .putYaml("internode_application_send_queue_reserve_global_capacity", "1536MiB");
        }
        return (nodeIndex == 0 ? node : node.addJvmFlags("-Dschemafence.testnode.id=" + (nodeIndex + 1))).build();
    }
}
