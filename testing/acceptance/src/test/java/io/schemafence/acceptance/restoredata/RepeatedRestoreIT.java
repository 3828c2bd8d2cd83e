package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.collect.ObjectArrays;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.manifest.DataEntries;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Directories;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restores into a new cluster of two nodes, from the repository of a lost one that had a rate limit of 1 KiB/s. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RepeatedRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    /** Each is larger than a batch. */
    private static final List<String> TABLES = List.of("first", "second", "third");

    private static final int ROW_COUNT = 360;
    private static final int VALUE_BYTES = 100_000;
    private static final long TABLE_BYTES = ROW_COUNT * VALUE_BYTES;
    private static final Map<String, List<String>> EXPECTED_ROWS = new HashMap<>();

    private static TestCluster target;
    private static Path repository;
    private static String backupId;

    /** Holds rows of the table that is staged last. */
    private static Path lastPack;

    @BeforeAll
    static void backUpAndLoseTheSource() {
        repository = FIXTURE.createDirectory();
        CompletableFuture<TestCluster> startingTarget = FIXTURE.startClusterAsync(
                settings -> configureCluster(settings).nodeCount(2).cmsCount(1));
        try (TestCluster source =
                FIXTURE.startCluster(settings -> configureCluster(settings).nodeCount(1))) {
            source.executeDdl(
                    TableRows.createKeyspace("shop", 1), "CREATE TABLE shop.counts (k int PRIMARY KEY, n counter)");
            for (int key = 0; key < 50; key++) {
                source.executeCql("UPDATE shop.counts SET n = n + ? WHERE k = ?", 1L + key, key);
            }
            for (String table : TABLES) {
                source.executeDdl("CREATE TABLE shop." + table + " (k int PRIMARY KEY, v blob)");
                TableRows.insertBlobs(source, "shop." + table, 1000 * TABLES.indexOf(table), ROW_COUNT, VALUE_BYTES);
                source.renewBases("shop." + table);
            }
            Stream.concat(TABLES.stream(), Stream.of("counts"))
                    .forEach(table ->
                            EXPECTED_ROWS.put(table, TableRows.readRows(source, "SELECT * FROM shop." + table)));
            writePassword(source, "operator", "saved", 2000);
            writePassword(source, "rotated", "saved", 1000);
            writePassword(source, "absent", "saved", 1000);
            source.executeCql("DELETE FROM system_auth.roles USING TIMESTAMP 2000 WHERE role = 'retired'");
            backupId = Restores.backUpKeyspace(source, "shop");
            source.runJson("rate-limit", "1KiB/s");
            String lastTable = Collections.max(
                    TABLES,
                    Comparator.comparing(table -> new TableId(source.executeCql(
                                    "SELECT id FROM system_schema.tables WHERE keyspace_name = 'shop' AND table_name = ?",
                                    table)
                            .one()
                            .getUuid(0))));
            lastPack =
                    repository.resolve(findMainPack(ContinuousBackups.readTable(source, backupId, "shop." + lastTable)
                            .get(0)));
        }
        target = startingTarget.join();
    }

    @Test
    void repetitionOfACancelledRestoreNeedsNoOptionAndReadsOnlyTheRest() throws IOException {
        String[] arguments = createArguments("resumed");
        cancelRestoreAfter("restored_bytes", arguments);

        JsonNode repetition = target.runJson(ObjectArrays.concat("restore", arguments));

        assertRows("resumed");
        assertThat(repetition.get("downloaded_bytes").asLong()).isLessThan(5 * TABLE_BYTES / 2);
        assertThat(repetition.get("warnings").toString()).contains("continues");
        assertThat(target.getNodes())
                .allSatisfy(node -> assertThat(TABLES.stream()
                                .mapToLong(
                                        table -> TableFiles.sumSizes(TableFiles.listDataFiles(node, "resumed", table)))
                                .sum())
                        .as("no table was imported twice")
                        .isLessThan(7 * TABLE_BYTES / 2));
        assertThat(readKeptBytes()).isZero();
    }

    @Test
    void repetitionImportsTheTablesAgainThatAClientHasTruncated() throws IOException {
        String[] arguments = createArguments("truncated");
        cancelRestoreAfter("restored_bytes", arguments);
        EXPECTED_ROWS.keySet().forEach(table -> target.executeCql("TRUNCATE truncated." + table));

        target.runJson(ObjectArrays.concat("restore", arguments));

        assertRows("truncated");
    }

    @Test
    void repeatedReplacementReusesFilesThatWereNotImportedAlsoIfOneNodeHasLostThem() throws IOException {
        target.runJson(ObjectArrays.concat("restore", createArguments("replaced")));
        target.executeCql("UPDATE replaced.counts SET n = n + 7 WHERE k = 1");
        String[] arguments = createArguments("replaced", "--replace", "--skip-safety-backup", "--yes");
        cancelRestoreAfter("staged_bytes", arguments);
        assertThat(readKeptBytes()).isGreaterThan(2 * TABLE_BYTES);
        assertThat(target.runCli("status").stdout()).contains("Kept for repeating a restore");
        Directories.deleteRecursively(target.getNode(2).getDataDirectory().resolve(".schemafence-restore/kept"));
        Set<Object> keptFiles = readFileKeys(
                TableFiles.listFiles(target.getNode(1).getDataDirectory().resolve(".schemafence-restore/kept")));

        JsonNode repetition = target.runJson(ObjectArrays.concat("restore", arguments));

        assertRows("replaced");
        assertThat(repetition.get("warnings").toString()).contains("reuse");
        assertThat(readFileKeys(TABLES.stream()
                        .flatMap(table -> TableFiles.listDataFiles(target.getNode(1), "replaced", table).stream())
                        .toList()))
                .containsAnyElementsOf(keptFiles);
    }

    @Test
    void anotherRestoreIsRefusedForTheMarkedTablesAndDeletesTheKeptFiles() throws IOException {
        cancelRestoreAfter("restored_bytes", createArguments("other"));

        assertThat(target.runCli(
                                "restore",
                                backupId,
                                "--include",
                                "shop.first",
                                "--rename",
                                "shop.first=other.second",
                                "--json")
                        .stdout())
                .contains("is marked by");
        target.runJson("restore", backupId, "--include", "shop.counts", "--rename", "shop=unrelated");
        assertThat(readKeptBytes()).isZero();
    }

    @Test
    void progressHasARateAndEndsAtItsTotalsUnderTheRestoresOwnRateLimit() {
        Stopwatch stopwatch = Stopwatch.createStarted();
        String restoreId = Restores.startRestore(target, createArguments("capped", "--rate-limit", "4MiB/s"));
        JsonNode running = Restores.awaitRestore(
                target,
                restoreId,
                "has a remaining time or has ended",
                restore -> restore.get("remaining_seconds").isNumber()
                        || !restore.get("status").asText().equals("running"));
        JsonNode ended = Restores.awaitEnd(target, restoreId);

        assertThat(running.get("bytes_per_second").asLong())
                .as(running.toString())
                .isPositive();
        assertThat(running.get("total_download_bytes").asLong())
                .isCloseTo(ended.get("downloaded_bytes").asLong(), withinPercentage(20));
        assertThat(running.get("total_bytes").asLong()).isCloseTo(6 * TABLE_BYTES, withinPercentage(20));
        assertThat(ended.get("restored_bytes").asLong())
                .isCloseTo(6 * TABLE_BYTES, withinPercentage(5))
                .isEqualTo(ended.get("total_bytes").asLong())
                .isEqualTo(ended.get("staged_bytes").asLong());
        // One node reads at least half of the 108 MB.
        assertThat(stopwatch.elapsed()).isGreaterThan(Duration.ofSeconds(12));
        assertRows("capped");
    }

    @Test
    void planningEndsWithItsCommandAndStartsNothing() throws IOException {
        // The checks wait for the paused agent until the command has ended.
        String[] arguments = ObjectArrays.concat("restore", createArguments("abandoned"));
        int planningCount = countLogLines("Planning restore-");
        target.getAgent(2).pause();
        try {
            CompletableFuture<CommandResult> command = target.getCli().runAsync(arguments);
            Polling.waitUntil("the manager plans", () -> countLogLines("Planning restore-") > planningCount);
            ProcessHandle.current()
                    .descendants()
                    .filter(process -> process.info().commandLine().orElse("").contains("shop=abandoned"))
                    .forEach(ProcessHandle::destroyForcibly);
            assertThat(command.join().exitCode()).isNotZero();
        } finally {
            target.getAgent(2).resume();
        }
        Polling.waitUntil("the manager has stopped planning", () -> countLogLines("because no client follows it") == 1);

        assertThat(target.executeCql("SELECT * FROM system_schema.keyspaces WHERE keyspace_name = 'abandoned'"))
                .isEmpty();
        target.runJson(arguments);
        assertRows("abandoned");
        assertThat(countLogLines("Planning restore-")).isEqualTo(planningCount + 2);
    }

    @Test
    void rolesNeedConfirmationOnlyIfAnExistingOneWouldGetAnotherPassword() {
        writePassword(target, "operator", "current", 1000);
        writePassword(target, "rotated", "current", 2000);
        writePassword(target, "retired", "current", 1000);
        String[] arguments = {"restore", backupId, "--include", "system_auth.*", "--roles"};

        assertThat(target.runJson(ObjectArrays.concat(arguments, "--dry-run"))
                        .get("changed_passwords")
                        .toString())
                .isEqualTo("[\"operator\",\"retired\"]");
        assertThat(target.runCli(ObjectArrays.concat(arguments, "--json")).stdout())
                .contains("confirmation_required", "operator");
        assertThat(readPassword("operator")).isEqualTo("current");
        assertThat(target.runJson(ObjectArrays.concat(arguments, "--yes"))
                        .get("warnings")
                        .toString())
                .contains("[operator, retired]");
        assertThat(Stream.of("operator", "rotated", "absent").map(RepeatedRestoreIT::readPassword))
                .containsExactly("saved", "current", "saved");
        target.runJson(arguments);
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void adoptionLiftsTheLostClustersRateLimit() {
        target.runJson("repository", "adopt", "--yes");

        assertThat(target.runCli("status", "--json")
                        .parseJson()
                        .at("/repository/rate_limit_bytes_per_second")
                        .isNull())
                .isTrue();
    }

    private static ClusterSettings.Builder configureCluster(ClusterSettings.Builder settings) {
        return settings.repository(repository.toUri())
                .configureNodes(TableRows::extendTimeouts)
                .configureNodes(NodeSettings.Builder::skipSchemaFlushes);
    }

    /** Returns the key of the pack with the most bytes of the table. */
    private static String findMainPack(ContinuousBackups.StoredTable table) {
        Map<String, Long> bytesByKey = table.dataEntries().stream()
                .flatMap(entry -> DataEntries.listExtents(entry).stream())
                .map(Extent::getBlob)
                .collect(
                        Collectors.groupingBy(BlobReference::getKey, Collectors.summingLong(BlobReference::getLength)));
        return Collections.max(bytesByKey.entrySet(), Map.Entry.comparingByValue())
                .getKey();
    }

    private static String[] createArguments(String keyspace, String... options) {
        String datacenter =
                target.executeCql("SELECT data_center FROM system.local").one().getString(0);
        return ObjectArrays.concat(
                new String[] {backupId, "--rename", "shop=" + keyspace, "--replication", datacenter + "=2"},
                options,
                String.class);
    }

    /** Cancels a restore that cannot read its last table, once {@code field} shows two tables on both nodes. */
    private static void cancelRestoreAfter(String field, String[] arguments) throws IOException {
        try (Closeable outage = Restores.injectIoError(FIXTURE, lastPack)) {
            String restoreId = Restores.startRestore(target, arguments);
            Restores.awaitRestore(
                    target,
                    restoreId,
                    "has advanced",
                    restore -> restore.get(field).asLong() > 4 * TABLE_BYTES);
            target.runJson("cancel", restoreId);
            Restores.awaitRelease(target, restoreId);
        }
    }

    private static void writePassword(TestCluster cluster, String role, String saltedHash, long timestampMicros) {
        cluster.executeCql(
                "INSERT INTO system_auth.roles (role, can_login, is_superuser, salted_hash) VALUES (?, true, false, ?) USING TIMESTAMP ?",
                role,
                saltedHash,
                timestampMicros);
    }

    private static String readPassword(String role) {
        return target.executeCql("SELECT salted_hash FROM system_auth.roles WHERE role = ?", role)
                .one()
                .getString(0);
    }

    private static long readKeptBytes() {
        return target.runCli("status", "--json")
                .parseJson()
                .get("kept_staged_bytes")
                .asLong();
    }

    /** Identifies each data file across renames. */
    private static Set<Object> readFileKeys(List<Path> files) {
        return files.stream()
                .filter(file -> file.toString().endsWith("Data.db"))
                .map(file -> Unchecked.call(
                        () -> List.of(Files.getAttribute(file, "unix:ino"), Files.getLastModifiedTime(file))))
                .collect(Collectors.toSet());
    }

    private static int countLogLines(String text) {
        return Math.toIntExact(target.getManager(1)
                .readLog()
                .lines()
                .filter(line -> line.contains(text))
                .count());
    }

    private static void assertRows(String keyspace) {
        EXPECTED_ROWS.forEach(
                (table, rows) -> assertThat(TableRows.readRows(target, "SELECT * FROM " + keyspace + "." + table))
                        .as(table)
                        .isEqualTo(rows));
    }
}
