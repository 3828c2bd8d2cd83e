package io.schemafence.manager.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.schemafence.manager.cluster.AgentClient;
import io.schemafence.manager.cluster.Cluster;
import io.schemafence.manager.cluster.RestoreAgentClient;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.protocol.id.HostId;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RestoreProtocolVersionTest {
    @Test
    void nodeWithAnOlderAgentOrPluginTakesNoPartInARestore() throws InterruptedException {
        try (Environment environment = new Environment(0, PlantedBug.NONE)) {
            SimulatedTarget target = new SimulatedTarget(environment, PlantedRestoreBug.NONE, false);
            target.allNodes.get(0).agentProtocolVersion = 0;
            target.allNodes.get(1).pluginProtocolVersion = 0;
            Set<HostId> outdated = Set.of(target.allNodes.get(0).hostId, target.allNodes.get(1).hostId);
            TargetNodes nodes = discoverNodes(target);

            assertThat(nodes.getIncompatibleNodes()).isEqualTo(outdated);
            nodes.requireProtocolVersion();
            assertThat(nodes.getAwaitedNodes()).isEqualTo(Sets.difference(nodes.getMembers(), outdated));
            assertThat(nodes.describeErrors()).contains("protocol version");
        }
    }

    static TargetNodes discoverNodes(SimulatedTarget target) throws InterruptedException {
        SimulatedProcess process = new SimulatedProcess(target.environment.scheduler);
        TargetNetwork network = new TargetNetwork(target, process);
        Cluster cluster = new Cluster(
                target.allNodes.stream().map(TargetNode::toString).toList(),
                network.createClient(AgentClient.class),
                process::createTaskQueue);
        return TargetNodes.discoverNodes(
                new EventLoop(process.createTaskQueue()),
                cluster,
                network.createClient(RestoreAgentClient.class),
                Duration.ofSeconds(45));
    }
}
