package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** With {@code auto_snapshot}, Cassandra keeps the files of each table that a restore replaces. */
class DropSnapshotIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private final TestCluster cluster = FIXTURE.startCluster(
            settings -> settings.nodeCount(1).configureNodes(node -> node.putYaml("auto_snapshot", true)));

    @Test
    void replacementDeletesOnlyTheSnapshotsThatItsSafetyBackupHolds() {
        cluster.executeDdl(
                TableRows.createKeyspace("shop", 1),
                "CREATE TABLE shop.orders (k int PRIMARY KEY, v blob)",
                "CREATE TABLE shop.other (k int PRIMARY KEY, v blob)",
                "CREATE MATERIALIZED VIEW shop.copy AS SELECT * FROM shop.orders WHERE k IS NOT NULL PRIMARY KEY (k)");
        TableRows.insertBlobs(cluster, "shop.orders", 0, 10, 100);
        TableRows.insertBlobs(cluster, "shop.other", 0, 10, 100);
        String backupId = Restores.backUpKeyspace(cluster, "shop");
        cluster.executeCql("DROP TABLE shop.other");

        JsonNode withBackup = cluster.runJson("restore", backupId, "--include", "shop.orders", "--replace", "--yes");

        assertThat(listSnapshotTables()).containsExactly("other");
        assertThat(withBackup.get("warnings").toString()).doesNotContain("auto_snapshot");

        JsonNode withoutBackup = cluster.runJson(
                "restore", backupId, "--include", "shop.orders", "--replace", "--skip-safety-backup", "--yes");

        assertThat(listSnapshotTables()).containsExactly("copy", "orders", "other");
        assertThat(withoutBackup.get("warnings").toString()).contains("auto_snapshot", "on 1 nodes", "clearsnapshot");

        cluster.runJson("restore", backupId, "--include", "shop.orders", "--replace", "--yes");

        assertThat(listSnapshotTables()).containsExactly("copy", "orders", "other");
    }

    /** Returns the table of each snapshot of a drop. */
    private List<String> listSnapshotTables() {
        return TableFiles.listFiles(cluster.getNode(1).getDataDirectory().resolve("shop")).stream()
                .filter(file -> file.endsWith("manifest.json"))
                .map(file -> file.getParent().getFileName().toString())
                .filter(tag -> tag.contains("-dropped-"))
                .map(tag -> tag.substring(tag.lastIndexOf('-') + 1))
                .sorted()
                .toList();
    }
}
