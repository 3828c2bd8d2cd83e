package io.schemafence.agent.restore;

import com.google.common.collect.ImmutableRangeSet;
import com.google.protobuf.ByteString;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.SourceNodes;
import io.schemafence.agent.restore.plan.TokenSets;
import io.schemafence.protocol.agent.KeyspaceStagingPlan;
import io.schemafence.protocol.agent.RestoreEstimate;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.ReplicationOptions;
import io.schemafence.protocol.plugin.StagingTarget;
import io.schemafence.repository.backup.RootManifests;
import io.schemafence.repository.store.ObjectStore;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/** A staging plan, resolved against the backup's source nodes and this node's token ranges. */
record NodePlan(SourceNodes sources, List<PlannedTable> tables, List<Path> dataDirectories) {
    static NodePlan resolvePlan(StagingPlan plan, ObjectStore store, StagingClient plugin, Executor manifestReaders) {
        List<ReplicationOptions> replications = plan.getKeyspacesList().stream()
                .map(NodePlan::getReplication)
                .distinct()
                .toList();
        StagingTarget target = plugin.getTarget(replications);
        SourceNodes sources =
                new SourceNodes(store, RootManifests.read(store, plan.getRootManifest()), manifestReaders);
        Optional<HostId> onlySource = Optional.of(plan.getOnlySourceHostId())
                .filter(id -> !id.isEmpty())
                .map(HostId::fromBytes);

        List<PlannedTable> tables = new ArrayList<>();
        for (KeyspaceStagingPlan keyspace : plan.getKeyspacesList()) {
            ImmutableRangeSet<Long> targetRanges =
                    TokenSets.fromRanges(target.getOwnedRanges(replications.indexOf(getReplication(keyspace)))
                            .getRangesList());
            Map<HostId, ImmutableRangeSet<Long>> replicas =
                    sources.findReplicas(keyspace.getSourceKeyspace(), targetRanges, onlySource);
            if (onlySource.isPresent()
                    && !replicas.getOrDefault(onlySource.get(), ImmutableRangeSet.of())
                            .enclosesAll(targetRanges)) {
                // The keyspace's replication differs from the source's, so one node's files would leave ranges empty.
                replicas = sources.findReplicas(keyspace.getSourceKeyspace(), targetRanges, Optional.empty());
            }
            for (ByteString definition : keyspace.getTableDefinitionsList()) {
                tables.add(PlannedTable.create(definition, replicas, targetRanges));
            }
        }
        sources.checkEntriesFitInHeap(tables, Runtime.getRuntime().maxMemory());
        return new NodePlan(sources, tables, getDataDirectories(target));
    }

    static List<Path> getDataDirectories(StagingTarget target) {
        return target.getDataDirectoriesList().stream().map(Path::of).toList();
    }

    RestoreEstimate estimateSize() throws IOException {
        Map<FileStore, Long> freeBytes = new HashMap<>();
        for (Path directory : dataDirectories) {
            FileStore fileStore = Files.getFileStore(directory);
            freeBytes.put(fileStore, fileStore.getUsableSpace());
        }
        return RestoreEstimate.newBuilder()
                .setRestoredBytes(sources.estimateRestoredBytes(tables))
                .setFreeBytes(
                        freeBytes.values().stream().mapToLong(Long::longValue).sum())
                .build();
    }

    private static ReplicationOptions getReplication(KeyspaceStagingPlan keyspace) {
        return ReplicationOptions.newBuilder()
                .putAllOptions(new TreeMap<>(keyspace.getTargetReplicationMap()))
                .build();
    }
}
