package io.schemafence.agent.restore;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.SourceNodes;
import io.schemafence.agent.restore.plan.TargetDisk;
import io.schemafence.protocol.agent.KeyspaceStagingPlan;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.plugin.StagingTarget;
import io.schemafence.protocol.plugin.StagingTargetRequest;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.store.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;

/** A staging plan, resolved against the backup's source nodes and this node's token ranges and disks. */
record NodePlan(SourceNodes sources, List<PlannedTable> tables, StagingTarget target) implements Closeable {
    static NodePlan resolvePlan(StagingPlan plan, ObjectStore store, StagingClient plugin, Executor manifestReaders) {
        if (plan.getKeyspacesCount() > 0 && plan.getAssignedRangesCount() == 0) {
            throw new AgentException(
                    AgentException.Kind.REFUSED, "The manager is older than this agent; upgrade it before a restore");
        }
        StagingTargetRequest.Builder request = StagingTargetRequest.newBuilder();
        plan.getAssignedRangesList()
                .forEach(ranges -> request.addAssignedRangesBuilder().addAllRanges(ranges.getRangesList()));
        StagingTarget target = plugin.getTarget(request.build());

        SourceNodes sources = new SourceNodes(
                store,
                RootManifests.read(store, plan.getRootManifest()),
                manifestReaders,
                Path.of(target.getDataDirectories(0)));
        Optional<HostId> onlySource = Optional.of(plan.getOnlySourceHostId())
                .filter(id -> !id.isEmpty())
                .map(HostId::fromBytes);
        List<PlannedTable> tables = new ArrayList<>();
        List<ImmutableRangeSet<Long>> assignedRanges = plan.getAssignedRangesList().stream()
                .map(ranges -> TokenRanges.toRangeSet(ranges.getRangesList()))
                .toList();
        List<List<TargetDisk>> assignedDisks = Streams.zip(
                        assignedRanges.stream(), target.getDiskLayoutsList().stream(), TargetDisk::divideRanges)
                .toList();
        for (KeyspaceStagingPlan keyspace : plan.getKeyspacesList()) {
            int index = keyspace.getAssignedRangesIndex();
            ImmutableRangeSet<Long> targetRanges = assignedRanges.get(index);
            List<TargetDisk> disks = assignedDisks.get(index);
            Map<HostId, ImmutableRangeSet<Long>> replicas =
                    sources.findReplicas(keyspace.getSourceKeyspace(), targetRanges, onlySource);
            if (onlySource.isPresent()
                    && !replicas.getOrDefault(onlySource.get(), ImmutableRangeSet.of())
                            .enclosesAll(targetRanges)) {
                // The keyspace's replication differs from the source's, so one node's files would leave ranges empty.
                replicas = sources.findReplicas(keyspace.getSourceKeyspace(), targetRanges, Optional.empty());
            }
            for (ByteString definition : keyspace.getTableDefinitionsList()) {
                tables.add(sources.skipIncompleteReplicas(
                        PlannedTable.create(definition, keyspace.getSourceKeyspace(), replicas, targetRanges, disks)));
            }
        }
        return new NodePlan(sources, tables, target);
    }

    StagingDirectories getDirectories() {
        return StagingDirectories.forTarget(target);
    }

    /** The path has the name of no restore, so {@link NodeStaging} deletes it if the agent stops meanwhile. */
    Path generateTemporaryPath() {
        return getDirectories().getDirectories(RestoreId.generate()).get(0);
    }

    @Override
    public void close() throws IOException {
        sources.close();
    }
}
