package io.schemafence.acceptance.manager;

import static io.schemafence.acceptance.manager.Backups.assertStatus;
import static io.schemafence.acceptance.manager.Backups.getMissingAddresses;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.Repository;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Backups while one or two of three CMS members are killed or paused. */
class CmsQuorumIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;

    enum Fault {
        PAUSE,
        KILL
    }

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(3).cmsCount(3));
    }

    @ParameterizedTest
    @EnumSource
    void oneLostMemberGivesRestorableAndTwoGiveDataOnly(Fault fault) {
        Backups.restartManagers(cluster, Map.of("backup.barrier_timeout", "5m"));
        SequenceTable table = new SequenceTable(cluster, "after_" + fault.name().toLowerCase(Locale.ROOT), 3);
        int rowCount = table.appendRows(50, 8);

        injectFault(fault, cluster.getNode(1));
        JsonNode restorable = cluster.runJson("backup");
        assertStatus(restorable, "restorable");
        assertThat(restorable.path("coverage").asText()).isEqualTo("quorum");
        assertThat(getMissingAddresses(restorable))
                .containsExactly(cluster.getNode(1).getAddress());

        injectFault(fault, cluster.getNode(2));
        Backups.cancelAtStep(cluster, "barrier");
        Backups.restartManagers(cluster, Map.of("backup.barrier_timeout", "2s"));
        CommandResult result = cluster.runCli("backup", "--json");
        JsonNode dataOnly = result.parseJson();
        assertStatus(dataOnly, "data_only");
        assertThat(result.exitCode()).isEqualTo(3);
        assertThat(dataOnly.path("reason_code").asText()).isEqualTo("barrier_failed");
        assertThat(dataOnly.path("schema_epoch").isNull()).isTrue();
        assertHoldsDataAndRawSchema(dataOnly);
        assertThat(cluster.runJson("show", "latest").path("id")).isEqualTo(restorable.path("id"));
        Polling.waitUntil(
                "both nodes are marked down",
                () -> cluster.getNode(3).getLiveAddresses().size() == 1);
        CommandResult status = cluster.runCli("status", "--json");
        assertThat(status.exitCode()).isEqualTo(1);
        assertThat(status.parseJson().path("problems").findValuesAsText("code"))
                .contains("node_down", "cms_quorum_lost");

        FIXTURE.endFaults();
        table.assertRestoresRows(cluster, restorable, rowCount);
    }

    private static void assertHoldsDataAndRawSchema(JsonNode backup) {
        BackupId id = BackupId.parse(backup.path("id").asText());
        cluster.runJson("verify", id.value(), "--read-data");
        try (Repository repository =
                Repository.openForReading(RepositorySettings.forDirectory(cluster.getRepositoryDirectory()))) {
            RootManifest root = RootManifests.read(
                    repository.getStore(),
                    repository.getCatalog().read().getBackup(id).requireResult().rootManifest());
            assertThat(root.hasSchema()).isFalse();
            assertThat(root.hasBarrier()).isFalse();
            assertThat(root.getNodesList()).hasSize(1);
            NodeManifest node =
                    NodeManifests.read(repository.getStore(), root.getNodes(0).getManifest());
            assertThat(node.getTotalBytes()).isPositive();
            assertThat(node.getNodeSchema().getRawFilesList())
                    .anyMatch(file -> file.getName().endsWith("Data.db"));
        }
    }

    private static void injectFault(Fault fault, CassandraNode node) {
        if (fault == Fault.PAUSE) {
            node.pause();
        } else {
            node.kill();
        }
    }
}
