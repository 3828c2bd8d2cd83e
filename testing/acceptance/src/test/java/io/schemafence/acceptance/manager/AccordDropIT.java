package io.schemafence.acceptance.manager;

import static org.assertj.core.api.Assertions.assertThatCode;

import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.Polling;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Accord runs the sync points of a range one after another, and the drop of a table needs one. */
class AccordDropIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final Pattern SYNC_POINT_LINE =
            Pattern.compile("Requesting durability \\[schemafence|The sync point of table shop.accounts starts in");

    /** The lag is raised from 5 s, so that a wait for it exceeds the delays of a loaded machine. */
    @Test
    void dropDoesNotWaitForTheSyncPointOfABackup() {
        TestCluster cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .configureNodes(
                        node -> node.putYaml("accord", Map.of("enabled", true, "durability_txnid_lag", "120s"))));
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': 1}",
                "CREATE TABLE shop.accounts (id int PRIMARY KEY) WITH transactional_mode = 'full'");
        IntStream.range(0, 5).forEach(id -> cluster.executeCql("INSERT INTO shop.accounts (id) VALUES (?)", id));
        String backupId = Backups.startBackup(cluster);
        Polling.waitUntil(
                "the backup needs a sync point",
                () -> SYNC_POINT_LINE.matcher(cluster.getNode(1).readLog()).find());

        assertThatCode(() -> cluster.getSession()
                        .execute(SimpleStatement.newInstance("DROP TABLE shop.accounts")
                                .setTimeout(Duration.ofSeconds(30))))
                .doesNotThrowAnyException();
        Backups.assertStatus(Backups.awaitEnd(cluster, backupId), "restorable");
    }
}
