package io.schemafence.repository.cleanup;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ManagerPolicy;
import io.schemafence.repository.catalog.PointEvents;
import io.schemafence.repository.catalog.PointSeries;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.catalog.RetentionEvents;
import io.schemafence.repository.catalog.SessionEvents;
import io.schemafence.repository.catalog.SpaceReserve;
import io.schemafence.repository.pack.Extents;
import io.schemafence.repository.verify.DamageRecorder;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoreTasks;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Deletes each object whose writer has ended and that no listed or pinned backup references, judged at one catalog
 * position. That stays true at every later position, because a backup reuses only what it pinned at its start. So a
 * cleanup needs no lock or clock: it may crash, pause or run beside anything, and the next one finishes its work.
 * A rollback undoes later positions, so the store must confirm that position around each batch of deletions.
 */
public final class Cleanup {
    /** The keys of one S3 request. A rollback during a cleanup can cost at most one batch of each concurrent sweep. */
    private static final int DELETION_BATCH_SIZE = 1_000;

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
        return run(actor, options, Set.of());
    }

    /** {@code unreadableIds} are expired backups in whose place the recovery points that pin them are read. */
    private CleanupReport run(String actor, CleanupOptions options, Set<BackupId> unreadableIds) {
        CatalogState state = catalog.confirmState();
        catalog.checkOwner(state);
        try {
            List<BackupReferences> points = unreadableIds.stream()
                    .flatMap(id -> new PinningSeries(state, id).readReferences(store, executor).stream())
                    .toList();
            CleanupReport report = executePlan(
                    CleanupPlan.create(state, options).skipBackups(unreadableIds),
                    points,
                    createDeleter(state, () -> {}),
                    true);
            if (!options.dryRun()
                    && (report.deletedObjectCount() > 0
                            || !state.getWritersAwaitingCleanup().isEmpty())) {
                recordCleanup(
                        actor,
                        new RetentionEvents.CleanupFinished(
                                state.position(), report.full(), report.deletedObjectCount()));
            }
            return report;
        } catch (UnreadableManifestException e) {
            BackupId id = e.getBackupId();
            CatalogState current = catalog.read();
            if (!current.getProtectedBackups().contains(id)) {
                // The backup has expired since, and a concurrent cleanup has deleted it.
                return run(actor, options, Sets.difference(unreadableIds, Set.of(id)));
            }
            if (!options.dryRun()) {
                new DamageRecorder(store, catalog).recordCause(actor, e);
            }
            if (unreadableIds.contains(id) || !new PinningSeries(current, id).areOnlyProtection()) {
                throw e;
            }
            if (!options.dryRun()) {
                SessionId successorId = SessionId.generate(Instant.now(), new SecureRandom());
                catalog.appendIfPresent(
                        actor, newest -> new PinningSeries(newest, id).findSuccessorOpening(successorId));
            }
            // An incremental cleanup relies on the manifests of the nearest protected backups.
            return run(actor, new CleanupOptions(options.dryRun(), true), Sets.union(unreadableIds, Set.of(id)));
        }
    }

    /**
     * Runs an operator's cleanup. While the store then has no space for a pack, it expires the oldest series of recovery points,
     * and at last closes every upload session. Neither would happen by itself: that takes a new point or backup, and none fits.
     * A dry run counts all series that could expire.
     *
     * @param isClusterIntact whether the nodes confirm that they have no data loss that a state lacks. A full store cannot record one
     * @param outsideWindow selects the series that the configured window no longer keeps. Only those expire in a bucket or under a
     *     quota, where a deletion may free space late or never
     */
    public CleanupReport runOnRequest(
            String actor,
            CleanupOptions options,
            Predicate<CatalogState> isClusterIntact,
            Function<CatalogState, List<SessionId>> outsideWindow) {
        CleanupReport report = run(actor, options);
        CatalogState state = catalog.getCachedState();
        Set<SessionId> openIds = state.sessions().open().keySet();
        if (openIds.isEmpty() && state.pointSeries().isEmpty()) {
            return report;
        }
        if (hasFreeSpace()) {
            return report.withStoreFull(false);
        }
        if (options.dryRun()) {
            return report.addExpiredSeries(
                            selectExpirableSeries(state, outsideWindow).size())
                    .withStoreFull(true);
        }
        for (PointSeries series : state.pointSeries()) {
            if (!series.open() && expireSeries(actor, series.id()::equals, isClusterIntact, outsideWindow) > 0) {
                report = run(actor, options).addDeletions(report).addExpiredSeries(1);
                if (hasFreeSpace()) {
                    return report.withStoreFull(false);
                }
            }
        }
        for (SessionId id : openIds) {
            catalog.appendIfPresent(
                    actor,
                    current -> Optional.of(id)
                            .filter(current.sessions().open()::containsKey)
                            .map(SessionEvents.SessionClosed::new));
        }
        // Only now, because the successor of the open series would pin the open sessions again.
        int seriesCount = expireSeries(actor, id -> true, isClusterIntact, outsideWindow);
        return run(actor, options)
                .addDeletions(report)
                .addExpiredSeries(seriesCount)
                .withStoreFull(!hasFreeSpace());
    }

    private boolean hasFreeSpace() {
        return new SpaceReserve(store).hasFreeSpace(Extents.MAX_LENGTH);
    }

    /** Expires the series that pass {@code filter} and that only their age keeps, and returns their number. */
    private int expireSeries(
            String actor,
            Predicate<SessionId> filter,
            Predicate<CatalogState> isClusterIntact,
            Function<CatalogState, List<SessionId>> outsideWindow) {
        List<SessionId> ids = new ArrayList<>();
        catalog.appendIfPresent(actor, state -> {
            ids.clear();
            selectExpirableSeries(state, outsideWindow).stream().filter(filter).forEach(ids::add);
            if (!ids.isEmpty() && !isClusterIntact.test(state)) {
                throw new StoreException(
                        StoreErrorKind.FULL,
                        "The repository is still full, but no recovery point expires while a node may have lost data. See `schemafence status`, and start every node or add space");
            }
            return ids.isEmpty() ? Optional.empty() : Optional.of(new PointEvents.SeriesExpired(List.copyOf(ids)));
        });
        return ids.size();
    }

    private List<SessionId> selectExpirableSeries(
            CatalogState state, Function<CatalogState, List<SessionId>> outsideWindow) {
        if (isPointExpirySuspended(state)) {
            return List.of();
        }
        List<SessionId> ids = new RecoveryPoints(store)
                .excludeBaselines(state, Lists.transform(state.listExpirableSeries(), PointSeries::id));
        return new SpaceReserve(store).isFileSystemFull(Extents.MAX_LENGTH)
                ? ids
                : ids.stream().filter(outsideWindow.apply(state)::contains).toList();
    }

    private static boolean isPointExpirySuspended(CatalogState state) {
        return state.schedulePaused() || state.managerPolicies().containsKey(ManagerPolicy.REPAIR_NAME);
    }

    /**
     * Frees a store that refuses even the record of an expiry, by deleting what that expiry would release. The root
     * manifests go first, and readers show such backups as damaged. The caller appends the expiry when the store accepts it.
     * Backups that a new backup could pin, and partial uploads, are left alone, since no record keeps that backup from starting.
     *
     * @throws CatalogRefusalException if one of {@code ids} cannot expire
     * @throws StoreException if the reserve is not exhausted, or the catalog gains a record meanwhile
     */
    public CleanupReport deleteBeforeExpiry(List<BackupId> ids) {
        CatalogState state = catalog.confirmState();
        catalog.checkOwner(state);
        if (!new SpaceReserve(store).isExhausted()) {
            throw new StoreException(
                    StoreErrorKind.FULL,
                    "The repository is full and has no reserve. Give it 1 MiB more, and repeat the command");
        }
        Set<BackupId> kept = new HashSet<>(state.reuse().getProtectedUploads().keySet());
        state.listBackups().stream()
                .map(backup -> backup.parameters().selection())
                .distinct()
                .forEach(selection -> kept.addAll(state.selectPins(selection).backups()));
        CatalogState expired = state.previewEvent(new RetentionEvents.BackupsExpired(
                ids.stream().filter(id -> !kept.contains(id)).toList()));
        Runnable precondition = () -> {
            if (catalog.read().position() != state.position()) {
                throw new StoreException(
                        StoreErrorKind.TRANSIENT, "The repository accepts records again; repeat the expiry");
            }
        };
        return executePlan(
                CleanupPlan.create(expired, CleanupOptions.DEFAULT),
                List.of(),
                createDeleter(state, precondition),
                false);
    }

    /** A quota may count deleted objects for some time. The next cleanup then writes the record. */
    private void recordCleanup(String actor, RetentionEvents.CleanupFinished event) {
        try {
            catalog.append(actor, event);
        } catch (StoreException e) {
            if (e.getKind() != StoreErrorKind.FULL) {
                throw e;
            }
        }
    }

    private Consumer<List<String>> createDeleter(CatalogState state, Runnable precondition) {
        return keys -> Lists.partition(keys, DELETION_BATCH_SIZE).forEach(batch -> {
            precondition.run();
            catalog.runDeletion(state, () -> store.delete(batch));
        });
    }

    private CleanupReport executePlan(
            CleanupPlan plan, List<BackupReferences> points, Consumer<List<String>> deleter, boolean isExpiryRecorded) {
        List<BackupReferences> backups = Streams.concat(
                        points.stream().map(Optional::of),
                        StoreTasks.mapConcurrently(
                                executor, plan.protectedBackups(), backup -> BackupReferences.read(store, backup, true))
                                .stream(),
                        StoreTasks.mapConcurrently(
                                executor,
                                plan.releasedBackups(),
                                backup -> BackupReferences.read(store, backup, false)
                                        .map(released ->
                                                isExpiryRecorded ? released : released.loadEmbeddedManifests(store)))
                                .stream())
                .flatMap(Optional::stream)
                .toList();
        CleanupReport pointReport = deleteExpiredPoints(plan, deleter);
        Sweep rootSweep = new Sweep(store, plan, ObjectKeys.BACKUPS_PREFIX, plan.runningWriters(), deleter);
        backups.forEach(backup -> backup.markRoot(rootSweep));
        rootSweep.findGarbage();
        rootSweep.deleteManifestsEarly(isExpiryRecorded);
        List<CleanupReport> nodeReports =
                StoreTasks.mapConcurrently(executor, StoreTasks.listHostIds(store), hostId -> {
                    Sweep sweep = new Sweep(
                            store, plan, ObjectKeys.getNodePrefix(hostId), plan.getProtectedWriters(hostId), deleter);
                    backups.forEach(backup -> backup.markNode(store, hostId, sweep));
                    sweep.findGarbage();
                    return sweep.deleteGarbage();
                });
        // Root manifests go last, because they name the node manifests.
        return nodeReports.stream().reduce(rootSweep.deleteGarbage().add(pointReport), CleanupReport::add);
    }

    /** Reads no point: a series protects its pins and its prefixes whole. */
    private CleanupReport deleteExpiredPoints(CleanupPlan plan, Consumer<List<String>> deleter) {
        if (plan.endedWriters().stream().noneMatch(SessionId.class::isInstance)) {
            return new CleanupReport(plan.options().dryRun(), plan.options().full(), 0, 0, 0, 0);
        }
        Sweep sweep = new Sweep(store, plan, ObjectKeys.POINTS_PREFIX, plan.runningWriters(), deleter);
        sweep.findGarbage();
        return sweep.deleteGarbage();
    }
}
