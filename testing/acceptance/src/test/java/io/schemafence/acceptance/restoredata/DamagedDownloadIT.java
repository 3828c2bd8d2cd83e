package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Sets;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.testkit.process.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The only saved replica has lost the pack of one SSTable and the pack of one run of its log. */
class DamagedDownloadIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private final TestCluster cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1));

    @Test
    void downloadWritesEveryOtherRowAndNamesWhatIsMissing() throws IOException {
        assumeTrue(cluster.hasImplicitLog());
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
                "CREATE TABLE shop.orders (k int PRIMARY KEY)",
                "CREATE TABLE shop.copy (k int PRIMARY KEY)");
        cluster.getNode(1).runNodetool("disableautocompaction").requireSuccess();
        Set<String> firstKeys = listPackKeys(saveRow(1, true));
        Set<String> sstableKeys = Sets.difference(listPackKeys(saveRow(2, true)), firstKeys);
        saveRow(3, true);
        cluster.pauseRenewals();
        Set<String> earlierKeys = listPackKeys(saveRow(4, false));
        Set<String> logKeys = Sets.difference(listPackKeys(saveRow(5, false)), earlierKeys);
        String backupId = saveRow(6, false);
        Set<String> lostKeys = Sets.union(Sets.intersection(sstableKeys, listPackKeys(backupId)), logKeys);
        for (String key : lostKeys) {
            Files.delete(cluster.getRepositoryDirectory().resolve(key));
        }
        Path output = FIXTURE.createDirectory();

        CommandResult result = cluster.runCli(
                "download", backupId, "--include", "shop.orders", "--output-directory", output.toString(), "--json");

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stdout()).contains("backup_damaged", "shop.orders");
        assertThat(Files.readAllLines(output.resolve("incomplete/missing.txt")))
                .hasSize(2)
                .allMatch(line -> line.startsWith("shop.orders: "))
                .allMatch(line -> lostKeys.stream().anyMatch(line::contains));
        assertThat(output.resolve("schema.cql")).doesNotExist();
        assertThat(output.resolve("incomplete/schema.cql")).content().contains("orders");
        assertThat(cluster.runJson("show", backupId).get("status").asText()).isEqualTo("damaged");
        Path directory = output.resolve(Path.of(cluster.getNode(1).getHostId(), "shop", "orders"));
        cluster.getNode(1)
                .runNodetool("import", "shop", "copy", directory.toString())
                .requireSuccess();
        assertThat(cluster.executeCql("SELECT k FROM shop.copy"))
                .map(row -> row.getInt(0))
                .containsExactlyInAnyOrder(1, 3, 4, 6);
    }

    /** Returns a backup that has the row in an SSTable of its own, or else in the log. */
    private String saveRow(int key, boolean flushes) {
        cluster.executeCql("INSERT INTO shop.orders (k) VALUES (?)", key);
        if (flushes) {
            cluster.getNode(1).flushTables("shop");
            cluster.renewBases("shop.orders");
        }
        return ContinuousBackups.takeBackup(cluster);
    }

    private Set<String> listPackKeys(String backupId) {
        return ContinuousBackups.readTable(cluster, backupId, "shop.orders")
                .get(0)
                .listPackKeys();
    }
}
