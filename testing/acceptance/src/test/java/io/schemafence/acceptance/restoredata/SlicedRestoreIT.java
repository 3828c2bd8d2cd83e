package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.repository.Repository;
import io.schemafence.testkit.process.CommandResult;
import java.io.Closeable;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Restores three nodes into four whose disks are so small that the plan divides each table by token. The log deletes and
 * overwrites rows of the SSTables. It needs the right to mount a tmpfs.
 */
@Tag("external")
class SlicedRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final int TARGET_NODE_COUNT = 4;
    private static final int KEY_COUNT = 300;
    private static final int MAX_PENDING_WRITE_COUNT = 16;
    private static final Map<String, String> SELECTORS =
            Map.of("events", "k, c, s, v, writetime(v), tags", "counts", "k, c, n");

    private final Random random = new Random(1);
    private final Queue<CompletableFuture<?>> pendingWrites = new ArrayDeque<>();
    private final Path repository = FIXTURE.createDirectory();

    @Test
    void everyReplicaHasEveryRowAlthoughAnAgentRestarts() {
        Map<String, List<String>> expectedRows = new HashMap<>();
        String backupId;
        try (TestCluster source = FIXTURE.startCluster(
                settings -> TopologyRestoreIT.configureRing(settings, 3, 0).repository(repository.toUri()))) {
            createTables(source);
            writeRows(source, 0, 1200);
            source.getNodes().forEach(node -> node.flushTables("saved"));
            source.renewBases("saved.events", "saved.counts");
            source.pauseRenewals();
            writeRows(source, 2, 400);
            SELECTORS.forEach((table, selectors) -> expectedRows.put(
                    table, TableRows.readRows(source, "SELECT " + selectors + " FROM saved." + table)));
            backupId =
                    source.runJson("backup", "--require-all-replicas").get("id").asText();
        }
        TestCluster target = startTarget();

        String restoreId = Restores.startRestore(target, backupId, "--rate-limit", "4MiB/s");
        assertThat(readSliceCounts(target, restoreId)).isNotEmpty().allMatch(count -> count > 1);
        Restores.awaitRestore(
                target,
                restoreId,
                "has staged a slice",
                restore -> restore.path("staged_bytes").asLong() > 0
                        || !restore.get("status").asText().equals("running"));
        target.getAgent(2).kill();
        target.getAgent(2).start();
        JsonNode restore = Restores.awaitEnd(target, restoreId);

        Restores.assertCompleted(restore);
        assertThat(restore.get("warnings").toString()).doesNotContain("unreadable");
        Restores.awaitNoPendingNodes(target);
        for (int number = 1; number <= TARGET_NODE_COUNT; number++) {
            for (Map.Entry<String, String> table : SELECTORS.entrySet()) {
                assertThat(TableRows.formatRows(target.executeOnNode(
                                number,
                                ConsistencyLevel.ONE,
                                "SELECT " + table.getValue() + " FROM saved." + table.getKey())))
                        .as("%s on node %d", table.getKey(), number)
                        .hasSizeGreaterThan(KEY_COUNT)
                        .isEqualTo(expectedRows.get(table.getKey()));
            }
        }
    }

    private static void createTables(TestCluster source) {
        source.executeDdl(
                TableRows.createKeyspace("saved", 3),
                "CREATE TABLE saved.events (k int, c int, s int STATIC, v blob, tags set<int>, PRIMARY KEY (k, c))"
                        + " WITH read_repair = 'NONE' AND compaction = {'class': 'TimeWindowCompactionStrategy'}",
                "CREATE TABLE saved.counts (k int, c blob, n counter, PRIMARY KEY (k, c)) WITH read_repair = 'NONE'"
                        + " AND compaction = {'class': 'LeveledCompactionStrategy', 'sstable_size_in_mb': 1}");
    }

    /** The timestamps span two days from {@code firstDay}. Partition 0 exceeds a fragment. */
    private void writeRows(TestCluster source, int firstDay, int count) {
        for (int index = 0; index < count; index++) {
            long timestamp = TimeUnit.DAYS.toMicros(firstDay) + random.nextLong(1, TimeUnit.DAYS.toMicros(2));
            int key = index % 10 == 0 ? 0 : random.nextInt(1, KEY_COUNT);
            int row = random.nextInt(key == 0 ? 200 : 8);
            startWrite(
                    source,
                    "UPDATE saved.events USING TIMESTAMP ? SET s = ?, v = ?, tags = tags + {" + index % 5
                            + "} WHERE k = ? AND c = ?",
                    timestamp,
                    index,
                    generateValue(random, 20_000),
                    key,
                    row);
            if (index % 8 == 1) {
                startWrite(
                        source,
                        "DELETE FROM saved.events USING TIMESTAMP ? WHERE k = ?" + (index % 3 == 0 ? "" : " AND c > 4"),
                        timestamp,
                        random.nextInt(1, KEY_COUNT));
            }
            int counter = random.nextInt(1000);
            startWrite(
                    source,
                    "UPDATE saved.counts SET n = n + ? WHERE k = ? AND c = ?",
                    1L + index,
                    counter,
                    generateValue(new Random(counter), 12_000));
        }
        awaitWrites(0);
    }

    private void startWrite(TestCluster source, String statement, Object... values) {
        pendingWrites.add(source.getSession()
                .executeAsync(SimpleStatement.newInstance(statement, values).setConsistencyLevel(ConsistencyLevel.ALL))
                .toCompletableFuture());
        awaitWrites(MAX_PENDING_WRITE_COUNT);
    }

    private void awaitWrites(int remainingCount) {
        while (pendingWrites.size() > remainingCount) {
            pendingWrites.remove().join();
        }
    }

    private static ByteBuffer generateValue(Random generator, int length) {
        byte[] value = new byte[length];
        generator.nextBytes(value);
        return ByteBuffer.wrap(value);
    }

    private TestCluster startTarget() {
        List<Path> disks = new ArrayList<>();
        while (disks.size() < TARGET_NODE_COUNT) {
            Path disk = FIXTURE.createDirectory();
            runCommand("mount", "-t", "tmpfs", "-o", "size=130m", "tmpfs", disk.toString());
            FIXTURE.<Closeable>registerResource(() -> runCommand("umount", "--lazy", disk.toString()));
            disks.add(disk);
        }
        return FIXTURE.startCluster(settings -> TopologyRestoreIT.configureRing(settings, TARGET_NODE_COUNT, 1)
                .repository(repository.toUri())
                .configureEachNode((number, node) -> node.putYaml(
                        "data_file_directories", List.of(disks.get(number - 1).toString()))));
    }

    private static List<Integer> readSliceCounts(TestCluster target, String restoreId) {
        try (Repository opened = ContinuousBackups.openRepository(target)) {
            return opened
                    .getCatalog()
                    .read()
                    .findRestore(new RestoreId(restoreId))
                    .orElseThrow()
                    .decodePlan()
                    .getShuffle()
                    .getBatchesList()
                    .stream()
                    .map(batch -> batch.getSliceCount())
                    .toList();
        }
    }

    private static void runCommand(String... command) {
        CommandResult.runCommand(List.of(command), Map.of(), Duration.ofMinutes(1))
                .requireSuccess();
    }
}
