package io.schemafence.acceptance.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Backs up a table into which an operator has imported another table's SSTable. */
class HeaderMismatchIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void foreignFileAffectsOnlyItsTableWhichRestoresIntoAMatchingDefinition() throws IOException {
        TestCluster cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1));
        CassandraNode node = cluster.getNode(1);
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
                "CREATE TABLE shop.notes (id int PRIMARY KEY, value text)",
                "CREATE TABLE shop.numbers (id int PRIMARY KEY, value int)");
        cluster.executeCql("INSERT INTO shop.notes (id, value) VALUES (1, 'first')");
        node.runNodetool("snapshot", "--tag", "export", "--table", "notes", "shop")
                .requireSuccess();
        try (Stream<Path> paths = Files.walk(node.getDataDirectory().resolve("shop"))) {
            Path snapshot =
                    paths.filter(path -> path.endsWith("export")).findAny().orElseThrow();
            node.runNodetool("import", "shop", "numbers", snapshot.toString()).requireSuccess();
        }

        JsonNode backup = cluster.runCli("backup", "--json").parseJson();

        assertThat(backup.path("status").asText()).isEqualTo("incomplete");
        assertThat(backup.path("reason_code").asText()).isEqualTo("header_mismatch");
        String backupId = backup.path("id").asText();
        Refusals.assertRefused(cluster.runCli("restore", backupId, "--rename", "shop=copy"), "shop.numbers");
        cluster.runJson("restore", "latest", "--include", "shop.notes", "--rename", "shop=copy");
        assertThat(cluster.executeCql("SELECT value FROM copy.notes").map(row -> row.getString(0)))
                .containsExactly("first");

        cluster.executeDdl("DROP TABLE shop.numbers", "CREATE TABLE shop.numbers (id int PRIMARY KEY, value text)");
        cluster.runJson("restore", backupId, "--include", "shop.numbers", "--schema-from", "target");
        assertThat(cluster.executeCql("SELECT value FROM shop.numbers").map(row -> row.getString(0)))
                .containsExactly("first");
    }
}
