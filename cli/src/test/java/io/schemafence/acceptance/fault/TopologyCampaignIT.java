package io.schemafence.acceptance.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.fault.CampaignLog;
import io.schemafence.testkit.fault.TopologyCampaign;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Checks the rows of backups that overlap changes of the ring, under writes and schema changes. */
class TopologyCampaignIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final int MAX_ATTEMPT_COUNT = 5;
    private static final Pattern DROP_DURING_STREAM = Pattern.compile("was dropped during streaming|Unknown CF");
    private static final Pattern FAILED_JOIN = Pattern.compile("Error while waiting on bootstrap to complete");

    private TestCluster source;

    @Test
    void everyRestorableBackupHoldsEveryRow() {
        // Cassandra moves only nodes that have one token, and can fail a decommission while it transfers hints.
        source = FIXTURE.startCluster(settings -> settings.rackCount(1)
                .configureNodes(node -> node.putYaml("num_tokens", 1)
                        .putYaml("transfer_hints_on_decommission", false)
                        .putYaml("auto_snapshot", false)));
        TestCluster target = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .repository(source.getRepositoryDirectory().toUri())
                .configureNodes(node -> node.skipSchemaFlushes().putYaml("auto_snapshot", false)));
        Map<String, Runnable> changes = new LinkedHashMap<>();
        changes.put("bootstrap", () -> joinNode(source.describeNode(4)));
        changes.put("move", () -> runNodetool(2, "move", "0"));
        changes.put(
                "cleanup",
                () -> source.getRunningNodes()
                        .forEach(node -> node.runNodetool("cleanup", "workload0", "table0", "table1", "table2")
                                .requireSuccess()));
        changes.put("shrink CMS", () -> runNodetool(1, "cms", "reconfigure", "1"));
        changes.put("grow CMS", () -> runNodetool(1, "cms", "reconfigure", "3"));
        changes.put("repair", () -> runNodetool(1, "repair", "workload0", "table0", "table1", "table2"));
        changes.put("replace", () -> {
            killNode(4);
            joinNode(source.describeNode(5)
                    .addJvmFlags("-Dcassandra.replace_address_first_boot="
                            + source.getNode(4).getAddress()));
        });
        changes.put("decommission", () -> {
            runNodetool(3, "decommission", "--force");
            killNode(3);
        });

        CampaignLog log = TopologyCampaign.runCampaign(source, target, changes);

        log.getCounts().forEach((name, count) -> System.out.println(name + ": " + count));
        assertThat(log.getViolations()).isEmpty();
        assertThat(log.getCounts().get("restores checked")).isGreaterThan(changes.size());
    }

    /** Cassandra fails a stream if one of its tables is dropped meanwhile. An operator then resumes the change. */
    private void runNodetool(int number, String... arguments) {
        CassandraNode node = source.getNode(number);
        String[] command = arguments;
        for (int attempt = 1; ; attempt++) {
            long dropCount = countDropsDuringStreams();
            CommandResult result = node.runNodetool(command);
            if (result.exitCode() == 0
                    || attempt == MAX_ATTEMPT_COUNT
                    || !((result.stdout() + result.stderr()).contains("Unknown CF")
                            || countDropsDuringStreams() > dropCount)) {
                result.requireSuccess();
                return;
            }
            System.out.println("resumed after a dropped table: " + arguments[0]);
            command = arguments[0].equals("move") ? new String[] {"move", "--resume"} : arguments;
        }
    }

    /** Restarts the node if a dropped table fails its stream. */
    private void joinNode(NodeSettings.Builder settings) {
        CassandraNode node = source.addNode(settings.putYaml("auto_bootstrap", true)
                .addJvmFlags("-Dcassandra.reset_bootstrap_progress=true")
                .build());
        source.getAgent(source.getNodes().size()).start();
        for (int attempt = 1; attempt < MAX_ATTEMPT_COUNT && !tryJoin(node); attempt++) {
            System.out.println("resumed after a dropped table: join");
            node.kill();
        }
        node.start();
    }

    /** Returns false if the join has failed because of a dropped table. */
    private boolean tryJoin(CassandraNode node) {
        long dropCount = countDropsDuringStreams();
        long failureCount = countMatches(FAILED_JOIN, node);
        node.launch();
        Polling.waitUntil(
                node + " has joined or failed",
                () -> !node.isRunning()
                        || countMatches(FAILED_JOIN, node) > failureCount
                        || Polling.isListening(
                                node.getAddress(), node.getSettings().ports().cql()));
        return countMatches(FAILED_JOIN, node) == failureCount || countDropsDuringStreams() == dropCount;
    }

    private long countDropsDuringStreams() {
        return source.getNodes().stream()
                .mapToLong(node -> countMatches(DROP_DURING_STREAM, node))
                .sum();
    }

    private static long countMatches(Pattern pattern, CassandraNode node) {
        return pattern.matcher(node.readLog()).results().count();
    }

    private void killNode(int number) {
        CassandraNode node = source.getNode(number);
        node.kill();
        source.getAgent(number).kill();
        Polling.waitUntil(
                node + " is considered down",
                () -> source.getRunningNodes().stream()
                        .noneMatch(peer -> peer.getLiveAddresses().contains(node.getAddress())));
    }
}
