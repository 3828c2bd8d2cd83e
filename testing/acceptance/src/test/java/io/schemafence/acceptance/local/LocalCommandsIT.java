package io.schemafence.acceptance.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.testkit.cluster.Cli;
import io.schemafence.testkit.cluster.ConfigFile;
import io.schemafence.testkit.cluster.Documents;
import io.schemafence.testkit.cluster.JmxClient;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Installation;
import io.schemafence.testkit.process.JvmProfile;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs {@code local} and {@code demo} as a user does. */
class LocalCommandsIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void upStartAndDownManageProcessesByRecordedId() throws IOException {
        Path directory = FIXTURE.createDirectory();
        String subnet = FIXTURE.reserveSubnet();
        Cli cli = new Cli(new ConfigFile(directory.resolve("schemafence.yaml")), Map.of(), JvmProfile.LIGHT);
        String directoryOption = "--directory=" + directory;
        JsonNode initial = cli.runJson(
                "local", "up", directoryOption, "--nodes=1", "--subnet", subnet, "--cassandra-yaml", "num_tokens=2");
        LocalCluster cluster = FIXTURE.registerResource(LocalCluster.open(directory));
        assertThat(initial.at("/nodes/0/address").asText()).isEqualTo(subnet + ".1");
        assertThat(initial.at("/nodes/0/cms_member").asBoolean()).isTrue();
        assertThat((List<?>) cluster.getNode(1).getJmx().getAttribute(JmxClient.STORAGE_SERVICE, "Tokens"))
                .hasSize(2);
        assertThat(cli.run("local", "up", directoryOption, "--subnet", subnet).stderr())
                .contains("already holds a local cluster");
        assertThat(cli.run("local", "up", "--directory=" + FIXTURE.createDirectory(), "--subnet", subnet)
                        .stderr())
                .contains("choose another subnet");

        cluster.getNode(1).kill();
        JsonNode restarted = cli.runJson("local", "start", directoryOption);
        assertThat(restarted.at("/nodes/0/cassandra_pid")).isNotEqualTo(initial.at("/nodes/0/cassandra_pid"));
        assertThat(restarted.at("/nodes/0/agent_pid")).isEqualTo(initial.at("/nodes/0/agent_pid"));
        assertThat(Documents.JSON.readTree(directory.resolve("cluster.json").toFile()))
                .isEqualTo(restarted);
        assertThat(cli.runJson("backup").path("status").asText()).isEqualTo("restorable");

        cli.runJson("local", "down", directoryOption);
        assertThat(findProcessesUsing(directory)).isEmpty();
    }

    @Test
    void demoRestoresEveryRowAndLeavesNothing() {
        Path directory = FIXTURE.createDirectory();
        JsonNode result = CommandResult.runCommand(
                        buildDemoCommand(directory), Map.of(), Polling.TIMEOUT.multipliedBy(2))
                .requireSuccess()
                .parseJson();

        assertThat(result.path("checked_row_count").asLong()).isPositive();
        assertThat(result.at("/incremental_backup/status").asText()).isEqualTo("restorable");
        assertNothingIsLeft(directory);
    }

    @Test
    void terminatedDemoLeavesNothing() throws IOException, InterruptedException {
        Path directory = FIXTURE.createDirectory();
        Process demo = new ProcessBuilder(buildDemoCommand(directory))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        FIXTURE.<AutoCloseable>registerResource(demo::destroy);
        Polling.waitUntil(
                "the demo has started a node",
                () -> !findProcessesUsing(directory).isEmpty());

        // The JVM handles SIGTERM as it does SIGINT, which a background job inherits as ignored.
        demo.destroy();
        assertThat(demo.waitFor()).isNotZero();
        assertNothingIsLeft(directory);
    }

    private static List<String> buildDemoCommand(Path temporaryDirectory) {
        return Installation.getCurrent()
                .buildCliCommand(
                        List.of("-XX:TieredStopAtLevel=1", "-Djava.io.tmpdir=" + temporaryDirectory),
                        List.of("demo", "--json"));
    }

    private static void assertNothingIsLeft(Path directory) {
        assertThat(findProcessesUsing(directory)).isEmpty();
        assertThat(directory).isDirectoryNotContaining("glob:**/schemafence-demo*");
    }

    /** Every process of a cluster has its working directory under the cluster's. */
    private static List<ProcessHandle> findProcessesUsing(Path directory) {
        return ProcessHandle.allProcesses()
                .filter(process -> {
                    try {
                        return Files.readSymbolicLink(Path.of("/proc/" + process.pid() + "/cwd"))
                                .startsWith(directory.toRealPath());
                    } catch (IOException e) {
                        return false;
                    }
                })
                .toList();
    }
}
