package io.schemafence.manager.restore;

import io.schemafence.manager.backup.BackupStarter;
import io.schemafence.manager.cluster.Cluster;
import io.schemafence.manager.cluster.RestoreAgentClient;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.TaskQueue;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.store.ObjectStore;
import java.time.Duration;
import java.util.function.Supplier;

/** All I/O and time of restores. A simulation supplies its own. */
public record RestoreDependencies(
        ObjectStore store,
        Catalog catalog,
        Cluster cluster,
        RestoreAgentClient agents,
        Supplier<TaskQueue> taskQueues,
        BackupStarter backups) {

    /** Finds the target's nodes, on a new event loop. See {@link TargetNodes#discoverNodes}. */
    TargetNodes discoverNodes(Duration retryTimeout) throws InterruptedException {
        return TargetNodes.discoverNodes(new EventLoop(taskQueues.get()), cluster, agents, retryTimeout);
    }

    /** Returns the operator's cap, or 0. It is the owner's setting, which another {@code target} could not lift. */
    long getRateLimit(ClusterIdentity target) {
        CatalogState state = catalog.getCachedState();
        Long limit = state.rateLimitBytesPerSecond();
        return limit != null && state.acceptsCluster(target) ? limit : 0;
    }
}
