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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Checks the rows of backups that overlap changes of the ring, under writes and schema changes. */
class TopologyCampaignIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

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

    /** Cassandra fails a stream if one of the keyspace's tables is dropped as it starts. An operator then resumes the change. */
    private void runNodetool(int number, String... arguments) {
        CassandraNode node = source.getNode(number);
        CommandResult result = node.runNodetool(arguments);
        if (result.exitCode() != 0 && (result.stdout() + result.stderr()).contains("Unknown CF")) {
            result = arguments[0].equals("move") ? node.runNodetool("move", "--resume") : node.runNodetool(arguments);
        }
        result.requireSuccess();
    }

    private void joinNode(NodeSettings.Builder settings) {
        CassandraNode node =
                source.addNode(settings.putYaml("auto_bootstrap", true).build());
        source.getAgent(source.getNodes().size()).start();
        node.start();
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
