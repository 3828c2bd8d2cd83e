package io.schemafence.manager.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.schemafence.manager.backup.BackupRequest;
import io.schemafence.manager.backup.BackupService;
import io.schemafence.manager.cluster.AgentChannels;
import io.schemafence.manager.cluster.Cluster;
import io.schemafence.manager.cluster.ClusterView;
import io.schemafence.manager.restore.data.DataLoader;
import io.schemafence.manager.restore.data.TableLoad;
import io.schemafence.manager.restore.data.TargetNode;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.RingNode;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.backup.BackupView;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.ClusterIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What a restore uses of the cluster that this manager serves. Thread-safe. */
final class TargetCluster {
    private static final Duration BACKUP_POLL_TIMEOUT = Duration.ofSeconds(30);
    /** With more tables than this, the safety backup selects their keyspaces, since the number of globs is limited. */
    private static final int MAX_TABLE_GLOB_COUNT = 500;

    private final Cluster cluster;
    private final AgentChannels channels;
    private final BackupService backups;

    /** The members whose agents answer, and a problem for each other member. */
    record Members(
            List<String> endpoints, Set<String> cassandraVersions, ClusterIdentity identity, List<String> problems) {}

    TargetCluster(Cluster cluster, AgentChannels channels, BackupService backups) {
        this.cluster = cluster;
        this.channels = channels;
        this.backups = backups;
    }

    Members discoverMembers() throws InterruptedException {
        ClusterView view = cluster.discoverNodes();
        List<String> endpoints = new ArrayList<>();
        List<String> problems = new ArrayList<>();
        Set<String> versions = new HashSet<>();
        for (ClusterView.Node node : view.nodes()) {
            NodeState state = node.state();
            if (state != null && state.getReady()) {
                endpoints.add(node.endpoint());
                versions.add(state.getCassandraVersion());
            } else if (ClusterView.mayHoldData(node.member())) {
                problems.add("A restore needs every node, but " + node.member().getAddress()
                        + (state == null ? " is unreachable: " + node.error() : " is still starting or streaming"));
            }
        }
        return new Members(endpoints, versions, view.getIdentity(), problems);
    }

    boolean hasIdentity(ClusterIdentity identity) {
        try {
            return cluster.identifyCluster(cluster.readMembers(), identity).isSameCluster(identity);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    String getEndpoint(RingNode node) {
        return cluster.getEndpoint(HostId.fromBytes(node.getHostId()), node.getAddress());
    }

    SchemaClient createSchemaClient(List<String> endpoints, Duration retryTimeout) {
        return new SchemaClient(endpoints, channels::getChannel, retryTimeout);
    }

    DataLoader createDataLoader(RestoreId id, RestorePlan plan) {
        if (plan.getSchemaOnly()) {
            return new DataLoader(id, plan.getRootManifest(), List.of(), List.of());
        }
        Map<String, KeyspaceDefinition> keyspaces =
                Maps.uniqueIndex(plan.getKeyspacesList(), KeyspaceDefinition::getName);
        return new DataLoader(
                id,
                plan.getRootManifest(),
                plan.getTablesList().stream()
                        .map(table -> toLoad(
                                table,
                                requireNonNull(keyspaces.get(table.getTarget().getKeyspace()))))
                        .toList(),
                plan.getNodesList().stream()
                        .map(node -> toTargetNode(node, plan))
                        .toList());
    }

    /** Backs up {@code tables}, and throws unless the backup holds all their rows. */
    BackupId backUpTables(List<TableName> tables, RestoreId requester) throws InterruptedException {
        List<String> globs = tables.stream()
                .map(table -> tables.size() > MAX_TABLE_GLOB_COUNT ? table.keyspace() + ".*" : table.toString())
                .distinct()
                .toList();
        BackupRequest request = new BackupRequest(requester.value(), new TableSelection(globs, List.of()));
        BackupId id = backups.startBackup(request);
        BackupView backup;
        do {
            backup = backups.awaitBackup(id, BACKUP_POLL_TIMEOUT);
        } while (backup.status() == BackupStatus.RUNNING);
        if (backup.status() != BackupStatus.RESTORABLE) {
            throw new IllegalStateException("The backup " + backup.id() + " of the tables to replace is "
                    + backup.status() + " (" + backup.reason() + "); --skip-safety-backup replaces them without one");
        }
        return id;
    }

    private static TableLoad toLoad(TablePlan table, KeyspaceDefinition keyspace) {
        TableDefinition target = table.getTarget();
        TableDefinition source = target.toBuilder()
                .setId(table.getSourceId())
                .setKeyspace(table.getSourceKeyspace())
                .setName(table.getSourceName())
                .build();
        return new TableLoad(
                source,
                TableId.fromBytes(target.getId()),
                target.getKeyspace(),
                target.getName(),
                keyspace.getReplicationMap());
    }

    private TargetNode toTargetNode(RingNode node, RestorePlan plan) {
        HostId hostId = HostId.fromBytes(node.getHostId());
        return new TargetNode(
                hostId,
                node.getAddress(),
                () -> channels.getChannel(getEndpoint(node)),
                Optional.ofNullable(plan.getOnlySourcesMap().get(hostId.toString()))
                        .map(HostId::parse));
    }
}
