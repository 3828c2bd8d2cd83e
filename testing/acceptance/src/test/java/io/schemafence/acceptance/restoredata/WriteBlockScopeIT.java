package io.schemafence.acceptance.restoredata;

import static io.schemafence.acceptance.restoredata.Restores.assertCompleted;
import static io.schemafence.acceptance.restoredata.Restores.awaitEnd;
import static io.schemafence.acceptance.restoredata.Restores.createAndBackUpItems;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.TableFiles;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.testkit.process.Polling;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What the write block of a {@code restore --replace} rejects, and from when. Each test has its own keyspaces. */
class WriteBlockScopeIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(
                settings -> settings.nodeCount(1).configureNodes(node -> node.pluginEnabled(false)));
    }

    /** The restarted node cannot know whether the manager has checked the table for the last time. */
    @Test
    @ExpectedFailure("import before the plugin is attached")
    void importIntoABlockedTableFailsAfterARestart() {
        Path firstExport = exportRows("first");
        Path secondExport = exportRows("second");
        String restoreId = startThrottledReplace("restarted");
        cluster.getManager(1).kill();
        cluster.getAgent(1).kill();
        cluster.getNode(1).stop();
        cluster.getNode(1).start();

        int exitCodeWithoutPlugin = importRows(firstExport);
        cluster.start();
        cluster.awaitConnectivity();
        Polling.waitUntil(
                "the plugin is attached",
                () -> cluster.runCli("status", "--json")
                                .parseJson()
                                .at("/nodes/0/epoch")
                                .asLong()
                        > 0);
        int exitCodeWithPlugin = importRows(secondExport);
        SafetyBackups.resumeUploads(cluster);

        assertCompleted(awaitEnd(cluster, restoreId));
        assertThat(exitCodeWithPlugin).isNotZero();
        assertThat(exitCodeWithoutPlugin)
                .as("import before the plugin is attached")
                .isNotZero();
    }

    @Test
    @ExpectedFailure("write during the upload of earlier rows")
    void writesAreBlockedOnlyAfterTheEarlierRowsAreUploaded() {
        String restoreId = startThrottledReplace("uploading");

        Throwable failure = catchThrowable(() -> cluster.executeCql("INSERT INTO uploading.items (k) VALUES (-1)"));
        SafetyBackups.resumeUploads(cluster);

        assertCompleted(awaitEnd(cluster, restoreId));
        assertThat(failure).as("write during the upload of earlier rows").isNull();
    }

    private static String startThrottledReplace(String keyspace) {
        String backupId = createAndBackUpItems(cluster, keyspace, 1);
        SafetyBackups.throttleUploads(cluster, keyspace);
        String restoreId = Restores.startRestore(cluster, backupId, "--replace", "--yes");
        SafetyBackups.awaitSnapshots(cluster, 1);
        Polling.waitUntil(
                "status names the blocked table",
                () -> Restores.readProblems(cluster, "writes_blocked").contains(keyspace + ".items"));
        return restoreId;
    }

    private static Path exportRows(String keyspace) {
        Restores.createItems(cluster, keyspace, 1);
        return TableFiles.exportTable(cluster.getNode(1), keyspace, "items");
    }

    private static int importRows(Path directory) {
        return cluster.getNode(1)
                .runNodetool("import", "restarted", "items", directory.toString())
                .exitCode();
    }
}
