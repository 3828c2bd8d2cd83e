package io.schemafence.acceptance.schema;

import static io.schemafence.acceptance.schema.KeyspaceContents.readContents;
import static io.schemafence.acceptance.schema.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.testkit.process.CommandResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import java.util.SortedSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores schemas that Cassandra reaches by ALTER and DROP, or renders wrongly, and that no plain CREATE reproduces. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AlteredSchemaIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final AtomicInteger KEYSPACE_COUNT = new AtomicInteger();
    private static TestCluster cluster;

    private final String keyspace = "altered_" + KEYSPACE_COUNT.incrementAndGet();

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1).continuous(true));
    }

    @BeforeEach
    void createKeyspace() {
        executeStatements("CREATE KEYSPACE KS WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
    }

    @AfterEach
    void dropKeyspace() {
        executeStatements("DROP KEYSPACE IF EXISTS KS");
    }

    @Order(1)
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void typesThatGainedCollectionsAndDurationsAreRestored(boolean isBulk) {
        executeStatements(
                "CREATE TYPE KS.address (city text)",
                "CREATE TYPE KS.slot (hour int)",
                "CREATE TYPE KS.shift (first frozen<slot>)",
                "CREATE TABLE KS.users (k int PRIMARY KEY, home address, old frozen<address>)",
                "CREATE TABLE KS.events (k int, c frozen<slot>, home address, PRIMARY KEY (k, c))",
                "CREATE TABLE KS.indexed (k int PRIMARY KEY, v frozen<shift>)",
                "CREATE INDEX ON KS.indexed (v) USING 'legacy_local_table'",
                "CREATE TABLE KS.viewed (k int PRIMARY KEY, v frozen<slot>)",
                "CREATE MATERIALIZED VIEW KS.by_slot AS SELECT * FROM KS.viewed WHERE k IS NOT NULL AND v IS NOT NULL PRIMARY KEY (k, v)",
                "ALTER TYPE KS.address ADD phones list<text>",
                "ALTER TYPE KS.slot ADD span duration",
                "ALTER TYPE KS.slot ADD note text",
                "COMMENT ON TYPE KS.address IS 'postal'",
                "COMMENT ON FIELD KS.slot.note IS 'optional'",
                "ALTER TABLE KS.events ADD pair vector<frozen<slot>, 1>",
                "INSERT INTO KS.users (k, home, old) VALUES (1, {city: 'Oslo', phones: ['1']}, {phones: ['2']})",
                "INSERT INTO KS.events (k, c, home, pair) VALUES (1, {hour: 1, span: 2h}, {phones: ['3']}, [{note: 'n'}])",
                "INSERT INTO KS.indexed (k, v) VALUES (1, {first: {hour: 1, span: 2h}})",
                "INSERT INTO KS.viewed (k, v) VALUES (1, {hour: 1, note: 'n'})");
        KeyspaceContents expected = readContents(cluster, keyspace);
        String backupId = takeBackup();

        dropKeyspace();
        if (isBulk) {
            cluster.runJson("restore", backupId);
        } else {
            cluster.runJson("restore", backupId, "--no-bulk-schema");
        }
        assertThat(readContents(cluster, keyspace)).isEqualTo(expected);

        executeStatements("DROP TABLE KS.users");
        cluster.runJson("restore", backupId, "--include", keyspace + ".users");
        assertRefused(
                cluster.runCli("restore", backupId, "--include", keyspace + ".events", "--replace", "--yes"),
                "duration",
                "--rename");
        CommandResult download = cluster.runCli(
                "download",
                backupId,
                "--output-directory",
                FIXTURE.createDirectory().toString());
        assertThat(download.exitCode()).isNotZero();
        assertThat(download.stderr()).contains("--exclude " + keyspace + ".by_slot");
        restartNode();
        assertThat(readContents(cluster, keyspace)).isEqualTo(expected);

        dropKeyspace();
        runSchemaScript(backupId);
        assertThat(readContents(cluster, keyspace).schema()).isEqualTo(expected.schema());
    }

    /** Runs last, because Cassandra cannot restart once its metadata log has a view with a cast or a user function. */
    @Order(Integer.MAX_VALUE)
    @Test
    void viewFiltersSelectTheSameRows() {
        executeStatements(
                "CREATE TYPE KS.address (\"Zip\" int, city text)",
                "CREATE FUNCTION KS.increment(a int) CALLED ON NULL INPUT RETURNS int LANGUAGE java AS 'return a + 1;'");
        List<List<String>> cases = List.of(
                List.of("text", "c = 'Macy''s'", "'Macy''s'"),
                List.of("text", "c = '5'''''", "'5'''''"),
                List.of("text", "c IN ('a'', ''b', 'c')", "'a'', ''b'"),
                List.of("text", "c BETWEEN 'a''' AND 'b'''", "'b'"),
                List.of("text", "(c) >= ('it''s')", "'it''s'"),
                List.of("int", "c = (int) 2", "2"),
                List.of("timestamp", "c > (timestamp) -99999999999999", "-99999999999998"),
                List.of("timestamp", "c < (timestamp) 999999999999999", "0"),
                List.of("int", "c > blob_as_int((blob) 0x)", "1"),
                List.of("int", "c = increment(1)", "2"),
                List.of("int", "c = 1 + 1", "2"),
                List.of("frozen<set<int>>", "c CONTAINS (int) 3", "{3}"),
                List.of("frozen<map<int, text>>", "c CONTAINS (text) 'a'", "{3: 'a'}"),
                List.of("frozen<map<int, text>>", "c CONTAINS KEY increment(2)", "{3: 'a'}"),
                List.of("blob", "c = textasblob('''')", "0x27"),
                List.of("frozen<address>", "c = {\"Zip\": 1, city: 'L''Aquila'}", "{\"Zip\": 1, city: 'L''Aquila'}"),
                List.of("frozen<map<text, list<text>>>", "c = {'''': ['''']}", "{'''': ['''']}"));
        for (int index = 0; index < cases.size(); index++) {
            List<String> filter = cases.get(index);
            createFilteredView("items" + index, filter.get(0), filter.get(1), filter.get(2));
        }
        executeStatements("CREATE TYPE KS.tag (code int)");
        createFilteredView("renamed", "frozen<tag>", "c = {code: 1}", "{code: 1}");
        executeStatements("ALTER TYPE KS.tag RENAME code TO id");
        SortedSet<String> expected = readContents(cluster, keyspace).rows();
        assertThat(expected).hasSize(2 * (cases.size() + 1));

        assertThat(restoreKeyspace().rows()).isEqualTo(expected);
    }

    @Order(Integer.MAX_VALUE)
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void viewWhoseFunctionWasReplacedIsRefused(boolean hasEarlierBackup) {
        String function = "FUNCTION KS.increment(a int) CALLED ON NULL INPUT RETURNS int LANGUAGE java AS ";
        executeStatements("CREATE " + function + "'return a;'", "CREATE OR REPLACE " + function + "'return a + 1;'");
        createFilteredView("items", "int", "c = increment(1)", "2");
        if (hasEarlierBackup) {
            takeBackup();
        }
        executeStatements(
                "INSERT INTO KS.items (k, c) VALUES (1, 3)", "CREATE OR REPLACE " + function + "'return a + 2;'");

        assertViewIsRefused("function " + keyspace + ".increment or one of its types has changed");
    }

    @Test
    void viewWhoseFilterNamesARenamedFieldIsRestorable() {
        executeStatements(
                "CREATE TYPE KS.tag (version int, code int)",
                "ALTER TYPE KS.tag RENAME version TO code AND code TO version");
        createFilteredView("items", "frozen<tag>", "c = {code: 1}", "{code: 1}");
        executeStatements(
                "INSERT INTO KS.items (k, c) VALUES (1, {version: 1})",
                "ALTER TYPE KS.tag RENAME code TO number",
                "ALTER TYPE KS.tag RENAME number TO id");
        SortedSet<String> expected = readContents(cluster, keyspace).rows();

        assertThat(restoreKeyspace().rows()).hasSize(3).isEqualTo(expected);
        assertThat(restoreKeyspace().rows())
                .as("rows from a backup of the restored view")
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "RENAME a TO b AND b TO a",
                "RENAME a TO x;RENAME b TO a;RENAME x TO b",
                "RENAME a TO x;ADD a int"
            })
    void viewWhoseFilterFieldsSwappedNamesIsRefused(String alterations) {
        executeStatements("CREATE TYPE KS.pair (a int, b int)");
        createFilteredView("items", "frozen<pair>", "c = {a: 1, b: 2}", "{a: 1, b: 2}");
        executeStatements("INSERT INTO KS.items (k, c) VALUES (1, {a: 2, b: 1})");
        Splitter.on(';').split(alterations).forEach(text -> executeStatements("ALTER TYPE KS.pair " + text));

        assertViewIsRefused("field a was renamed, and another field may have had that name");
    }

    @Test
    void masksWithNestedZeroDurationsAreRestored() {
        executeStatements(
                "CREATE TYPE KS.pause (length duration, note text)",
                "CREATE TABLE KS.calls (k int PRIMARY KEY, a frozen<list<duration>>, b frozen<map<text, duration>>, c frozen<pause>, d tuple<int, duration>)",
                "ALTER TABLE KS.calls ALTER a MASKED WITH mask_replace([0s])",
                "ALTER TABLE KS.calls ALTER b MASKED WITH mask_replace({'x': 0s, 'y': 1h})",
                "ALTER TABLE KS.calls ALTER c MASKED WITH mask_replace({length: 0s})",
                "ALTER TABLE KS.calls ALTER d MASKED WITH mask_replace((1, 0s))");
        String backupId = takeBackup();
        String expected =
                cluster.runJson("schema", "show", backupId).path("cql").asText();
        assertThat(expected).contains("mask_replace([system.blob_as_duration(0x000000)])");

        dropKeyspace();
        cluster.runJson("restore", backupId);

        assertThat(cluster.runJson("schema", "show", takeBackup()).path("cql").asText())
                .isEqualTo(expected);
    }

    @Test
    void maskWithAZeroDurationIsRestored() {
        executeStatements(
                "CREATE TABLE KS.calls (k int PRIMARY KEY, length duration)",
                "ALTER TABLE KS.calls ALTER length MASKED WITH mask_replace(0s)",
                "INSERT INTO KS.calls (k, length) VALUES (1, 5s)");
        KeyspaceContents expected = readContents(cluster, keyspace);

        assertThat(restoreKeyspace()).isEqualTo(expected);
    }

    @Test
    void vectorsOfDroppedAndAlteredTypesAreRestored() {
        executeStatements(
                "CREATE TYPE KS.unused (x int)",
                "CREATE TYPE KS.removed (x int)",
                "CREATE TYPE KS.renamed (x int)",
                "CREATE TYPE KS.replaced (x int)",
                "CREATE TABLE KS.shapes (k int PRIMARY KEY, a vector<frozen<unused>, 1>, b vector<frozen<removed>, 1>,"
                        + " c vector<frozen<renamed>, 1>, d vector<frozen<replaced>, 1>)",
                "INSERT INTO KS.shapes (k, a, b, c, d) VALUES (1, [{x: 1}], [{x: 2}], [{x: 3}], [{x: 4}])",
                "ALTER TABLE KS.shapes DROP a",
                "DROP TYPE KS.unused",
                "DROP TYPE KS.removed",
                "ALTER TYPE KS.renamed RENAME x TO y",
                "DROP TYPE KS.replaced",
                "CREATE TYPE KS.replaced (name text)");
        String backupId = takeBackup();

        dropKeyspace();
        cluster.runJson("restore", backupId);

        assertThat(cluster.executeCql("SELECT JSON b, c, d FROM " + keyspace + ".shapes")
                        .map(row -> row.getString(0)))
                .containsExactly("{\"b\": [{\"x\": 2}], \"c\": [{\"y\": 3}], \"d\": [{\"x\": 4}]}");
    }

    @Test
    void maskKeepsItsValuesWhenFieldsAreRenamed() {
        executeStatements(
                "CREATE TYPE KS.address (town text, street text, zip int)",
                "CREATE TABLE KS.users (k int PRIMARY KEY, home frozen<address>)",
                "ALTER TABLE KS.users ALTER home MASKED WITH mask_replace({town: 'first', street: 'second', zip: 3})",
                "ALTER TYPE KS.address RENAME town TO street AND street TO town AND zip TO \"Zip Code\"");

        assertThat(restoreKeyspace().schema())
                .anyMatch(text -> text.contains("{street: 'first', town: 'second', \"Zip Code\": 3}"));
    }

    @Test
    void viewThatCannotBeCreatedIsNamedByTheBackup() {
        executeStatements(
                "CREATE FUNCTION KS.increment(a int) CALLED ON NULL INPUT RETURNS int LANGUAGE java AS 'return a + 1;'");
        createFilteredView("items", "int", "c = increment(1)", "2");
        executeStatements("INSERT INTO KS.items (k, c) VALUES (1, 3)");
        String backupId = takeBackup();
        // The second statement makes the plugin evaluate the filter again.
        executeStatements(
                "DROP FUNCTION KS.increment", "ALTER MATERIALIZED VIEW KS.items_view WITH comment = 'altered'");

        assertThat(ContinuousBackups.readTable(cluster, backupId, keyspace + ".items_view"))
                .allMatch(stored -> stored.dataEntries().isEmpty());
        String rejectedId =
                cluster.runCli("backup", "--json").parseJson().path("id").asText();
        assertThat(ContinuousBackups.readTable(cluster, rejectedId, keyspace + ".items_view"))
                .anyMatch(stored -> !stored.dataEntries().isEmpty());
        assertViewIsRefused("Cassandra rejects");
    }

    /** The refusal must change nothing, and the restore without the view must return exactly the table's rows. */
    private void assertViewIsRefused(String expectedCause) {
        List<String> expectedRows = KeyspaceContents.readRows(cluster, keyspace, "items");
        JsonNode backup = cluster.runCli("backup", "--json").parseJson();

        assertThat(backup.path("status").asText()).isEqualTo("incomplete");
        assertThat(backup.path("reason_code").asText()).isEqualTo("definition_rejected");
        assertThat(backup.toString()).contains(expectedCause);
        String backupId = backup.path("id").asText();
        dropKeyspace();
        assertRefused(cluster.runCli("restore", backupId), keyspace + ".items_view", "--exclude");
        assertThat(cluster.executeCql("SELECT * FROM system_schema.keyspaces WHERE keyspace_name = ?", keyspace))
                .isEmpty();
        cluster.runJson("restore", backupId, "--exclude", keyspace + ".items_view");
        assertThat(readContents(cluster, keyspace).rows()).hasSize(2).containsExactlyInAnyOrderElementsOf(expectedRows);
    }

    @Test
    void tableWithoutAReadableReplicaFailsAlone() throws IOException {
        byte[] value = new byte[1 << 20];
        new Random(1).nextBytes(value);
        executeStatements(
                "CREATE TABLE KS.corrupt (k int PRIMARY KEY, v blob) WITH compression = {'enabled': false}",
                "CREATE TABLE KS.intact (k int PRIMARY KEY)",
                "INSERT INTO KS.intact (k) VALUES (1)");
        cluster.executeCql("INSERT INTO " + keyspace + ".corrupt (k, v) VALUES (1, ?)", ByteBuffer.wrap(value));
        String backupId = takeBackup();
        dropKeyspace();
        String marker = new String(value, value.length / 2, 16, StandardCharsets.ISO_8859_1);
        for (Path file : MoreFiles.fileTraverser().breadthFirst(cluster.getRepositoryDirectory())) {
            int offset = file.getFileName().toString().startsWith("pack") && Files.isRegularFile(file)
                    ? Files.readString(file, StandardCharsets.ISO_8859_1).indexOf(marker)
                    : -1;
            if (offset >= 0) {
                try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                    channel.write(ByteBuffer.allocate(marker.length()), offset);
                }
            }
        }

        CommandResult restore = cluster.runCli("restore", backupId, "--json");

        assertThat(restore.exitCode()).isEqualTo(1);
        assertThat(restore.stdout()).contains(keyspace + ".corrupt", "Restored 1 of 2 tables");
        assertThat(cluster.executeCql("SELECT comment FROM system_schema.tables WHERE keyspace_name = ?", keyspace)
                        .map(row -> row.getString(0).startsWith("[incomplete:")))
                .containsExactly(true, false);
        assertThat(KeyspaceContents.readRows(cluster, keyspace, "intact")).hasSize(1);
    }

    @Test
    void deletionsThatCassandraCannotSerializeAreRestored() {
        executeStatements(
                "CREATE TABLE KS.articles (k int, c int, s int STATIC, \"étiquettes\" set<text>, votes list<int>, PRIMARY KEY (k, c))",
                "UPDATE KS.articles SET \"étiquettes\" = {'old'}, votes = [1] WHERE k = 1 AND c = 1",
                "INSERT INTO KS.articles (k, c, s) VALUES (2, 1, 1) USING TIMESTAMP -6");
        cluster.getNode(1).flushTables(keyspace);
        takeBackup();
        executeStatements(
                "UPDATE KS.articles SET \"étiquettes\" = {'new'} WHERE k = 1 AND c = 1",
                "DELETE FROM KS.articles USING TIMESTAMP -5 WHERE k = 2",
                "INSERT INTO KS.articles (k, c) VALUES (2, 2) USING TIMESTAMP -4");
        String backupId = takeBackup();

        dropKeyspace();
        cluster.runJson("restore", backupId);

        assertThat(cluster.executeCql("SELECT JSON k, c, s, \"étiquettes\" AS tags FROM " + keyspace
                                + ".articles WHERE k IN (1, 2)")
                        .map(row -> row.getString(0)))
                .containsExactly(
                        "{\"k\": 1, \"c\": 1, \"s\": null, \"tags\": [\"new\"]}",
                        "{\"k\": 2, \"c\": 2, \"s\": null, \"tags\": null}");
    }

    @Test
    void singleCompositePartitionKeyIsRestored() {
        executeStatements(
                "CREATE TABLE KS.legacy (k 'CompositeType(Int32Type,UTF8Type)' PRIMARY KEY, v int)",
                "INSERT INTO KS.legacy (k, v) VALUES ('1:a', 2)");
        KeyspaceContents expected = readContents(cluster, keyspace);

        assertThat(restoreKeyspace()).isEqualTo(expected);
    }

    @Test
    void indexNameOfAnotherTableIsRefusedWithTheRemedy() {
        executeStatements(
                "CREATE TABLE KS.orders (k int PRIMARY KEY, v int)", "CREATE INDEX by_value ON KS.orders (v)");
        String backupId = takeBackup();
        executeStatements(
                "DROP TABLE KS.orders",
                "CREATE TABLE KS.successor (k int PRIMARY KEY, v int)",
                "CREATE INDEX by_value ON KS.successor (v)");

        assertRefused(cluster.runCli("restore", backupId), "by_value", keyspace + ".successor", "--rename");
        cluster.runJson("restore", backupId, "--rename", keyspace + ".orders=" + keyspace + ".former");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void randomTypeHistoryIsRestored(int seed) {
        TypeHistory history = new TypeHistory(cluster, keyspace, seed);
        history.applyChanges(30);
        List<String> expected = history.readRows();
        JsonNode backup = cluster.runCli("backup", "--json").parseJson();
        assertThat(backup.path("status").asText())
                .as("%s after %s", backup, history)
                .isEqualTo("restorable");

        dropKeyspace();
        CommandResult restore = cluster.runCli("restore", backup.path("id").asText());

        assertThat(restore.exitCode()).as("%s after %s", restore, history).isZero();
        assertThat(history.readRows()).as("%s", history).isNotEmpty().isEqualTo(expected);
    }

    private void createFilteredView(String table, String type, String filter, String value) {
        executeStatements(
                "CREATE TABLE KS." + table + " (k int, c " + type + ", PRIMARY KEY (k, c))",
                "CREATE MATERIALIZED VIEW KS." + table + "_view AS SELECT * FROM KS." + table
                        + " WHERE k IS NOT NULL AND " + filter + " PRIMARY KEY (k, c)",
                "INSERT INTO KS." + table + " (k, c) VALUES (1, " + value + ")");
    }

    private KeyspaceContents restoreKeyspace() {
        String backupId = takeBackup();
        dropKeyspace();
        cluster.runJson("restore", backupId);
        return readContents(cluster, keyspace);
    }

    private static void runSchemaScript(String backupId) {
        Splitter.on(";\n")
                .omitEmptyStrings()
                .trimResults()
                .split(cluster.runJson("schema", "show", backupId).path("cql").asText())
                .forEach(cluster::executeCql);
    }

    /** The node replays the statements of the restore from its metadata log. */
    private static void restartNode() {
        cluster.getNode(1).stop();
        cluster.start();
        cluster.awaitConnectivity();
    }

    @CanIgnoreReturnValue
    private static String takeBackup() {
        return cluster.runJson("backup").path("id").asText();
    }

    private void executeStatements(String... statements) {
        for (String statement : statements) {
            cluster.executeCql(statement.replaceAll("\\bKS\\b", keyspace));
        }
    }
}
