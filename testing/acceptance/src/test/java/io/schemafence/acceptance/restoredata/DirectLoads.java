package io.schemafence.acceptance.restoredata;

import io.schemafence.acceptance.TestCluster;
import io.schemafence.manager.cluster.AgentChannels;
import io.schemafence.manager.cluster.AgentConnectionSettings;
import io.schemafence.manager.cluster.GrpcAgentClient;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.tls.TlsFiles;
import io.schemafence.repository.Repository;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.testkit.process.Unchecked;
import java.nio.file.Path;
import java.util.Map;

/** Drives one node's data path step by step, as a manager does, so that a test can act between the steps. */
final class DirectLoads implements AutoCloseable {
    private final TestCluster target;
    private final AgentChannels channels;
    private final BlobReference rootManifest;
    private final ClusterSchema schema;

    DirectLoads(TestCluster target, Path repositoryDirectory, String backupId) {
        this.target = target;
        Path tls = target.getDirectory().resolve("tls");
        channels = new AgentChannels(new AgentConnectionSettings(
                target.getRunningAddresses(),
                AgentConnectionSettings.DEFAULT_PORT,
                new TlsFiles(tls.resolve("manager.pem"), tls.resolve("manager-key.pem"), tls.resolve("ca.pem"))));
        try (Repository repository = Repository.openForReading(RepositorySettings.forDirectory(repositoryDirectory))) {
            rootManifest = repository
                    .getCatalog()
                    .read()
                    .getBackup(BackupId.parse(backupId))
                    .requireResult()
                    .rootManifest();
            schema = new SchemaStore(repository.getStore())
                    .read(RootManifests.read(repository.getStore(), rootManifest)
                            .getSchema());
        }
    }

    /** Returns a loader of one saved table into an existing table. */
    DirectLoader createLoader(RestoreId restoreId, String sourceTable, String targetKeyspace, String targetTable) {
        TableDefinition source = schema.getTablesList().stream()
                .filter(table -> table.getName().equals(sourceTable))
                .findFirst()
                .orElseThrow();
        RestorePlan.Builder plan = RestorePlan.newBuilder().setRootManifest(rootManifest);
        plan.addKeyspacesBuilder()
                .setName(targetKeyspace)
                .putAllReplication(Map.of("class", "SimpleStrategy", "replication_factor", "1"));
        // This action needs no mark on the table.
        plan.addTablesBuilder()
                .setAction(TablePlan.Action.MERGE)
                .setSourceId(source.getId())
                .setSourceKeyspace(source.getKeyspace())
                .setTarget(source.toBuilder()
                        .setId(readTableId(targetKeyspace, targetTable).toBytes())
                        .setKeyspace(targetKeyspace)
                        .setName(targetTable));
        return Unchecked.call(() -> new DirectLoader(
                target.getNode(1).getAddress(), new GrpcAgentClient(channels), restoreId, plan.build()));
    }

    void importTable(DirectLoader loader) throws InterruptedException {
        loader.importTables(new Epoch(target.getNode(1).getEpoch()));
    }

    @Override
    public void close() {
        channels.close();
    }

    private TableId readTableId(String keyspace, String table) {
        return new TableId(target.executeCql(
                        "SELECT id FROM system_schema.tables WHERE keyspace_name = ? AND table_name = ?",
                        keyspace,
                        table)
                .one()
                .getUuid(0));
    }
}
