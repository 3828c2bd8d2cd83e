package io.schemafence.acceptance.restoredata;

import io.schemafence.acceptance.TestCluster;
import io.schemafence.manager.cluster.AgentChannels;
import io.schemafence.manager.cluster.AgentConnectionSettings;
import io.schemafence.manager.restore.data.DataLoader;
import io.schemafence.manager.restore.data.TableLoad;
import io.schemafence.manager.restore.data.TargetNode;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.tls.TlsFiles;
import io.schemafence.repository.Repository;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.repository.backup.RootManifests;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.testkit.cluster.CassandraNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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
    DataLoader createLoader(RestoreId restoreId, String sourceTable, String targetKeyspace, String targetTable) {
        TableDefinition source = schema.getTablesList().stream()
                .filter(table -> table.getName().equals(sourceTable))
                .findFirst()
                .orElseThrow();
        TableLoad load = new TableLoad(
                source,
                readTableId(targetKeyspace, targetTable),
                targetKeyspace,
                targetTable,
                Map.of("class", "SimpleStrategy", "replication_factor", "1"));
        CassandraNode node = target.getNode(1);
        return new DataLoader(
                restoreId,
                rootManifest,
                List.of(load),
                List.of(new TargetNode(
                        HostId.parse(node.getHostId()),
                        node.getAddress(),
                        () -> channels.getChannel(node.getAddress()),
                        Optional.empty())));
    }

    void importTable(DataLoader loader, String keyspace, String table) throws InterruptedException {
        loader.releaseTables(
                List.of(readTableId(keyspace, table)),
                new Epoch(target.getNode(1).getEpoch()));
        loader.awaitImported();
    }

    @Override
    public void close() {
        channels.close();
    }

    TableId readTableId(String keyspace, String table) {
        return new TableId(target.executeCql(
                        "SELECT id FROM system_schema.tables WHERE keyspace_name = ? AND table_name = ?",
                        keyspace,
                        table)
                .one()
                .getUuid(0));
    }
}
