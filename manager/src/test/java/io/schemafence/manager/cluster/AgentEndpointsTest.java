package io.schemafence.manager.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class AgentEndpointsTest {
    @Test
    void findsAgentThatAnswersOnlyAtItsListenAddressAndFollowsAChange() throws InterruptedException {
        FakeRing ring = new FakeRing("disk", "public");
        Cluster cluster = ring.connect();
        for (String listenAddress : List.of("private1", "private9")) {
            ring.listenAddresses.put(1, listenAddress);

            ClusterView view = cluster.discoverNodes();

            assertThat(view.getStates()).hasSize(3);
            assertThat(view.nodes())
                    .map(ClusterView.Node::endpoint)
                    .containsExactly("public0", listenAddress, "public2");
        }
    }

    /** journal/stale-agent-endpoint-after-restart.md */
    @Test
    void followsAgentFromTheListenAddressToTheBroadcastAddress() throws InterruptedException {
        FakeRing ring = new FakeRing("disk", "public");
        Cluster cluster = ring.connect();
        ring.listenAddresses.put(1, "private1");
        assertThat(cluster.discoverNodes().getStates()).hasSize(3);

        ring.broadcastOnlyIndexes.add(1);
        // The first request may fail at the former endpoint.
        cluster.discoverNodes();
        ClusterView view = cluster.discoverNodes();

        assertThat(view.nodes())
                .map(ClusterView.Node::endpoint)
                .as("endpoints after the agent's restart")
                .containsExactly("public0", "public1", "public2");
        assertThat(view.getStates()).hasSize(3);
    }
}
