package io.schemafence.manager.backup;

import io.schemafence.manager.cluster.ClusterOwnership;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.MemoryObjectStore;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Runs the backup procedure against a repository in memory, without snapshots. That moves class loading
 * and the first whole schema capture out of the first real backup. See journal/manager-scaling.md.
 */
public final class BackupWarmUp {
    /** A first backup and an incremental one. */
    private static final int RUN_COUNT = 2;

    private static final String ACTOR = "warm-up";
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private BackupWarmUp() {}

    public static void runWarmUp(BackupDependencies real, Clock clock) throws InterruptedException {
        MemoryObjectStore store = new MemoryObjectStore();
        Catalog catalog = new Catalog(store, clock, Runnable::run);
        BackupDependencies dependencies = new BackupDependencies(
                new BackupSettings(TIMEOUT, TIMEOUT, TIMEOUT, false),
                store,
                catalog,
                real.cluster(),
                new WarmUpAgentClient(real.agents(), store),
                real.storeExecutor(),
                real.taskQueues(),
                new SchemaStore(store),
                real.capturer(),
                new AgentSchemas(),
                new RootManifestCache(store),
                new SuspectRecorder(store, catalog, real.storeExecutor()),
                new ClusterOwnership(real.cluster(), catalog, store));
        for (int index = 0; index < RUN_COUNT; index++) {
            runProcedure(dependencies, clock);
        }
    }

    private static void runProcedure(BackupDependencies dependencies, Clock clock) throws InterruptedException {
        BackupRequest request = new BackupRequest(ACTOR, TableSelection.ALL);
        BackupStart start = new BackupLifecycle(dependencies, ACTOR, clock).prepareStart(request);
        start.appendRecord();
        BackupContext context = new BackupContext(
                dependencies, request.id(), start.getState(), Duration.ZERO, TIMEOUT, Optional.empty());
        AuditedBackup backup =
                new BackupProcedure(context, new NodeGroup(context), new BackupProgress()).runBackup(start.members);
        dependencies
                .catalog()
                .append(
                        ACTOR,
                        backup.outcome()
                                .createCommit(backup.lossReport().losses(), ACTOR, backup.rootManifest(), List.of()));
    }
}
