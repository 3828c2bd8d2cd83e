package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.repository.encryption.Keysets;
import io.schemafence.testkit.cluster.CqlSessions;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SavedGrantKeyIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String KEY_SETTING = "repository.encryption_key_file";

    @Test
    void restoresGrantsAlthoughTheAgentOfTheCmsMemberLacksTheirKey() throws IOException {
        Path keyFile = FIXTURE.createDirectory().resolve("current.json");
        Keysets.createKeyFile(keyFile);
        Path outdatedKeyFile = Files.copy(keyFile, keyFile.resolveSibling("outdated.json"));
        TestCluster cluster = FIXTURE.startCluster(settings -> settings.nodeCount(2)
                .cmsCount(1)
                .putConfig(KEY_SETTING, keyFile.toString())
                .configureNodes(node -> node.putYaml("authenticator", "PasswordAuthenticator")
                        .putYaml("authorizer", "CassandraAuthorizer")));
        Keysets.promoteKey(keyFile, Keysets.addKey(keyFile));
        cluster.getManager(1).kill();
        cluster.start();
        CqlSession session = FIXTURE.registerResource(Awaitility.await()
                .atMost(Polling.TIMEOUT)
                .ignoreExceptions()
                .until(
                        () -> CqlSessions.createBuilder(cluster.getRunningAddresses())
                                .withAuthCredentials("cassandra", "cassandra")
                                .build(),
                        Objects::nonNull));
        for (String statement : List.of(
                TableRows.createKeyspace("shop", 2),
                "CREATE TABLE shop.orders (id int PRIMARY KEY)",
                "CREATE ROLE service",
                "GRANT SELECT ON shop.orders TO service")) {
            session.execute(statement);
            cluster.awaitSchemaAgreement();
        }
        String backupId = Restores.backUpKeyspace(cluster, "shop");
        cluster.getCli().configFile().putValues(Map.of(KEY_SETTING, outdatedKeyFile.toString()));
        cluster.getAgent(1).kill();
        cluster.start();
        cluster.getCli().configFile().putValues(Map.of(KEY_SETTING, keyFile.toString()));

        cluster.runJson("restore", backupId, "--rename", "shop=copy", "--schema-only");

        assertThat(session.execute("LIST ALL PERMISSIONS OF service")
                        .map(row -> row.getString("resource"))
                        .all())
                .contains("<table copy.orders>");
    }
}
