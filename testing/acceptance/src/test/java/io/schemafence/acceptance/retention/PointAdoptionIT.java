package io.schemafence.acceptance.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.ClusterSettings;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An adoption compares the cluster with the former owner's newest recovery point, by the nodes' records of restores. */
class PointAdoptionIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void onlyARecordedRestoreRecoversATableThatOnlyAPointHolds() {
        URI repository = FIXTURE.createDirectory().toUri();
        CompletableFuture<TestCluster> targetStart = startCluster(repository);
        String pointId;
        try (TestCluster lost = startCluster(repository).join()) {
            ClusterOperator operator = new ClusterOperator(lost);
            operator.takeBackup();
            operator.createTables("shop", "orders");
            pointId = operator.awaitNewPoint();
        }

        try (TestCluster target = targetStart.join()) {
            ClusterOperator operator = new ClusterOperator(target);
            String newestId = target.runJson("show", "latest-point").path("id").asText();
            operator.createTables("shop", "orders");
            target.executeCql("INSERT INTO shop.orders (id) VALUES (2) USING TIMESTAMP 1000");
            target.runJson("repository", "adopt", "--yes");
            assertThat(operator.readProblems("recovery_pending")).contains("schemafence restore " + newestId);
            operator.takeBackup();
            operator.awaitNewPoint();
            assertThat(target.runCli("restore", "latest-point", "--rename", "shop=copy")
                            .stderr())
                    .contains("without restoring", newestId);

            target.runJson("restore", newestId, "--rename", "shop=inspection");
            assertThat(operator.readProblems("recovery_pending")).contains(newestId);

            String[] restore = {"restore", pointId, "--read-only"};
            target.executeDdl("DROP TABLE shop.orders");
            target.runJson(restore);
            target.getNode(1).flushTables("shop");
            target.executeCql("TRUNCATE shop.orders");
            target.runJson("repository", "adopt");
            assertThat(operator.readProblems("recovery_pending")).contains(newestId);

            target.executeDdl("DROP TABLE shop.orders");
            target.runJson(restore);
            target.runJson("repository", "adopt");
            assertThat(operator.readProblems("recovery_pending")).isEmpty();
            assertThat(operator.readRows("shop.orders")).containsExactly(1);
        }
    }

    private static CompletableFuture<TestCluster> startCluster(URI repository) {
        return FIXTURE.startClusterAsync(settings -> settings.nodeCount(1)
                .repository(repository)
                .putConfig(ClusterSettings.CONTINUOUS_KEY, true)
                .putConfig(ClusterSettings.WINDOW_KEY, "60s"));
    }
}
