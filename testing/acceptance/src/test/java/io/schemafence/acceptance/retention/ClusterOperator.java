package io.schemafence.acceptance.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import com.google.common.io.Files;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.operations.RestClient;
import io.schemafence.testkit.cluster.ServiceProcess;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The steps that the tests of this package share. */
record ClusterOperator(TestCluster cluster) {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** Creates the tables, each with the row 1 in an SSTable. */
    void createTables(String keyspace, String... tables) {
        cluster.executeDdl("CREATE KEYSPACE IF NOT EXISTS " + keyspace
                + " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
        for (String table : tables) {
            cluster.executeDdl("CREATE TABLE " + keyspace + "." + table + " (id int PRIMARY KEY)");
            insertRow(keyspace + "." + table, 1);
        }
        cluster.getNode(1).flushTables(keyspace);
    }

    void insertRow(String table, int id) {
        cluster.executeCql("INSERT INTO " + table + " (id) VALUES (?)", id);
    }

    List<Integer> readRows(String table) {
        return cluster.executeCql("SELECT id FROM " + table).all().stream()
                .map(row -> row.getInt(0))
                .sorted()
                .toList();
    }

    String takeBackup() {
        return cluster.runJson("backup").path("id").asText();
    }

    /** Returns the ID of a recovery point that starts after this call. */
    String awaitNewPoint() {
        Instant start = Instant.now();
        return await("a new recovery point")
                .atMost(TIMEOUT)
                .until(
                        () -> cluster.runJson("list", "--recovery-window").path("recovery_window"),
                        window -> window.isObject()
                                && Instant.parse(window.path("latest").asText()).isAfter(start))
                .path("latest_id")
                .asText();
    }

    List<JsonNode> listEndedBackups() {
        return cluster.runJson("list")
                .valueStream()
                .filter(backup -> backup.hasNonNull("finished_at"))
                .toList();
    }

    Map<String, String> readStatuses() {
        return listEndedBackups().stream()
                .collect(Collectors.toMap(
                        backup -> backup.path("id").asText(),
                        backup -> backup.path("status").asText()));
    }

    JsonNode readSystemStatus() {
        return cluster.runCli("status", "--json").parseJson();
    }

    /** Returns the messages and remedies of the problems with {@code code}, or an empty string. */
    String readProblems(String code) {
        return readSystemStatus()
                .path("problems")
                .valueStream()
                .filter(problem -> problem.path("code").asText().equals(code))
                .map(JsonNode::toString)
                .collect(Collectors.joining());
    }

    /** Returns the value of the first manager's series that matches {@code seriesPattern}. */
    double readMetric(String seriesPattern) {
        String metrics = RestClient.create(
                        cluster.getCli().configFile().path(),
                        cluster.getManager(1).getUrl())
                .sendGet("/metrics")
                .body();
        Matcher series = Pattern.compile("(?m)^schemafence_" + seriesPattern + " (\\S+)$")
                .matcher(metrics);
        assertThat(series.find()).as("%s in %s", seriesPattern, metrics).isTrue();
        return Double.parseDouble(series.group(1).replace("Inf", "Infinity"));
    }

    void restartManager(int number, Map<String, Object> config) {
        ServiceProcess manager = cluster.getManager(number);
        manager.stop();
        config.forEach(manager::putConfig);
        manager.start();
    }

    /** Pauses the schedules, and waits until no backup runs. */
    void pauseSchedules() {
        cluster.runJson("schedule", "pause");
        waitUntil(
                "no backup runs",
                () -> !cluster.runJson("list").findValuesAsText("status").contains("running"));
    }

    /** Expires every backup, and drops the keyspaces {@code shop} and {@code copy}. */
    void resetCluster() {
        pauseSchedules();
        cluster.runJson(Stream.concat(Stream.of("expire", "--yes"), readStatuses().keySet().stream())
                .toArray(String[]::new));
        cluster.executeDdl("DROP KEYSPACE IF EXISTS shop", "DROP KEYSPACE IF EXISTS copy");
    }

    /** Returns the objects of one kind, such as {@code pack}, that a backup wrote. */
    List<Path> listObjects(String backupId, String kind) {
        return findFiles(cluster.getRepositoryDirectory(), ".*/" + backupId + "/" + kind + "-.*");
    }

    /** Unlike {@code Files.walk}, tolerates files that are deleted meanwhile, such as the temporary file of a heartbeat. */
    static List<Path> findFiles(Path directory, String pathPattern) {
        List<Path> files = Streams.stream(Files.fileTraverser().breadthFirst(directory.toFile()))
                .map(File::toPath)
                .filter(path -> path.toString().matches(pathPattern))
                .sorted()
                .toList();
        assertThat(files).as(pathPattern).isNotEmpty();
        return files;
    }

    static void waitUntil(String description, Callable<Boolean> condition) {
        await(description).atMost(TIMEOUT).until(condition);
    }
}
