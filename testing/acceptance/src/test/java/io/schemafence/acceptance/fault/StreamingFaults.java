package io.schemafence.acceptance.fault;

import static io.schemafence.acceptance.fault.ContinuityFaults.KEYSPACE;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.acceptance.continuous.TableFiles;
import io.schemafence.testkit.checker.BackupWindow;
import io.schemafence.testkit.checker.CheckReport;
import io.schemafence.testkit.checker.RestoreChecker;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.fault.ContinuityCampaign;
import io.schemafence.testkit.process.Unchecked;
import io.schemafence.testkit.workload.Operation;
import io.schemafence.testkit.workload.TableWriter;
import io.schemafence.testkit.workload.WorkloadSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The faults of {@link ContinuityCampaignIT} that add SSTables, which are compacted or unpinned before an agent can store them. */
record StreamingFaults(TestCluster cluster, TestCluster target, ContinuityCampaign campaign, ContinuityFaults faults) {
    /** Node 1 restarts before its agent returns, node 2 only compacts, and node 3 keeps its agent. */
    void importSstables() {
        cluster.executeDdl(WorkloadSettings.formatCreateTable("staging.exported"));
        cluster.getAgent(1).kill();
        cluster.getAgent(2).kill();
        campaign.getMixedWriter()
                .importRows(
                        "staging.exported",
                        KEYSPACE + ".table3",
                        () -> cluster.getRunningNodes().parallelStream().forEach(node -> {
                            node.runNodetool(
                                            "import",
                                            KEYSPACE,
                                            "table3",
                                            TableFiles.exportTable(node, "staging", "exported")
                                                    .toString())
                                    .requireSuccess();
                            node.compactTables(KEYSPACE, "table3");
                        }));
        faults.restartNode(cluster.getNode(1));
        cluster.getAgent(1).start();
        cluster.getAgent(2).start();
    }

    /** Repairs a table with three replicas, and checks the backup of only the node that had missed its mutations. */
    void repairNode() {
        String table = "replicated.items";
        List<String> statements = List.of(
                "CREATE KEYSPACE replicated WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}",
                WorkloadSettings.formatCreateTable(table));
        statements.forEach(cluster::executeDdl);
        statements.forEach(target::executeDdl);
        campaign.takeBackup();
        TableWriter writer = new TableWriter(cluster.getSession(), table);
        IntStream.range(0, 200).forEach(key -> writer.sendMutation(Operation.Kind.INSERT, key, 0));
        CassandraNode node = cluster.getNode(3);
        node.stop();
        IntStream.range(0, 400)
                .forEach(key ->
                        writer.sendMutation(key % 4 == 0 ? Operation.Kind.DELETE_ROW : Operation.Kind.INSERT, key, 0));
        List<Operation> operations = writer.awaitOperations();
        faults.startNode(node);
        ContinuousBackups.awaitBases(cluster);
        cluster.getAgent(3).kill();
        node.runNodetool("repair", "replicated").requireSuccess();
        node.compactTables("replicated");
        cluster.getAgent(3).start();
        ContinuousBackups.awaitBases(cluster);

        Unchecked.run(() -> loadReplica(campaign.takeBackup(), node));
        CheckReport report = new RestoreChecker(target.getSession(), ConsistencyLevel.ONE)
                .checkRestore(operations, new BackupWindow(Long.MAX_VALUE, Long.MAX_VALUE, true));
        assertThat(report.requireNoViolation().rowCount()).isPositive();
    }

    void bootstrapNode() {
        CassandraNode node = cluster.addNode(
                cluster.describeNode(4).putYaml("auto_bootstrap", true).build());
        cluster.getAgent(4).start();
        moveRanges(() -> faults.startNode(node));
        cluster.getNode(1).runNodetool("cleanup", KEYSPACE, "table0", "table2").requireSuccess();
    }

    /** Removes the node with the highest number. */
    void decommissionNode() {
        int number = cluster.getNodes().size();
        moveRanges(() -> {
            cluster.getAgent(2).kill();
            cluster.getNode(number).runNodetool("decommission", "--force").requireSuccess();
            cluster.getNode(2).compactTables(KEYSPACE);
            cluster.getAgent(2).start();
        });
        cluster.getNode(number).kill();
        cluster.getAgent(number).kill();
    }

    private void moveRanges(Runnable movement) {
        campaign.getWorkload().setSchemaChangesPaused(true);
        campaign.runDuringOperations(movement);
        campaign.getWorkload().setSchemaChangesPaused(false);
    }

    private void loadReplica(String backupId, CassandraNode node) throws IOException {
        Path directory = target.getDirectory().resolve("download");
        cluster.runJson(
                "download",
                backupId,
                "--include",
                "replicated.items",
                "--node",
                node.getHostId(),
                "--output-directory",
                directory.toString());
        try (Stream<Path> files = Files.walk(directory)) {
            files.filter(file -> file.toString().endsWith("-Data.db"))
                    .map(Path::getParent)
                    .distinct()
                    .toList()
                    .forEach(parent -> target.getNode(1)
                            .runNodetool("import", "replicated", "items", parent.toString())
                            .requireSuccess());
        }
    }
}
