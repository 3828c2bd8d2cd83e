package io.schemafence.acceptance.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.plugin.CaptureSchemaRequest;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A drain waits up to a minute until none of the node's requests awaits a response, so the plugin must send no more. */
class DrainIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void repeatedBarrierReadsWithoutTheCmsDoNotDelayADrain() {
        TestCluster cluster =
                FIXTURE.startCluster(settings -> settings.nodeCount(2).cmsCount(1));
        CassandraNode node = cluster.getNode(2);
        PluginClient plugin = new PluginClient(node.getPluginSocket());
        cluster.getNode(1).stop();

        // A manager repeats the barrier read of a backup or recovery point like this.
        CompletableFuture<CommandResult> drain = CompletableFuture.supplyAsync(() -> node.runNodetool("drain"));
        Polling.waitUntil("the drain ends", () -> {
            assertThatThrownBy(() -> plugin.call(
                            PluginMethods.CAPTURE_SCHEMA,
                            CaptureSchemaRequest.newBuilder()
                                    .setRunBarrier(true)
                                    .build()))
                    .isInstanceOf(PluginException.class);
            return drain.isDone();
        });

        drain.join().requireSuccess();
        assertThat(node.readLog().lines().filter(line -> line.contains("essaging service")))
                .anyMatch(line -> line.contains("to quiesce"))
                .noneMatch(line -> line.contains("timed out shutting down"));
    }
}
