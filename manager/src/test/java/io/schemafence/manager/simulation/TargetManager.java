package io.schemafence.manager.simulation;

import io.schemafence.manager.backup.BackupStarter;
import io.schemafence.manager.cluster.AgentClient;
import io.schemafence.manager.cluster.Cluster;
import io.schemafence.manager.cluster.ClusterUnavailableException;
import io.schemafence.manager.cluster.RestoreAgentClient;
import io.schemafence.manager.operation.OperationRunner;
import io.schemafence.manager.restore.CatalogRestoreLog;
import io.schemafence.manager.restore.PreparedRestore;
import io.schemafence.manager.restore.RestoreDependencies;
import io.schemafence.manager.restore.RestoreLifecycle;
import io.schemafence.manager.restore.RestoreLog;
import io.schemafence.manager.restore.fill.PendingNodeFiller;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ControlEvents;
import io.schemafence.repository.catalog.Lease;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.Optional;

/** One manager of a {@link SimulatedTarget}: the real restore procedure and filler on simulated time, store and agents. */
final class TargetManager {
    final SimulatedProcess process;
    final RestoreLifecycle lifecycle;

    private final Environment environment;
    private final String managerId;
    private final Catalog catalog;
    private final PendingNodeFiller filler;
    private boolean runsRestore;

    TargetManager(SimulatedTarget target, BackupStarter backups, boolean hasFaultyStore) {
        environment = target.environment;
        process = new SimulatedProcess(environment.scheduler);
        managerId = "manager-" + Integer.toHexString(environment.random.nextInt());
        InstantSource time =
                () -> Instant.parse("2027-01-01T00:00:00Z").plusMillis(environment.scheduler.getTimeMillis());
        Clock clock = time.withZone(ZoneOffset.UTC);
        ObjectStore store = hasFaultyStore ? new FaultyStore(environment, process) : environment.store;
        catalog = new Catalog(store, clock, environment.scheduler::startTask);
        TargetNetwork network = new TargetNetwork(target, process);
        RestoreAgentClient agents = network.createClient(RestoreAgentClient.class);
        Cluster cluster = new Cluster(
                target.allNodes.stream().map(TargetNode::toString).toList(),
                network.createClient(AgentClient.class),
                process::createTaskQueue);
        lifecycle = new RestoreLifecycle(
                new RestoreDependencies(store, catalog, cluster, agents, process::createTaskQueue, backups),
                managerId,
                clock);
        filler = new PendingNodeFiller(cluster, agents, process::createTaskQueue, lifecycle);
    }

    void startFiller() {
        environment.scheduler.startTask(() -> {
            while (true) {
                runThroughOutage(() -> process.sleep(filler.fillPendingNodes().toMillis()));
            }
        });
    }

    void startRestore(PreparedRestore restore) {
        catalog.read();
        RestoreLog log = lifecycle.startRestore(restore, "request", "operator");
        startRun(() -> lifecycle.runRestore(log));
    }

    /** Takes the lease, whether or not its holder is still working. */
    void takeOverRestore(RestoreId id) {
        startRun(() -> {
            Optional<Lease> lease = catalog.read().findLease(id);
            if (lease.isPresent()) {
                CatalogState state = catalog.append(
                        managerId,
                        new ControlEvents.LeaseAcquired(
                                id, managerId, lease.get().generation()));
                environment.incrementCount(
                        state.findRestore(id).orElseThrow().isRunning() ? "resumed restore" : "resumed release");
                lifecycle.runRestore(
                        new CatalogRestoreLog(catalog, id, state.findLease(id).orElseThrow()));
            }
        });
    }

    void cancelRestore(RestoreId id) {
        environment.scheduler.startTask(() -> runThroughOutage(() -> lifecycle.cancelRestore(id, "operator")));
    }

    boolean runsRestore() {
        return runsRestore;
    }

    private void startRun(OperationRunner.Task task) {
        if (!runsRestore) {
            runsRestore = true;
            environment.scheduler.startTask(() -> {
                runThroughOutage(task);
                runsRestore = false;
            });
        }
    }

    private void runThroughOutage(OperationRunner.Task task) {
        try {
            task.run();
        } catch (StoreException | CatalogRefusalException | ClusterUnavailableException e) {
            environment.incrementCount("interrupted task");
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }
}
