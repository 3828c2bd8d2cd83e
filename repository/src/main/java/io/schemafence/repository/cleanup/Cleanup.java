package io.schemafence.repository.cleanup;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Futures;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.RetentionEvents;
import io.schemafence.repository.store.ObjectKeys;
import io.schemafence.repository.store.ObjectStore;
import io.schemafence.repository.store.StoreErrorKind;
import io.schemafence.repository.store.StoreException;
import io.schemafence.repository.verify.DamageRecorder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Deletes each object whose writer has ended and that no listed or pinned backup references, judged at one catalog
 * position. That stays true at every later position, because a backup reuses only what it pinned at its start. So a
 * cleanup needs no lock or clock: it may crash, pause or run beside anything, and the next one finishes its work.
 */
public final class Cleanup {
    private static final int MAX_CONCURRENT_TASKS = 16;

    private final ObjectStore store;
    private final Catalog catalog;
    private final Executor executor;

    /** Creates a cleanup that processes up to 16 nodes at once on {@code executor}. */
    public Cleanup(ObjectStore store, Catalog catalog, Executor executor) {
        this.store = store;
        this.catalog = catalog;
        this.executor = executor;
    }

    /**
     * Runs one cleanup, and records it in the catalog if it had anything to do.
     *
     * @throws StoreException if the store fails, or a manifest of a retained backup is unreadable
     */
    public CleanupReport run(String actor, CleanupOptions options) {
        CatalogState state = catalog.read();
        catalog.checkOwner(state);
        try {
            CleanupReport report = executePlan(CleanupPlan.create(state, options));
            if (!options.dryRun()
                    && (report.deletedObjectCount() > 0
                            || !state.cleanup().pendingBackups().isEmpty())) {
                catalog.append(
                        actor,
                        new RetentionEvents.CleanupFinished(
                                state.position(), report.full(), report.deletedObjectCount()));
            }
            return report;
        } catch (UnreadableManifestException e) {
            if (catalog.read().getProtectedBackups().contains(e.getBackupId())) {
                if (!options.dryRun()) {
                    new DamageRecorder(store, catalog).recordCause(actor, e);
                }
                throw e;
            }
            // The backup has expired since, and a concurrent cleanup has deleted it.
            return run(actor, options);
        }
    }

    private CleanupReport executePlan(CleanupPlan plan) {
        List<BackupReferences> backups = Stream.concat(
                        mapConcurrently(plan.protectedBackups(), backup -> BackupReferences.read(store, backup, true))
                                .stream(),
                        mapConcurrently(plan.releasedBackups(), backup -> BackupReferences.read(store, backup, false))
                                .stream())
                .flatMap(Optional::stream)
                .toList();
        List<CleanupReport> nodeReports = mapConcurrently(listHostIds(), hostId -> {
            Sweep sweep = new Sweep(store, plan, ObjectKeys.getNodePrefix(hostId), plan.getProtectedWriters(hostId));
            backups.forEach(backup -> backup.markNode(store, hostId, sweep));
            return sweep.deleteGarbage();
        });
        // Root manifests go last, because they name the node manifests.
        Sweep rootSweep = new Sweep(store, plan, ObjectKeys.BACKUPS_PREFIX, plan.runningWriters());
        backups.forEach(backup -> backup.markRoot(rootSweep));
        return nodeReports.stream().reduce(rootSweep.deleteGarbage(), CleanupReport::add);
    }

    private List<HostId> listHostIds() {
        return store.listDirectories(ObjectKeys.NODES_PREFIX).stream()
                .filter(name -> name.matches("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"))
                .map(HostId::parse)
                .toList();
    }

    private <T, R> List<R> mapConcurrently(List<T> inputs, Function<T, R> function) {
        List<Future<R>> tasks = new ArrayList<>();
        try {
            for (T input : inputs) {
                if (tasks.size() >= MAX_CONCURRENT_TASKS) {
                    tasks.get(tasks.size() - MAX_CONCURRENT_TASKS).get();
                }
                tasks.add(Futures.submit(() -> function.apply(input), executor));
            }
            List<R> results = new ArrayList<>();
            for (Future<R> task : tasks) {
                results.add(task.get());
            }
            return results;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StoreException(StoreErrorKind.TRANSIENT, "Cleanup was interrupted");
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw new IllegalStateException(e);
        } finally {
            tasks.forEach(task -> task.cancel(true));
        }
    }
}
