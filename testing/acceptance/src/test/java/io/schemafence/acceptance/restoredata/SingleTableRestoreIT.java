package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.testkit.fault.FaultInjector;
import io.schemafence.testkit.s3.S3Server;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restores one table of a backup whose tables share their packs and the runs of the log. */
class SingleTableRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final int TABLE_COUNT = 20;
    private static final int ROW_COUNT = 100;
    private static final int VALUE_BYTES = 10_000;

    /** The incompressible values in one table's base and log. */
    private static final long TABLE_BYTES = 2L * ROW_COUNT * VALUE_BYTES;

    @Test
    void readsOnlyTheSelectedTable() {
        S3Server store = FIXTURE.startS3Proxy();
        TestCluster cluster = FIXTURE.createCluster(
                settings -> store.configureCluster(settings.nodeCount(1).continuous(true), "single"));
        FaultInjector injector = FIXTURE.registerResource(new FaultInjector(cluster, Optional.of(store)));
        cluster.start();
        List<String> tables = IntStream.range(0, TABLE_COUNT)
                .mapToObj(index -> "saved.table_" + index)
                .toList();
        cluster.executeDdl(TableRows.createKeyspace("saved", 1));
        cluster.executeDdl(tables.stream()
                .map(table -> "CREATE TABLE " + table + " (k int PRIMARY KEY, v blob)")
                .toArray(String[]::new));
        insertRows(cluster, tables, 0);
        cluster.runJson("backup");
        ContinuousBackups.awaitBases(cluster);
        cluster.pauseRenewals();
        insertRows(cluster, tables, 1);
        String backupId = ContinuousBackups.takeBackup(cluster);
        ContinuousBackups.assertUsedLog(cluster, backupId, "saved.table_7");
        ContinuousBackups.stopPoints(cluster);
        long bytesBefore = injector.sumAgentDownloadBytes();

        cluster.runJson("restore", backupId, "--include", "saved.table_7", "--rename", "saved=single");

        long storeBytes = injector.sumAgentDownloadBytes() - bytesBefore;
        List<Long> requestCounts = Pattern.compile("store_requests=(\\d+)")
                .matcher(cluster.getManager(1).readLog())
                .results()
                .map(match -> Long.parseLong(match.group(1)))
                .toList();
        System.out.printf(
                "The store has sent %d bytes for a table of %d, in %s requests%n",
                storeBytes, TABLE_BYTES, requestCounts);
        // Planning reads a table of this size too, for its trial merge.
        assertThat(storeBytes).isBetween(TABLE_BYTES, TABLE_BYTES * 5 / 2);
        assertThat(requestCounts).singleElement().matches(count -> count < TABLE_COUNT);
        assertThat(TableRows.readRows(cluster, "SELECT k, v FROM single.table_7"))
                .hasSize(2 * ROW_COUNT)
                .isEqualTo(TableRows.readRows(cluster, "SELECT k, v FROM saved.table_7"));
    }

    /** Each table and round gets other keys, and so other values. */
    private static void insertRows(TestCluster cluster, List<String> tables, int round) {
        for (int index = 0; index < tables.size(); index++) {
            TableRows.insertBlobs(
                    cluster, tables.get(index), (round * TABLE_COUNT + index) * ROW_COUNT, ROW_COUNT, VALUE_BYTES);
        }
    }
}
