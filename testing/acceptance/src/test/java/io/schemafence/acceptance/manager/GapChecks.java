package io.schemafence.acceptance.manager;

import static io.schemafence.acceptance.manager.Backups.assertStatus;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.process.Polling;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Backs up while one node's agent is down, and checks which of the other replicas count. */
final class GapChecks {
    private final TestCluster cluster;

    GapChecks(TestCluster cluster) {
        this.cluster = cluster;
    }

    /** Without hints, a replica that misses a write stays without it. */
    static ClusterSettings.Builder configureCluster(ClusterSettings.Builder settings) {
        return settings.putConfig("backup.unreachable_node_timeout", "2s")
                .configureNodes(
                        node -> node.putYaml("hinted_handoff_enabled", false).putYaml("num_tokens", 4));
    }

    <T> T callWithoutAgent(int number, Supplier<T> action) {
        cluster.getAgent(number).kill();
        try {
            return action.get();
        } finally {
            cluster.getAgent(number).start();
            awaitNodes();
        }
    }

    /** Waits until the manager reaches every running node. */
    void awaitNodes() {
        cluster.awaitAllNodesLive();
        Polling.waitUntil(
                "every running node is ready",
                () -> cluster.runCli("status", "--json")
                                .parseJson()
                                .path("nodes")
                                .valueStream()
                                .filter(node -> node.path("ready").asBoolean())
                                .count()
                        == cluster.getRunningNodes().size());
    }

    JsonNode backUpWithoutAgent(int number, SequenceTable... tables) {
        return callWithoutAgent(number, () -> runBackup(List.of(), tables));
    }

    /** A backup names only the gaps of the nodes that it saves, and by default omits a slow node that coverage does not need. */
    JsonNode backUpAllReplicas(SequenceTable... tables) {
        return runBackup(List.of("--require-all-replicas"), tables);
    }

    private JsonNode runBackup(List<String> options, SequenceTable... tables) {
        List<String> arguments = new ArrayList<>(List.of("backup", "--json"));
        arguments.addAll(options);
        Stream.of(tables).forEach(table -> arguments.addAll(List.of("--include", table.getName())));
        return cluster.runCli(arguments.toArray(String[]::new)).parseJson();
    }

    /** Asserts that a backup of all replicas is restorable, and names node {@code number} with {@code cause}. */
    void assertSavedWithGap(int number, String cause, SequenceTable... tables) {
        JsonNode backup = backUpAllReplicas(tables);
        assertStatus(backup, "restorable");
        assertThat(getCauses(backup, number)).as("causes in %s", backup).contains(cause);
    }

    /** Asserts that the backup is incomplete, and names node {@code number} with {@code cause}. */
    void assertUncounted(JsonNode backup, int number, String cause) {
        assertStatus(backup, "incomplete");
        assertThat(backup.path("reason_code").asText()).isEqualTo("insufficient_coverage");
        assertThat(getCauses(backup, number)).as("causes in %s", backup).contains(cause);
    }

    List<String> getCauses(JsonNode document, int number) {
        return streamGaps(document, number)
                .map(replica -> replica.path("cause").asText())
                .toList();
    }

    /** Returns the keyspaces in which node {@code number} has a gap with {@code cause}. */
    List<String> getKeyspaces(JsonNode document, int number, String cause) {
        return streamGaps(document, number)
                .filter(gap -> gap.path("cause").asText().equals(cause))
                .flatMap(gap -> gap.path("keyspaces").valueStream())
                .map(JsonNode::asText)
                .toList();
    }

    private Stream<JsonNode> streamGaps(JsonNode document, int number) {
        String address = cluster.getNode(number).getAddress();
        return document.path("uncounted_replicas")
                .valueStream()
                .filter(gap -> gap.path("address").asText().equals(address));
    }

    static void assertQuorum(JsonNode backup) {
        assertStatus(backup, "restorable");
        assertThat(backup.path("coverage").asText()).isEqualTo("quorum");
    }

    void runNodetool(int number, String... arguments) {
        cluster.getNode(number).runNodetool(arguments).requireSuccess();
    }
}
