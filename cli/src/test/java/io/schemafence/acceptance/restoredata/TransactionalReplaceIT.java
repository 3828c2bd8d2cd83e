package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.CommandResult;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Accord runs no triggers, so a replacement cannot block the transactions that follow its safety backup. */
class TransactionalReplaceIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void accordTableIsReplacedOnlyWithoutThePromiseOfASafetyBackup() {
        TestCluster cluster = FIXTURE.startCluster(settings ->
                settings.nodeCount(1).configureNodes(node -> node.putYaml("accord", Map.of("enabled", true))));
        cluster.executeDdl(
                TableRows.createKeyspace("bank", 1),
                "CREATE TABLE bank.accounts (k int PRIMARY KEY) WITH transactional_mode = 'full'",
                "CREATE TABLE bank.migrating (k int PRIMARY KEY) WITH transactional_mode = 'full'");
        cluster.executeCql("INSERT INTO bank.accounts (k) VALUES (1)");
        String backupId = cluster.runJson("backup").get("id").asText();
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
