package io.schemafence.repository.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.OperationId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.protocol.selection.TableSelection;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The immutable result of applying the catalog's records 1 to {@code position}. A checkpoint stores exactly this.
 *
 * @param owner the cluster that may back up, or null before the first backup
 * @param backups the listed backups, in the order of their starts
 * @param expiredBackups expired backups that are still pinned or that cleanup has not finished with
 * @param restores the running restores and the most recent finished ones, in the order of their starts
 * @param leases one for each running operation
 * @param slots by schedule name
 * @param managerPolicies by manager name
 * @param rateLimitBytesPerSecond 0 or null for no cap
 * @param pointSeries the retained series of recovery points, in the order of their openings
 */
public record CatalogState(
        long position,
        @Nullable ClusterIdentity owner,
        Map<BackupId, BackupEntry> backups,
        Map<BackupId, BackupEntry> expiredBackups,
        List<BackupId> holds,
        Map<RestoreId, RestoreEntry> restores,
        Map<OperationId, Lease> leases,
        Map<String, SlotState> slots,
        Map<String, ManagerPolicy> managerPolicies,
        boolean schedulePaused,
        @Nullable Long rateLimitBytesPerSecond,
        ReuseState reuse,
        CleanupState cleanup,
        SessionState sessions,
        List<PointSeries> pointSeries,
        RepairState repairs,
        RecoveryState recovery,
        LogState log) {
    public static final CatalogState EMPTY = new CatalogState(
            0,
            null,
            Map.of(),
            Map.of(),
            List.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            false,
            null,
            ReuseState.EMPTY,
            CleanupState.EMPTY,
            SessionState.EMPTY,
            List.of(),
            RepairState.EMPTY,
            RecoveryState.EMPTY,
            LogState.EMPTY);

    public CatalogState {
        backups = copyInOrder(backups);
        expiredBackups = copyInOrder(expiredBackups);
        holds = List.copyOf(holds);
        pointSeries = List.copyOf(pointSeries);
        restores = copyInOrder(restores);
        leases = copyInOrder(leases);
        slots = copyInOrder(slots);
        managerPolicies = copyInOrder(managerPolicies);
    }

    /**
     * Refuses an event that must not be appended to this state. Only writers call it, so a stricter rule never makes a
     * stored record unreadable.
     *
     * @throws CatalogRefusalException if this state does not allow the event
     */
    public void validateEvent(CatalogEvent event) {
        EventTypes.getType(event).validateEvent(this, event);
    }

    /** Returns the state after the next record, without validating it. This pure function defines what every record means. */
    public CatalogState applyRecord(CatalogRecord record) {
        checkArgument(
                record.header().position() == position + 1,
                "Record %s cannot follow position %s",
                record.header().position(),
                position);
        Transition next = new Transition(this, record);
        EventTypes.getType(record.event()).applyEvent(next, record.event());
        return next.toState();
    }

    /** Validates {@code event}, and returns this state as the event would change it, at the same position. */
    public CatalogState previewEvent(CatalogEvent event) {
        validateEvent(event);
        Transition next = Transition.createPreview(this);
        EventTypes.getType(event).applyEvent(next, event);
        return next.toState();
    }

    /** Returns this state with the recovery point {@code id} as a running backup that has its series' pins. It is never stored. */
    public CatalogState previewPoint(BackupId id, BackupParameters parameters, RecordHeader start) {
        Transition next = Transition.createPreview(this);
        next.backups.put(id, new BackupEntry(id, parameters, start, null, null, null, null));
        next.pins.put(id, getSeriesOfPoint(id).pins());
        next.grantLease(id, start.actor());
        return next.toState();
    }

    public Optional<PointSeries> findOpenSeries() {
        return pointSeries.stream().filter(PointSeries::open).findAny();
    }

    /** Returns the retained series to which {@code id} belongs, which is empty for the ID of a backup. */
    public Optional<PointSeries> findSeriesOfPoint(BackupId id) {
        return pointSeries.stream().filter(series -> id.isPointOf(series.id())).findAny();
    }

    /** Like {@link #findSeriesOfPoint}, but throws {@link CatalogRefusalException} if there is none. */
    @CanIgnoreReturnValue
    public PointSeries getSeriesOfPoint(BackupId id) {
        return findSeriesOfPoint(id).orElseThrow(() -> RecoveryPoints.createNotFound(id));
    }

    /** Returns the series that may expire. The source of a failed restore may not, so that the restore can be repeated. */
    public List<PointSeries> listExpirableSeries() {
        return listUnprotectedSeries().stream()
                .filter(series -> !LossRules.mayPrecedeFormat4Loss(this, series))
                .filter(series -> restores.values().stream()
                        .noneMatch(restore -> restore.backupId().isPointOf(series.id())
                                && new BackupHistory(this).needsSource(restore, series.selection())))
                .toList();
    }

    /**
     * Returns the series that are not held, not read by a running restore, and do not have the last point before a loss of data.
     * Stored records are validated by this, so it must not become stricter.
     */
    public List<PointSeries> listUnprotectedSeries() {
        return pointSeries.stream()
                .filter(series -> !series.held()
                        && !LossRules.hasLastPoint(this, series)
                        && restores.values().stream()
                                .noneMatch(restore -> restore.isRunning()
                                        && restore.backupId().isPointOf(series.id())))
                .toList();
    }

    /** Refuses unless {@code id} names a listed backup, or a recovery point of a retained series. */
    public void checkRetained(BackupId id) {
        if (id.isPoint()) {
            getSeriesOfPoint(id);
        } else {
            getBackup(id);
        }
    }

    /** Returns the listed backups of every status, oldest first. */
    public List<BackupEntry> listBackups() {
        return List.copyOf(backups.values());
    }

    /** Returns a listed backup. */
    public Optional<BackupEntry> findBackup(BackupId id) {
        return Optional.ofNullable(backups.get(id));
    }

    /**
     * Returns a listed backup.
     *
     * @throws CatalogRefusalException if it never existed or has expired
     */
    public BackupEntry getBackup(BackupId id) {
        return findBackup(id)
                .orElseThrow(() -> new CatalogRefusalException(
                        Refusal.NOT_FOUND, "Backup " + id + " does not exist or has expired"));
    }

    /** Returns a backup that is listed, or expired but not yet cleaned up, as every pinned backup is. */
    public BackupEntry getBackupIncludingExpired(BackupId id) {
        BackupEntry expired = expiredBackups.get(id);
        return expired == null ? getBackup(id) : expired;
    }

    /** Returns the newest restorable backup with exactly this selection; {@code latest} is that of all tables. */
    public Optional<BackupEntry> findNewestRestorable(TableSelection selection) {
        return backups.values().stream()
                .filter(backup ->
                        backup.isRestorable() && backup.parameters().selection().equals(selection))
                .reduce((older, newer) -> newer);
    }

    /** Returns a restore that is running or has finished recently. */
    public Optional<RestoreEntry> findRestore(RestoreId id) {
        return Optional.ofNullable(restores.get(id));
    }

    /** Returns the lease of an operation, which is present exactly while the operation runs. */
    public Optional<Lease> findLease(OperationId id) {
        return Optional.ofNullable(leases.get(id));
    }

    /** Refuses unless the backup is listed, has ended and is not held. */
    public void checkExpirable(BackupId id) {
        if (getBackup(id).isRunning()) {
            throw new CatalogRefusalException(Refusal.STILL_RUNNING, "Backup " + id + " is running; cancel it first");
        }
        if (holds.contains(id)) {
            throw new CatalogRefusalException(Refusal.HELD, "Backup " + id + " is held; release it first");
        }
    }

    /** Returns whether the repository is new, or {@code cluster} has a node at the owner's location. Appends also compare disk histories. */
    public boolean acceptsCluster(ClusterIdentity cluster) {
        return owner == null || owner.isSameCluster(cluster);
    }

    /** Returns the fingerprints of the owner's disks, also after the detection of a clone has removed its nodes. */
    public List<String> listOwnerFingerprints() {
        return owner == null || owner.nodes().isEmpty()
                ? recovery.clonedFingerprints()
                : List.copyOf(owner.indexNodes().keySet());
    }

    /** Returns whether {@code backup} ended before the first commit of each of the owner's nodes, as a former owner's has. */
    public boolean precedesOwner(BackupEntry backup) {
        RecordHeader end = backup.end();
        return end != null && reuse.memberSince().values().stream().allMatch(since -> since > end.position());
    }

    /** Returns whether a backup may start for {@code slot}: one at a time per schedule, until one is restorable. */
    public boolean isSlotAvailable(ScheduleSlot slot) {
        SlotState last = slots.get(slot.scheduleName());
        if (schedulePaused || last == null) {
            return !schedulePaused;
        }
        boolean isRetry = slot.time().equals(last.time()) && !last.satisfied();
        return !leases.containsKey(last.backupId()) && (isRetry || slot.time().isAfter(last.time()));
    }

    /** Returns the pins that let a new backup of {@code selection} reuse each node's newest stored files and its log. */
    public Pins selectPins(TableSelection selection) {
        return reuse.selectPins(backups.values(), selection, sessions.open().keySet());
    }

    /** Returns the backups that new backups of {@code selections} would pin, newest first. */
    public List<BackupEntry> selectBaseBackups(List<TableSelection> selections) {
        return ReuseState.sortNewestFirst(selections.stream()
                .flatMap(selection -> selectPins(selection).backups().stream())
                .distinct()
                .map(this::getBackup)
                .toList());
    }

    /** Returns the selections whose tables the log holds: those of the schedules, or without one, those of the backups so far. */
    public List<TableSelection> listLoggedSelections(LogPolicy policy) {
        List<TableSelection> selections = policy.selections().isEmpty()
                ? RequestedSelections.ofState(this).selections()
                : policy.selections();
        return selections.isEmpty() || selections.contains(TableSelection.ALL)
                ? List.of(TableSelection.ALL)
                : selections;
    }

    /** Returns the backups that a running backup has pinned, newest first. */
    public List<BackupEntry> getPinnedBackups(BackupId runningId) {
        return ReuseState.sortNewestFirst(reuse.getPins(runningId).backups().stream()
                .map(this::getBackupIncludingExpired)
                .toList());
    }

    /** Returns the upload sessions that a running backup has pinned. */
    public List<SessionId> getPinnedSessions(BackupId runningId) {
        return reuse.getPins(runningId).sessions();
    }

    /** Returns what one node may reuse in a running backup. */
    public ReuseSources getReuseSources(BackupId runningId, HostId hostId) {
        return reuse.getSources(getBackup(runningId), getPinnedBackups(runningId), hostId);
    }

    /** Returns the committed backups whose objects cleanup must keep: those that are listed or pinned. */
    public Set<BackupId> getProtectedBackups() {
        Set<BackupId> ids = new HashSet<>();
        backups.values().stream().filter(BackupEntry::isCommitted).forEach(backup -> ids.add(backup.id()));
        streamPins().forEach(pins -> ids.addAll(pins.backups()));
        restores.values().stream()
                .filter(restore -> restore.isRunning()
                        && findSeriesOfPoint(restore.backupId()).isEmpty())
                .forEach(restore -> ids.add(restore.backupId()));
        return ids;
    }

    /** Returns the upload sessions whose objects cleanup must keep: those that are open or pinned, and the retained series. */
    public Set<SessionId> getProtectedSessions() {
        Set<SessionId> ids = new HashSet<>(sessions.open().keySet());
        streamPins().forEach(pins -> ids.addAll(pins.sessions()));
        pointSeries.forEach(series -> ids.add(series.id()));
        return ids;
    }

    /** Returns the ended writers that may have unreferenced objects. A cleanup has work unless the set is empty. */
    public Set<WriterId> getWritersAwaitingCleanup() {
        return new TreeSet<>(Sets.union(
                cleanup.pendingBackups().keySet(),
                Sets.difference(sessions.closed().keySet(), getProtectedSessions())));
    }

    /** Returns the writers that have started, except those that cleanup removed long ago. */
    public Set<WriterId> getKnownWriters() {
        return Stream.of(
                        backups.keySet(),
                        expiredBackups.keySet(),
                        cleanup.removedBackups(),
                        sessions.open().keySet(),
                        sessions.closed().keySet(),
                        sessions.removed(),
                        Lists.transform(pointSeries, PointSeries::id))
                .flatMap(Collection::stream)
                .collect(Collectors.toCollection(HashSet::new));
    }

    private Stream<Pins> streamPins() {
        return Streams.concat(
                reuse.pins().values().stream(),
                sessions.open().values().stream(),
                pointSeries.stream().map(PointSeries::pins));
    }

    static <K, V> Map<K, V> copyInOrder(Map<K, V> map) {
        return Collections.unmodifiableMap(new LinkedHashMap<>(map));
    }
}
