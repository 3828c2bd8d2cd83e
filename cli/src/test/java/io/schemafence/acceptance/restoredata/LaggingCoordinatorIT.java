package io.schemafence.acceptance.restoredata;

import static io.schemafence.acceptance.restoredata.Restores.assertCompleted;
import static io.schemafence.acceptance.restoredata.Restores.awaitEnd;
import static io.schemafence.acceptance.restoredata.Restores.startRestore;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CqlSessions;
import io.schemafence.testkit.process.Polling;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A coordinator runs triggers once. If replicas then tell it that it lags, it catches up and sends the write again. */
class LaggingCoordinatorIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void replaceLosesNoWriteWhoseCoordinatorLearnsOfTheBlockAfterTheSafetySnapshot() {
        TestCluster cluster = FIXTURE.startCluster(settings -> settings.cmsCount(1)
                .configureNodes(node ->
                        node.putYaml("write_request_timeout", "60s").putYaml("native_transport_timeout", "60s")));
        cluster.executeDdl(TableRows.createKeyspace("shop", 3), "CREATE TABLE shop.items (k int PRIMARY KEY, v blob)");
        TableRows.insertBlobs(cluster, "shop.items", 0, 1, 10);
        String backupId =
                cluster.runJson("backup", "--include", "shop.*").get("id").asText();
        // The safety backup's upload then lasts until the limit is removed.
        TableRows.insertBlobs(cluster, "shop.items", 0, 200, 100_000);
        cluster.runJson("rate-limit", "50KiB/s");
        Node coordinator =
                CqlSessions.awaitNode(cluster.getSession(), cluster.getNode(3).getAddress());
        cluster.getAgent(3).kill();
        cluster.getNode(3).blockLogReplication();

        String restoreId = startRestore(cluster, backupId, "--replace", "--yes");
        Polling.waitUntil(
                "the safety backup has its snapshots",
                () -> cluster.runJson("list")
                                .valueStream()
                                .filter(backup -> backup.get("status").asText().equals("running"))
                                .flatMap(backup -> cluster.runJson(
                                                "show", backup.get("id").asText())
                                        .path("nodes")
                                        .valueStream())
                                .filter(node -> node.path("state").asText().equals("uploading"))
                                .count()
                        == 2);
        int logLength = cluster.getNode(1).readLog().length();
        Set<Integer> acknowledgedKeys = ConcurrentHashMap.newKeySet();
        List<CompletableFuture<Boolean>> writes = IntStream.range(1000, 1005)
                .mapToObj(key -> cluster.getSession()
                        .executeAsync(SimpleStatement.newInstance("INSERT INTO shop.items (k) VALUES (?)", key)
                                .setNode(coordinator))
                        .handle((result, failure) -> failure == null && acknowledgedKeys.add(key))
                        .toCompletableFuture())
                .toList();
        Polling.waitUntil(
                "a replica has answered the lagging coordinator",
                () -> writes.stream().allMatch(CompletableFuture::isDone)
                        || cluster.getNode(1).readLog().indexOf("is behind", logLength) >= 0);
        cluster.clearMessageFilters();
        writes.forEach(CompletableFuture::join);
        cluster.runJson("rate-limit", "unlimited");
        JsonNode restore = awaitEnd(cluster, restoreId);

        assertCompleted(restore);
        cluster.runJson("restore", restore.get("safety_backup_id").asText(), "--rename", "shop=replaced");
        for (String keyspace : List.of("shop", "replaced")) {
            cluster.executeCql("SELECT k FROM " + keyspace + ".items")
                    .forEach(row -> acknowledgedKeys.remove(row.getInt(0)));
        }
        assertThat(acknowledgedKeys).as("lost writes").isEmpty();
    }
}
