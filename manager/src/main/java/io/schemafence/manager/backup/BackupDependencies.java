package io.schemafence.manager.backup;

import io.schemafence.manager.cluster.AgentClient;
import io.schemafence.manager.cluster.Cluster;
import io.schemafence.manager.cluster.ClusterOwnership;
import io.schemafence.manager.coverage.LossRecorder;
import io.schemafence.manager.eventloop.TaskQueue;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.ObjectStore;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Everything through which backups reach the world, with the caches that they share. A simulation supplies its own
 * store, agents, executor and task queues.
 *
 * @param storeExecutor runs the store requests that overlap with other work
 */
public record BackupDependencies(
        BackupSettings settings,
        ObjectStore store,
        Catalog catalog,
        Cluster cluster,
        AgentClient agents,
        Executor storeExecutor,
        Supplier<TaskQueue> taskQueues,
        SchemaStore schemas,
        SchemaCapturer capturer,
        AgentSchemas agentSchemas,
        RootManifestCache rootManifests,
        SuspectRecorder suspects,
        ClusterOwnership ownership) {

    public BackupDependencies(
            BackupSettings settings,
            ObjectStore store,
            Catalog catalog,
            Cluster cluster,
            AgentClient agents,
            Executor storeExecutor,
            Supplier<TaskQueue> taskQueues) {
        this(
                settings,
                store,
                catalog,
                cluster,
                agents,
                storeExecutor,
                taskQueues,
                new SchemaStore(store),
                new SchemaCapturer(agents),
                new AgentSchemas(),
                new RootManifestCache(store),
                new SuspectRecorder(store, catalog, storeExecutor),
                new ClusterOwnership(cluster, catalog, store));
    }

    LossRecorder createLossRecorder() {
        return new LossRecorder(store, rootManifests::readManifest, schemas);
    }
}
