package io.schemafence.acceptance.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.plugin.CaptureSchemaRequest;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.Directories;
import io.schemafence.testkit.process.Polling;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A crash can cost a member of the CMS its copy of an entry that it has applied, which was part of the entry's only majority. */
class CmsMemberCrashIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void laggingMemberDoesNotMissTheEntryThatAnotherHasLost() {
        TestCluster cluster =
                FIXTURE.startCluster(settings -> settings.nodeCount(3).cmsCount(3));
        CassandraNode committer = cluster.getNode(1);
        CassandraNode crashed = cluster.getNode(2);
        CassandraNode lagging = cluster.getNode(3);
        cluster.partitionNodes(3);
        lagging.blockLogReplication();
        cluster.executeOnNode(1, ConsistencyLevel.ONE, RestoredKeys.describeKeyspace("acknowledged", 3));
        long acknowledgedEpoch = committer.getEpoch();
        Polling.waitUntil("node 2 has applied the entry", () -> crashed.getEpoch() >= acknowledgedEpoch);

        // Otherwise a read repair would restore the row.
        cluster.partitionNodes(1);
        crashed.runNodetool("drain").requireSuccess();
        crashed.stop();
        Directories.deleteRecursively(crashed.getDataDirectory().resolve("system_cluster_metadata"));
        Directories.deleteRecursively(crashed.getStorageDirectory().resolve("commitlog"));
        crashed.start();
        lagging.blockPeers(List.of(committer.getAddress()));

        // Until the two nodes have connected, the barrier fails for the lack of a quorum.
        await().atMost(Polling.TIMEOUT)
                .untilAsserted(() -> assertThatThrownBy(() -> new PluginClient(lagging.getPluginSocket())
                                .call(
                                        PluginMethods.CAPTURE_SCHEMA,
                                        CaptureSchemaRequest.newBuilder()
                                                .setRunBarrier(true)
                                                .build()))
                        .hasMessageContaining("did not reach epoch " + acknowledgedEpoch));
        assertThat(lagging.getEpoch()).isLessThan(acknowledgedEpoch);
    }
}
