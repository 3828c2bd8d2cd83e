package io.schemafence.acceptance.repository;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.SnapshotMode;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.id.HostId;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.file.FileObjectStore;
import io.schemafence.testkit.process.CommandResult;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What identifies a node and a cluster to a repository. */
@SnapshotMode
class OwnershipIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void secondClusterWithTheSameNameAndHostIdIsRefusedUntilItAdopts() {
        URI repository = FIXTURE.createDirectory().toUri();
        CompletableFuture<TestCluster> secondStart =
                FIXTURE.startClusterAsync(settings -> settings.nodeCount(1).repository(repository));
        try (TestCluster first =
                        FIXTURE.startCluster(settings -> settings.nodeCount(1).repository(repository));
                TestCluster second = secondStart.join()) {
            assertThat(second.getNode(1).getHostId()).isEqualTo(first.getNode(1).getHostId());
            Orders.createTable(first);
            Orders.writeRows(first, 0, 20);
            String last = Orders.takeBackup(first);

            assertBackupRefused(second);
            assertOnlyTheOwnerChangesTheRepository(first, second, last);
            JsonNode status = second.runCli("status", "--json").parseJson();
            assertThat(status.at("/nodes/0").hasNonNull("last_backup_at")).isFalse();
            assertThat(status.path("repository").hasNonNull("newest_restorable_age_seconds"))
                    .isFalse();
            assertThat(status.path("managers").findValuesAsText("name"))
                    .singleElement()
                    .asString()
                    .startsWith(second.getManager(1).getAddress());
            second.runJson("restore", last);
            Orders.checkRows(second, "shop.orders", 20);
            assertThat(second.runCli("status").stdout()).contains("repository adopt");
            second.runJson("restore", last, "--rename", "shop=copy");
            assertThat(second.runCli("status").stdout())
                    .contains("another cluster")
                    .doesNotContain("adopt");
            CommandResult unconfirmed = second.runCli("repository", "adopt", "--json");
            assertThat(unconfirmed.parseJson().path("reason_code").asText()).isEqualTo("confirmation_required");
            assertThat(unconfirmed.exitCode()).isEqualTo(2);
            assertBackupRefused(second);
            second.runJson("repository", "adopt", "--yes");
            String adopted = Orders.takeBackup(second);
            assertThat(second.runCli("status", "--json").parseJson().findValuesAsText("code"))
                    .doesNotContain("recovery_pending", "retention_mismatch");

            assertBackupRefused(first);
            assertThat(second.runCli("expire", last, "--yes").stderr()).contains("is held");
            assertThat(second.runJson("list").findValuesAsText("id")).containsExactly(last, adopted);
            second.runJson("verify", adopted, "--read-data");
        }
    }

    @Test
    void decommissionedNodesFilesRestoreUntilTheirLastBackupExpires() {
        try (TestCluster cluster =
                FIXTURE.startCluster(settings -> settings.nodeCount(2).cmsCount(1))) {
            Orders.createTable(cluster);
            Orders.writeRows(cluster, 0, 100);
            String before = Orders.takeBackup(cluster);
            String nodePrefix =
                    ObjectKeys.getNodePrefix(HostId.parse(cluster.getNode(2).getHostId()));
            ObjectStore store = new FileObjectStore(cluster.getRepositoryDirectory());

            cluster.getNode(2).runNodetool("decommission", "--force").requireSuccess();
            cluster.getAgent(2).kill();
            cluster.getNode(2).kill();
            JsonNode after = cluster.runJson("backup");
            assertThat(after.path("coverage").asText()).isEqualTo("all");
            cluster.runJson("cleanup");
            cluster.runJson("restore", before, "--include", "shop.orders", "--rename", "shop.orders=shop.before");
            Orders.checkRows(cluster, "shop.before", 100);
            assertThat(store.list(nodePrefix)).isNotEmpty();

            cluster.runJson("expire", before, "--yes");
            cluster.closeSessions();
            cluster.runJson("cleanup");
            assertThat(store.list(nodePrefix)).isEmpty();
            cluster.runJson(
                    "restore",
                    after.path("id").asText(),
                    "--include",
                    "shop.orders",
                    "--rename",
                    "shop.orders=shop.after");
            Orders.checkRows(cluster, "shop.after", 100);
        }
    }

    private static void assertOnlyTheOwnerChangesTheRepository(TestCluster owner, TestCluster other, String backupId) {
        owner.runJson("expire", Orders.takeBackup(owner), "--yes");
        JsonNode expectedCleanup = owner.runJson("cleanup", "--dry-run").path("deleted_object_count");
        assertThat(expectedCleanup.asInt()).isPositive();
        for (String command : List.of(
                "expire " + backupId + " --yes",
                "hold " + backupId,
                "release " + backupId,
                "schedule pause",
                "schedule resume",
                "rate-limit 1MiB/s",
                "repository repair --discard-unlisted --yes",
                "cleanup")) {
            CommandResult result = other.runCli((command + " --json").split(" "));
            assertThat(result.parseJson().path("reason_code").asText())
                    .as(command)
                    .isEqualTo("foreign_cluster");
            assertThat(result.exitCode()).isEqualTo(1);
        }
        assertThat(owner.runJson("cleanup").path("deleted_object_count")).isEqualTo(expectedCleanup);
    }

    private static void assertBackupRefused(TestCluster cluster) {
        CommandResult result = cluster.runCli("backup");
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).contains("repository adopt");
    }
}
