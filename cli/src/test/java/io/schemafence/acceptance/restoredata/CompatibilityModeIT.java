package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.CommandResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class CompatibilityModeIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void refusesOnlyTheTableWhoseRowsExpireAfter2038() {
        TestCluster source = FIXTURE.startCluster(settings -> settings.nodeCount(1));
        source.executeDdl(
                TableRows.createKeyspace("shop", 1),
                "CREATE TABLE shop.permanent (id int PRIMARY KEY, note text)",
                "CREATE TABLE shop.expiring (id int PRIMARY KEY, note text)");
        source.executeCql("INSERT INTO shop.permanent (id, note) VALUES (1, 'kept')");
        source.executeCql("INSERT INTO shop.expiring (id, note) VALUES (1, 'kept') USING TTL 600000000");
        source.runJson("backup");
        source.close();
        TestCluster target = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .repository(source.getRepositoryDirectory().toUri())
                .configureNodes(node -> node.putYaml("storage_compatibility_mode", "CASSANDRA_4")));

        target.runJson("restore", "latest", "--include", "shop.permanent");
        CommandResult refusal = target.runCli("restore", "latest", "--include", "shop.expiring", "--json");

        assertThat(target.executeCql("SELECT note FROM shop.permanent")
                        .map(row -> row.getString(0))
                        .all())
                .containsExactly("kept");
        assertThat(refusal.exitCode()).isEqualTo(1);
        assertThat(refusal.parseJson().path("reason").asText()).contains("shop.expiring", "CASSANDRA_4 cannot store");
    }
}
