package io.schemafence.acceptance.manager;

import static io.schemafence.acceptance.manager.Backups.assertStatus;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.MoreCollectors;
import com.google.protobuf.ByteString;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.manager.cluster.AgentChannels;
import io.schemafence.manager.cluster.AgentClient;
import io.schemafence.manager.cluster.AgentConnectionSettings;
import io.schemafence.manager.cluster.GrpcAgentClient;
import io.schemafence.protocol.agent.EndBackupRequest;
import io.schemafence.protocol.agent.FinishAttemptRequest;
import io.schemafence.protocol.agent.FinishAttemptResponse;
import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.SchemaReference;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableFinding;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.BackupProtocol;
import io.schemafence.protocol.plugin.CaptureSchemaRequest;
import io.schemafence.protocol.plugin.NodeStateRequest;
import io.schemafence.protocol.tls.TlsFiles;
import io.schemafence.repository.Repository;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.ObjectStore;
import io.schemafence.testkit.cluster.JmxClient;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.process.Polling;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Shows why a schema needs the barrier, and that the barrier needs neither schema agreement nor a pause in DDL. */
class SchemaBarrierIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String REQUEST_STALL = "io.schemafence.testkit:type=RequestStall";
    private static final int LAGGING_NODE = 3;
    private static TestCluster cluster;
    private static AgentClient agents;
    private static ObjectStore store;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.cmsCount(1)
                .putConfig("backup.unreachable_node_timeout", "2m")
                .configureNodes(node -> node.skipSchemaFlushes().putYaml("auto_snapshot", false)));
        cluster.runJson("backup");
        Path tls = cluster.getTlsDirectory();
        agents = new GrpcAgentClient(FIXTURE.registerResource(new AgentChannels(new AgentConnectionSettings(
                cluster.getRunningAddresses(),
                ServiceProcess.AGENT_PORT,
                new TlsFiles(tls.resolve("manager.pem"), tls.resolve("manager-key.pem"), tls.resolve("ca.pem"))))));
        store = FIXTURE.registerResource(
                Repository.openStore(RepositorySettings.forDirectory(cluster.getRepositoryDirectory())));
    }

    @Test
    void checkRejectsEarlyAndLaggingSchemasAndTheBarrierRestores() {
        SequenceTable table = new SequenceTable(cluster, "stale", 3);
        int rowCount = table.appendRows(20, 8);
        ClusterSchema earlySchema = readLocalSchema(1);
        cluster.getNode(LAGGING_NODE).blockLogReplication();
        executeOnFirstNode("ALTER TABLE " + table.getName() + " ADD note text");
        Polling.waitUntil(
                "node 2 has the column",
                () -> cluster.getNode(2).getEpoch() >= cluster.getNode(1).getEpoch());
        executeOnFirstNode("UPDATE " + table.getName() + " SET note = 'added' WHERE id = 1");

        FinishAttemptRequest.Builder attempt = snapshotFirstNode();
        for (ClusterSchema staleSchema : List.of(earlySchema, readLocalSchema(LAGGING_NODE))) {
            assertThat(checkHeaders(attempt, staleSchema))
                    .singleElement()
                    .asString()
                    .contains("column note");
        }
        assertThat(checkHeaders(attempt, readLocalSchema(1))).isEmpty();
        endOnFirstNode(attempt);

        long laggingEpoch = cluster.getNode(LAGGING_NODE).getEpoch();
        JsonNode backup = cluster.runJson("backup");
        assertThat(backup.path("schema_epoch").asLong()).isGreaterThan(laggingEpoch);
        FIXTURE.endFaults();
        String restoredTable = table.assertRestoresRows(cluster, backup, rowCount);
        assertThat(cluster.executeCql("SELECT note FROM " + restoredTable + " WHERE id = 1")
                        .one()
                        .getString(0))
                .isEqualTo("added");
    }

    @Test
    void agentChecksAgainstADeltaOnlyIfItHoldsTheBase() {
        SequenceTable table = new SequenceTable(cluster, "updated", 3);
        ClusterSchema earlySchema = readLocalSchema(1);
        cluster.executeDdl("ALTER TABLE " + table.getName() + " ADD note text");
        executeOnFirstNode("UPDATE " + table.getName() + " SET note = 'added' WHERE id = 1");
        FinishAttemptRequest.Builder attempt = snapshotFirstNode();
        assertThat(checkHeaders(attempt, earlySchema)).isNotEmpty();

        IndexedSchema schema = IndexedSchema.of(readLocalSchema(1));
        SchemaReference base = attempt.getSchema();
        SchemaReference unstored = new SchemaStore(store)
                .prepareWrite(BackupId.parse(attempt.getBackupId()), schema, base)
                .getProposedReference();
        attempt.setSchema(unstored)
                .getSchemaUpdateBuilder()
                .setDelta(schema.computeDelta(IndexedSchema.of(earlySchema)));
        assertThat(finishOnFirstNode(attempt).getSchemaUnknown()).isTrue();

        attempt.getSchemaUpdateBuilder().setBase(base);
        NodeManifest manifest =
                NodeManifests.read(store, finishOnFirstNode(attempt).getManifest());
        assertThat(manifest.getCheckedSchema()).isEqualTo(unstored);
        assertThat(manifest.getHeaderMismatchesList()).isEmpty();
        endOnFirstNode(attempt);
    }

    /** The barrier can miss a change whose commit has reached only one member of the CMS. */
    @Test
    void nodeThatIsDroppingATableOfTheSchemaReportsItAsUnsaved() {
        SequenceTable table = new SequenceTable(cluster, "dropping", 3);
        table.appendRows(5, 8);
        ClusterSchema earlySchema = readLocalSchema(1);
        TableDefinition definition = earlySchema.getTablesList().stream()
                .filter(candidate -> candidate.getKeyspace().equals("dropping"))
                .collect(MoreCollectors.onlyElement());
        JmxClient jmx = cluster.getNode(1).getJmx();
        jmx.createMBean(REQUEST_STALL, "io.schemafence.testnode.RequestStall");
        jmx.invoke(REQUEST_STALL, "startRead", definition.getKeyspace(), definition.getName());
        CompletableFuture<Void> drop = runInBackground(() -> executeOnFirstNode("DROP TABLE " + table.getName()));
        try {
            Polling.waitUntil("the node has removed the table's store", () -> {
                FinishAttemptRequest.Builder attempt = snapshotFirstNode();
                List<ByteString> unsavedIds =
                        writeManifest(attempt, earlySchema).getUnsavedTableIdsList();
                endOnFirstNode(attempt);
                return unsavedIds.equals(List.of(definition.getId()));
            });

            FinishAttemptRequest.Builder attempt = snapshotFirstNode();
            NodeManifest manifest = writeManifest(
                    attempt, captureSchema(1, CaptureSchemaRequest.newBuilder().setRunBarrier(true)));
            endOnFirstNode(attempt);
            assertThat(manifest.getSnapshotEpoch()).isEqualTo(earlySchema.getEpoch());
            assertThat(manifest.getUnsavedTableIdsList()).isEmpty();
            assertThat(manifest.getDroppedTablesList()).isEmpty();
        } finally {
            jmx.invoke(REQUEST_STALL, "endRead");
        }
        drop.join();
    }

    @Test
    void backupsFinishWhileSchemaChangesNeverPauseAndOneNodeLags() {
        SequenceTable table = new SequenceTable(cluster, "changing", 3);
        int rowCount = table.appendRows(50, 8);
        cluster.getNode(LAGGING_NODE).blockLogReplication();
        long laggingEpoch = cluster.getNode(LAGGING_NODE).getEpoch();
        AtomicBoolean stopped = new AtomicBoolean();
        CompletableFuture<Void> schemaChanges = runInBackground(() -> {
            for (int index = 0; !stopped.get(); index++) {
                executeOnFirstNode("ALTER TABLE " + table.getName() + " ADD column" + index + " int");
            }
        });
        List<JsonNode> backups = new ArrayList<>();
        try {
            Polling.waitUntil("the schema changes", () -> cluster.getNode(1).getEpoch() > laggingEpoch);
            for (int index = 0; index < 4; index++) {
                long requestEpoch = cluster.getNode(1).getEpoch();
                JsonNode backup = cluster.runJson("backup");
                assertStatus(backup, "restorable");
                assertThat(backup.path("coverage").asText()).isEqualTo("all");
                long schemaEpoch = backup.path("schema_epoch").asLong();
                assertThat(backup.path("barrier_epoch").asLong()).isBetween(requestEpoch, schemaEpoch);
                assertThat(backup.path("nodes").findValues("snapshot_epoch"))
                        .map(JsonNode::asLong)
                        .hasSize(3)
                        .contains(laggingEpoch)
                        .allMatch(epoch -> epoch <= schemaEpoch);
                backups.add(backup);
            }
        } finally {
            stopped.set(true);
            schemaChanges.join();
        }
        FIXTURE.endFaults();
        table.assertRestoresRows(cluster, backups.get(backups.size() - 1), rowCount);
    }

    @Test
    void truncationThatOnlySomeNodesHaveAppliedGivesNoMix() {
        SequenceTable table = new SequenceTable(cluster, "truncated", 1);
        int rowCount = table.appendRows(60, 8);
        cluster.getNode(LAGGING_NODE).blockVerbs("TRUNCATE_REQ");
        // The statement times out, because the last node never answers it.
        CompletableFuture<Void> truncation = runInBackground(() -> executeOnFirstNode("TRUNCATE " + table.getName()));
        Polling.waitUntil(
                "two nodes have recorded the truncation",
                () -> IntStream.of(1, 2)
                        .allMatch(number -> readTruncationCount(number) > readTruncationCount(LAGGING_NODE)));
        assertThat(cluster.executeCql("SELECT id FROM " + table.getName()).all().size())
                .isStrictlyBetween(0, rowCount);
        assertThat(truncation).isNotCompleted();

        String id = Backups.startBackup(cluster);
        Backups.awaitStep(cluster, id, "check");
        cluster.clearMessageFilters();
        executeOnFirstNode("TRUNCATE " + table.getName());

        JsonNode backup = Backups.awaitEnd(cluster, id);
        assertStatus(backup, "restorable");
        table.assertRestoresRows(cluster, backup, 0);
    }

    private static int readTruncationCount(int nodeNumber) {
        return agents.getNodeState(
                        cluster.getNode(nodeNumber).getAddress(),
                        NodeStateRequest.getDefaultInstance(),
                        Polling.TIMEOUT)
                .join()
                .getTruncationsCount();
    }

    private static ClusterSchema readLocalSchema(int nodeNumber) {
        return captureSchema(nodeNumber, CaptureSchemaRequest.newBuilder());
    }

    private static ClusterSchema captureSchema(int nodeNumber, CaptureSchemaRequest.Builder arguments) {
        CaptureSchemaRequest request =
                arguments.setTimeoutMillis(Polling.TIMEOUT.toMillis()).build();
        return agents.captureSchema(cluster.getNode(nodeNumber).getAddress(), request)
                .join()
                .getSchemaDifference()
                .getSchema();
    }

    private static FinishAttemptRequest.Builder snapshotFirstNode() {
        StartAttemptRequest request = StartAttemptRequest.newBuilder()
                .setProtocolVersion(BackupProtocol.VERSION)
                .setBackupId(BackupId.generate().value())
                .setAttemptId(AttemptId.generate().value())
                .setHostId(HostId.parse(cluster.getNode(1).getHostId()).toBytes())
                .setTimeoutMillis(Polling.TIMEOUT.toMillis())
                .build();
        agents.startAttempt(cluster.getNode(1).getAddress(), request).join();
        return FinishAttemptRequest.newBuilder()
                .setBackupId(request.getBackupId())
                .setAttemptId(request.getAttemptId());
    }

    private static List<String> checkHeaders(FinishAttemptRequest.Builder attempt, ClusterSchema schema) {
        return writeManifest(attempt, schema).getHeaderMismatchesList().stream()
                .map(TableFinding::getDetail)
                .toList();
    }

    private static NodeManifest writeManifest(FinishAttemptRequest.Builder attempt, ClusterSchema schema) {
        attempt.setSchema(new SchemaStore(store).write(BackupId.parse(attempt.getBackupId()), schema, null));
        return NodeManifests.read(store, finishOnFirstNode(attempt).getManifest());
    }

    private static FinishAttemptResponse finishOnFirstNode(FinishAttemptRequest.Builder attempt) {
        return agents.finishAttempt(cluster.getNode(1).getAddress(), attempt.build())
                .join();
    }

    private static void endOnFirstNode(FinishAttemptRequest.Builder attempt) {
        agents.endBackup(
                cluster.getNode(1).getAddress(),
                EndBackupRequest.newBuilder().setBackupId(attempt.getBackupId()).build());
    }

    private static void executeOnFirstNode(String statement) {
        cluster.executeOnNode(1, ConsistencyLevel.QUORUM, statement);
    }

    private static CompletableFuture<Void> runInBackground(Runnable task) {
        return CompletableFuture.runAsync(task, runnable -> new Thread(runnable).start());
    }
}
