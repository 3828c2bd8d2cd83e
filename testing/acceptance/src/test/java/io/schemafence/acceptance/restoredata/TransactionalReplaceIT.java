package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restores over existing Accord tables. */
class TransactionalReplaceIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings ->
                settings.nodeCount(1).configureNodes(node -> node.putYaml("accord", Map.of("enabled", true))));
    }

    /** After a crash, Accord applies the transactions from before a truncation again. */
    @Test
    void accordTableIsFilledOnlyIfItHasHadNoTransaction() {
        cluster.executeDdl(
                TableRows.createKeyspace("ledger", 1),
                "CREATE TABLE ledger.used (k int PRIMARY KEY) WITH transactional_mode = 'full'",
                "CREATE TABLE ledger.unused (k int PRIMARY KEY) WITH transactional_mode = 'full'",
                "ALTER TABLE ledger.unused WITH comment = 'switches the empty memtable'");
        cluster.executeCql("INSERT INTO ledger.used (k) VALUES (1)");
        String backupId = Restores.backUpKeyspace(cluster, "ledger");
        cluster.executeCql("DELETE FROM ledger.used WHERE k = 1");
        // Accord applies a write after its acknowledgement, and before a later read.
        assertThat(cluster.executeCql("SELECT k FROM ledger.used WHERE k = 1").all())
                .isEmpty();
        cluster.executeCql("TRUNCATE ledger.used");

        assertThat(cluster.runCli("restore", backupId, "--include", "ledger.used")
                        .stderr())
                .contains("ledger.used has had", "transactions", "--replace");

        cluster.runJson("restore", backupId, "--include", "ledger.used", "--rename", "ledger.used=ledger.unused");
        assertThat(cluster.executeCql("SELECT k FROM ledger.unused").all()).hasSize(1);
    }

    /** Cassandra builds a legacy index with non-transactional reads, which the mode full rejects. */
    @Test
    void accordTableIsRestoredWithItsLegacyIndex() {
        cluster.executeDdl(
                TableRows.createKeyspace("shop", 1),
                "CREATE TABLE shop.orders (k int PRIMARY KEY, v int) WITH transactional_mode = 'full'",
                "CREATE INDEX ON shop.orders (v)",
                "CREATE TABLE shop.unused (k int PRIMARY KEY, v int) WITH transactional_mode = 'full'");
        cluster.executeCql("INSERT INTO shop.orders (k, v) VALUES (1, 7)");
        String backupId = Restores.backUpKeyspace(cluster, "shop");

        assertThat(cluster.runCli(
                                "restore", backupId, "--include", "shop.orders", "--rename", "shop.orders=shop.unused")
                        .stderr())
                .contains("shop.unused reads through Accord", "legacy index");
        assertThat(cluster.executeCql("SELECT k FROM shop.unused").all()).isEmpty();

        cluster.executeDdl("DROP TABLE shop.orders");
        cluster.runJson("restore", backupId, "--include", "shop.orders");

        assertThat(cluster.executeCql("SELECT k FROM shop.orders WHERE v = 7").all())
                .hasSize(1);
        assertThat(cluster.executeCql("DESCRIBE TABLE shop.orders")
                        .map(row -> row.getString("create_statement"))
                        .one())
                .contains("transactional_mode = 'full'", "transactional_migration_from = 'none'");
    }

    @Test
    void repetitionContinuesAnAccordTableAndLeavesARenamedOneThatIsComplete() throws IOException {
        Restores.createBaseItems(cluster, "till", 1);
        cluster.executeDdl("CREATE TABLE till.sales (k int PRIMARY KEY) WITH transactional_mode = 'full'");
        cluster.executeCql("INSERT INTO till.sales (k) VALUES (1)");
        String backupId = Restores.backUpKeyspace(cluster, "till");
        Runnable fault = () -> {
            cluster.executeCql("INSERT INTO till_copy.sales (k) VALUES (2)");
            cluster.executeCql(
                    "ALTER TABLE till_copy.sales WITH comment = '' AND compaction = {'class': 'SizeTieredCompactionStrategy'}");
        };
        JsonNode failed = Restores.awaitEnd(
                cluster,
                Restores.startRestoreWithFault(FIXTURE, cluster, fault, backupId, "--rename", "till=till_copy"));
        assertThat(failed.get("status").asText()).isEqualTo("failed");
        Restores.awaitRelease(cluster, failed.get("id").asText());

        JsonNode repetition = cluster.runJson("restore", backupId, "--rename", "till=till_copy");

        assertThat(repetition.get("warnings").toString()).contains("continues 1 unfinished", "leaves 1 completed");
        for (int key : List.of(1, 2)) {
            assertThat(cluster.executeCql("SELECT k FROM till_copy.sales WHERE k = ?", key)
                            .all())
                    .hasSize(1);
        }
        assertThat(TableRows.readRows(cluster, "SELECT * FROM till_copy.items"))
                .isEqualTo(TableRows.readRows(cluster, "SELECT * FROM till.items"));
    }

    @Test
    void failedBuildOfLegacyIndexFailsTheRestore() throws IOException {
        JsonNode restore = restoreWithFailedIndexBuild("depot", () -> {});

        assertThat(restore.get("status").asText()).isEqualTo("failed");
        assertThat(restore.toString()).contains("failed to build the indexes [depot.depot_index]");
    }

    /** A repair or cleanup that interrupts the build leaves the index in the same state as this transient failure. */
    @Test
    void transientlyFailedBuildOfLegacyIndexIsRetried() throws IOException {
        JsonNode restore = restoreWithFailedIndexBuild(
                "outlet",
                () -> cluster.executeCql("ALTER TABLE outlet.orders WITH transactional_mode = 'mixed_reads'"));

        Restores.assertCompleted(restore);
        assertThat(cluster.executeCql("SELECT k FROM outlet.orders WHERE v = 7").all())
                .hasSize(1);
    }

    /** Returns an ended restore, during whose import an index build has failed and then {@code afterFailure} has run. */
    private static JsonNode restoreWithFailedIndexBuild(String keyspace, Runnable afterFailure) throws IOException {
        String table = keyspace + ".orders";
        Restores.createBaseItems(cluster, keyspace, 1);
        cluster.executeDdl("CREATE TABLE " + table + " (k int PRIMARY KEY, v int) WITH transactional_mode = 'full'");
        String backupId = Restores.backUpKeyspace(cluster, keyspace);
        cluster.executeDdl("DROP TABLE " + keyspace + ".items");
        Runnable fault = () -> {
            cluster.executeCql("INSERT INTO " + table + " (k, v) VALUES (1, 7)");
            // Accord applies a write after its acknowledgement, and before a later read.
            assertThat(cluster.executeCql("SELECT k FROM " + table + " WHERE k = 1")
                            .all())
                    .hasSize(1);
            cluster.executeCql("CREATE INDEX " + keyspace + "_index ON " + table + " (v)");
            Polling.waitUntil(
                    "the index build has failed",
                    () -> cluster.getNode(1).readLog().contains("Index build of " + keyspace + "_index failed"));
            afterFailure.run();
        };
        return Restores.awaitEnd(cluster, Restores.startRestoreWithFault(FIXTURE, cluster, fault, backupId));
    }

    /** Accord runs no triggers, so a replacement cannot block the transactions that follow its safety backup. */
    @Test
    void accordTableIsReplacedOnlyWithoutThePromiseOfASafetyBackup() {
        cluster.executeDdl(
                TableRows.createKeyspace("bank", 1),
                "CREATE TABLE bank.accounts (k int PRIMARY KEY) WITH transactional_mode = 'full'",
                "CREATE TABLE bank.migrating (k int PRIMARY KEY) WITH transactional_mode = 'full'");
        cluster.executeCql("INSERT INTO bank.accounts (k) VALUES (1)");
        String backupId = Restores.backUpKeyspace(cluster, "bank");
        cluster.executeCql("INSERT INTO bank.accounts (k) VALUES (2)");
        cluster.executeDdl("ALTER TABLE bank.migrating WITH transactional_mode = 'off'");

        CommandResult refusal = cluster.runCli("restore", backupId, "--replace", "--yes");

        assertThat(refusal.exitCode()).isNotZero();
        assertThat(refusal.stderr())
                .contains("bank.accounts uses Accord", "bank.migrating uses Accord", "--skip-safety-backup");
        assertThat(cluster.executeCql("SELECT k FROM bank.accounts").all()).hasSize(2);

        cluster.runJson(
                "restore", backupId, "--include", "bank.accounts", "--replace", "--yes", "--skip-safety-backup");

        assertThat(cluster.executeCql("SELECT k FROM bank.accounts")
                        .map(row -> row.getInt(0))
                        .all())
                .containsExactly(1);
    }
}
