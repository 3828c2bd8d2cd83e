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
    private static final Pattern SCHEMA_CONFLICT = Pattern.compile(
            "(Streaming error occurred|Stream failed).*(\\n.*){1,3}(Unknown(Column|Table)Exception|Unknown CF|Unknown keyspace/cf pair|was dropped during streaming|getIfExists)");
    /** JMX cannot serialize the table ID in an UnknownTableException. */
    private static final Pattern DROPPED_TABLE_OUTPUT =
            Pattern.compile("Unknown CF|NotSerializableException: \\S+TableId");

    private static final Pattern FAILED_JOIN = Pattern.compile("Error while waiting on bootstrap to complete");

    private TestCluster source;

    @Test
    void everyRestorableBackupHoldsEveryRow() {
        source = FIXTURE.startCluster(settings -> {
            LogUsage.configureCluster(settings, FIXTURE.isContinuousByDefault());
            // Cassandra moves only nodes that have one token, and can fail a decommission while it transfers hints.
            settings.rackCount(1)
                    .configureNodes(node -> node.putYaml("num_tokens", 1)
                            .putYaml("transfer_hints_on_decommission", false)
                            .putYaml("auto_snapshot", false));
        });
        TestCluster target = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .repository(source.getRepositoryDirectory().toUri())
                .configureNodes(node -> node.skipSchemaFlushes().putYaml("auto_snapshot", false)));
        Map<String, Runnable> changes = new LinkedHashMap<>();
        changes.put("bootstrap", () -> joinNode(source.describeNode(4)));
        changes.put("move", () -> moveRanges(2, "move", "0"));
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
            moveRanges(3, "decommission", "--force");
            killNode(3);
        });

        CampaignLog log = TopologyCampaign.runCampaign(source, target, changes);

        log.getCounts().forEach((name, count) -> System.out.println(name + ": " + count));
        assertThat(log.getViolations()).isEmpty();
        assertThat(log.getCounts().get("restores checked")).isGreaterThan(changes.size());
        LogUsage logUsage = new LogUsage(source);
        logUsage.addRestorableBackups();
        logUsage.assertUsage(FIXTURE.isContinuousByDefault());
    }

    private void runNodetool(int number, String... arguments) {
        source.getNode(number).runNodetool(arguments).requireSuccess();
    }

    /** Cassandra can fail a stream if one of its tables changes meanwhile. An operator then resumes the movement. */
    private void moveRanges(int number, String... arguments) {
        CassandraNode node = source.getNode(number);
        String[] command = arguments;
        for (int attempt = 1; ; attempt++) {
            long conflictCount = countSchemaConflicts();
            CommandResult result = node.runNodetool(command);
            if (result.exitCode() == 0
                    || attempt == MAX_ATTEMPT_COUNT
                    || !(DROPPED_TABLE_OUTPUT
                                    .matcher(result.stdout() + result.stderr())
                                    .find()
                            || countSchemaConflicts() > conflictCount)) {
                result.requireSuccess();
                return;
            }
            System.out.println("resumed after a schema change: " + arguments[0]);
            command = arguments[0].equals("move") ? new String[] {"move", "--resume"} : arguments;
        }
    }

    /** Resumes the join while schema changes fail its streams. */
    private void joinNode(NodeSettings.Builder settings) {
        CassandraNode node = source.addNode(settings.putYaml("auto_bootstrap", true)
                .addJvmFlags("-Dcassandra.reset_bootstrap_progress=true")
                .build());
        source.getAgent(source.getNodes().size()).start();
        long conflictCount = countSchemaConflicts();
        node.launch();
        for (int attempt = 1; attempt < MAX_ATTEMPT_COUNT && awaitJoinFailure(node, attempt); attempt++) {
            assertThat(countSchemaConflicts())
                    .as("schema conflicts that explain the failed join")
                    .isGreaterThan(conflictCount);
            conflictCount = countSchemaConflicts();
            System.out.println("resumed after a schema change: join");
            var unused = node.runNodetool("bootstrap", "resume", "--force");
        }
        node.awaitReady();
    }

    /** Returns true once the join has failed {@code failureCount} times, and false if the node serves clients or exits. */
    private static boolean awaitJoinFailure(CassandraNode node, int failureCount) {
        Polling.waitUntil(
                node + " has joined or failed",
                () -> !node.isRunning()
                        || (countMatches(FAILED_JOIN, node) >= failureCount
                                && node.readLog().contains("Startup complete"))
                        || Polling.isListening(
                                node.getAddress(), node.getSettings().ports().cql()));
        return countMatches(FAILED_JOIN, node) >= failureCount;
    }

    private long countSchemaConflicts() {
        return source.getNodes().stream()
                .mapToLong(node -> countMatches(SCHEMA_CONFLICT, node))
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
