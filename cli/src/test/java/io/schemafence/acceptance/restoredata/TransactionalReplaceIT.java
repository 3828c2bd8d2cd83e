package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.CommandResult;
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
