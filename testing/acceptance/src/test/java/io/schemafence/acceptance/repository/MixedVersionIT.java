package io.schemafence.acceptance.repository;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.MoreCollectors;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.repository.encryption.Keysets;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Installation;
import io.schemafence.testkit.process.Polling;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Upgrades a running installation of the previous release, with continuous backup and an encrypted repository. */
@Tag("external")
class MixedVersionIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String HOME_VARIABLE = "SCHEMAFENCE_PREVIOUS_HOME";

    private final Map<String, Integer> rowCountsById = new LinkedHashMap<>();
    private TestCluster cluster;
    private int rowCount;

    @Test
    void mixedVersionsTakeNoWrongBackupAndEveryListedOneRestores() {
        startPreviousVersion();
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}",
                "CREATE TABLE shop.orders (id int PRIMARY KEY, payload blob) WITH compaction = "
                        + "{'class': 'SizeTieredCompactionStrategy', 'enabled': false}");
        takeBackup();
        ContinuousBackups.awaitBases(cluster);
        String initialId = takeBackup();
        ContinuousBackups.assertUsedLog(cluster, initialId, "shop.orders");
        awaitPoint();

        String logId = readLogId(3);

        // A manager that was overlooked saves nothing of an upgraded node.
        upgradeProcess(cluster.getAgent(1));
        Polling.waitUntil("a backup lacks the upgraded node", () -> {
            JsonNode backup = attemptBackup();
            assertThat(backup.path("coverage").asText())
                    .as("coverage of %s", backup)
                    .isNotEqualTo("all");
            return backup.toString().contains("the manager has backup protocol version 0, but the agent has version");
        });

        upgradeProcess(cluster.getManager(1));
        awaitRefusal("the agent has backup protocol version 0, but the manager has version");
        assertThat(cluster.runCli("status", "--json").stdout()).contains("version_mismatch");
        upgradeProcess(cluster.getAgent(2));
        Polling.waitUntil("a backup is restorable", () -> isRestorable(attemptBackup()));

        // The previous version neither reads nor changes a repository of format 5.
        ServiceProcess manager = cluster.getManager(1);
        manager.stop();
        assertThat(CommandResult.runCommand(buildPreviousCommand(manager, "list"), Map.of(), Polling.TIMEOUT)
                        .stderr())
                .contains("needs a newer version");
        usePreviousVersion(manager, "manager");
        manager.start();
        awaitRefusal("needs a newer version");

        upgradeProcess(manager);
        // A flush that is the commit log's last event, or that falls between the two plugins, costs its table the base.
        cluster.executeDdl("CREATE TABLE shop.later (id int PRIMARY KEY)");
        upgradeProcess(cluster.getAgent(3));
        Polling.waitUntil(
                "the plugin is replaced", () -> cluster.getNode(3).readLog().contains("Resumed log"));
        Polling.waitUntil(
                "a backup has all nodes",
                () -> attemptBackup().path("coverage").asText().equals("all"));
        ContinuousBackups.awaitBases(cluster);
        String upgradedId = takeBackup();
        ContinuousBackups.assertUsedLog(cluster, upgradedId, "shop.orders");
        assertThat(readReplayPosition(upgradedId, logId)).isEqualTo(readReplayPosition(initialId, logId));
        awaitPoint();

        cluster.runJson("cleanup", "--full");
        rowCountsById.forEach((id, count) -> {
            cluster.runJson("restore", id, "--include", "shop.orders", "--rename", "shop.orders=shop.copy" + count);
            Orders.checkRows(cluster, "shop.copy" + count, count);
        });
        assertThat(cluster.runJson("repository", "repair", "--dry-run").hasNonNull("fault"))
                .isFalse();
    }

    private void startPreviousVersion() {
        Path keyFile = FIXTURE.createDirectory().resolve("keys.json");
        Keysets.createKeyFile(keyFile);
        cluster = FIXTURE.createCluster(settings -> settings.continuous(true)
                .configureEachNode((number, node) -> node.pluginEnabled(number == 3))
                .putConfig("repository.encryption_key_file", keyFile.toString()));
        // Node 3 loads the previous version's plugin with -javaagent, and its agent has agent.plugin_socket.
        cluster.getNode(3)
                .setCommandMapper(command -> command.stream()
                        .map(argument -> argument.replace(
                                "-javaagent:" + Installation.getCurrent().getPluginJar(),
                                "-javaagent:" + getPreviousHome() + "/plugin/schemafence-plugin.jar"))
                        .toList());
        cluster.getAgents().forEach(agent -> usePreviousVersion(agent, "agent"));
        usePreviousVersion(cluster.getManager(1), "manager");
        cluster.start();
    }

    private void writeRows() {
        Orders.writeRows(cluster, rowCount, rowCount + 10);
        rowCount += 10;
    }

    private String takeBackup() {
        writeRows();
        String id = ContinuousBackups.takeBackup(cluster, "--require-all-replicas");
        rowCountsById.put(id, rowCount);
        return id;
    }

    private JsonNode attemptBackup() {
        writeRows();
        JsonNode backup = cluster.runCli("backup", "--json").parseJson();
        if (isRestorable(backup)) {
            rowCountsById.put(backup.path("id").asText(), rowCount);
        }
        return backup;
    }

    /** Just after a restart, a backup can fail for another reason. */
    private void awaitRefusal(String expectedReason) {
        Polling.waitUntil("a backup reports: " + expectedReason, () -> {
            JsonNode backup = attemptBackup();
            assertThat(isRestorable(backup)).as("%s is restorable", backup).isFalse();
            return backup.toString().contains(expectedReason);
        });
    }

    private static boolean isRestorable(JsonNode backup) {
        return backup.path("status").asText().equals("restorable");
    }

    /** No later row is written before the point is listed. */
    private void awaitPoint() {
        writeRows();
        Instant writeTime = Instant.now();
        Supplier<Optional<JsonNode>> point = () -> cluster.runJson("list", "--recovery-window")
                .path("points")
                .valueStream()
                .filter(listed -> Instant.parse(listed.path("time").asText()).isAfter(writeTime))
                .findFirst();
        Polling.waitUntil("a point follows the writes", () -> point.get().isPresent());
        rowCountsById.put(point.get().orElseThrow().path("id").asText(), rowCount);
    }

    private static void usePreviousVersion(ServiceProcess process, String subcommand) {
        process.setCommandMapper(command -> buildPreviousCommand(process, subcommand));
    }

    private static List<String> buildPreviousCommand(ServiceProcess process, String subcommand) {
        return List.of(
                getPreviousHome() + "/bin/schemafence",
                "--config",
                process.getDirectory().resolve("schemafence.yaml").toString(),
                subcommand);
    }

    private static String getPreviousHome() {
        return requireNonNull(System.getenv(HOME_VARIABLE), HOME_VARIABLE + " is not set: see CONTRIBUTING.md");
    }

    private String readLogId(int number) {
        return ContinuousBackups.readLogStatus(cluster, cluster.getAgent(number))
                .getLogId();
    }

    private long readReplayPosition(String backupId, String logId) {
        return ContinuousBackups.readTable(cluster, backupId, "shop.orders").stream()
                .filter(stored -> stored.manifest().getCut().getLogId().equals(logId))
                .flatMap(stored -> stored.base().stream())
                .collect(MoreCollectors.onlyElement())
                .getReplayFrom();
    }

    private static void upgradeProcess(ServiceProcess process) {
        process.stop();
        process.setCommandMapper(UnaryOperator.identity());
        process.start();
    }
}
