package io.schemafence.repository.catalog;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.catalog.RecoveryState.Adoption;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies what records mean for the {@link RecoveryState}. */
final class RecoveryRules {
    private RecoveryRules() {}

    /** A recovery that is pending already keeps its position, or ends if {@code event} does not name its backup. */
    static void applyAdoption(Transition next, OwnershipEvents.RepositoryAdopted event) {
        endRecoveries(next, adoption -> !event.unrestoredBackupIds().contains(adoption.backupId()));
        List<BackupId> pendingIds = Lists.transform(next.recovery.listPendingAdoptions(), Adoption::backupId);
        List<BackupId> idsBeforePoint = Optional.ofNullable(event.pointId())
                .flatMap(next.before::findSeriesOfPoint)
                .map(series -> series.pins().backups())
                .orElse(List.of());
        List<Adoption> adoptions = new ArrayList<>(next.recovery.adoptions());
        for (BackupId id : event.unrestoredBackupIds()) {
            next.holds.add(id);
            if (!pendingIds.contains(id)) {
                adoptions.add(new Adoption(
                        id, idsBeforePoint.contains(id) ? event.pointId() : null, next.header.position(), null));
            }
        }
        next.recovery = new RecoveryState(adoptions, next.recovery.lostKeyspaces(), List.of());
    }

    /** A restore into another cluster, of an older or the owner's own backup, or of only some tables does not end the recovery. */
    static void applyCompletedRestore(Transition next, RestoreEntry restore) {
        if (restore.scope().loadsAllTables() && next.before.acceptsCluster(restore.cluster())) {
            endRecoveries(next, adoption -> canSubstitute(next.before, restore.backupId(), adoption));
        }
    }

    /** An older source can lack whole tables, whatever its selection. */
    private static boolean canSubstitute(CatalogState state, BackupId restoredId, Adoption adoption) {
        if (adoption.pointId() != null && !adoption.pointId().equals(restoredId)) {
            return false;
        }
        // A series pins only backups of the cluster that opened it.
        Optional<PointSeries> series = state.findSeriesOfPoint(restoredId);
        List<BackupId> originIds = series.map(found -> found.pins().backups()).orElse(List.of(restoredId));
        TableSelection selection = series.map(PointSeries::selection)
                .orElseGet(() ->
                        state.getBackupIncludingExpired(restoredId).parameters().selection());
        BackupHistory history = new BackupHistory(state);
        return state.findBackup(adoption.backupId())
                .filter(last -> TableSet.of(last.parameters().selection()).isSubsetOf(List.of(TableSet.of(selection))))
                .filter(last -> originIds.stream()
                        .map(state::getBackupIncludingExpired)
                        .anyMatch(origin -> origin.start().position()
                                        >= last.start().position()
                                && history.findUnrestoredPredecessor(origin).isEmpty()))
                .isPresent();
    }

    /** Holds the last backups from before each loss that no earlier backup of the keyspace reported. */
    static void applyLosses(Transition next, DataLosses losses) {
        Map<BackupId, List<String>> lostKeyspaces = new TreeMap<>(next.recovery.lostKeyspaces());
        findBackupsToHold(next.before, losses).forEach((id, keyspaces) -> {
            next.holds.add(id);
            lostKeyspaces.merge(id, keyspaces, RecoveryRules::mergeNames);
        });
        next.recovery = next.recovery.withLostKeyspaces(lostKeyspaces);
    }

    /** Returns what a commit with {@code losses} adds to {@link RecoveryState#lostKeyspaces}. */
    static Map<BackupId, List<String>> findBackupsToHold(CatalogState state, DataLosses losses) {
        if (losses.keyspacesByLossId().values().stream().allMatch(List::isEmpty)) {
            return Map.of();
        }
        BackupHistory history = new BackupHistory(state);
        Map<BackupId, List<String>> lostKeyspaces = new TreeMap<>();
        for (String keyspace : findNewlyLostKeyspaces(state, losses)) {
            for (BackupEntry backup : keyspace.equals(SystemKeyspaces.AUTH)
                    ? history.listLastBeforeRoleLoss()
                    : history.listLastBeforeLoss(keyspace + ".*")) {
                lostKeyspaces.merge(backup.id(), List.of(keyspace), RecoveryRules::mergeNames);
            }
        }
        return lostKeyspaces;
    }

    private static List<String> mergeNames(List<String> known, List<String> added) {
        return Stream.concat(known.stream(), added.stream()).distinct().toList();
    }

    /** Returns the keyspaces of {@code losses} for which no listed backup has reported the same loss. */
    static Set<String> findNewlyLostKeyspaces(CatalogState state, DataLosses losses) {
        Set<String> keyspaces = new TreeSet<>();
        losses.keyspacesByLossId()
                .forEach((lossId, names) -> names.stream()
                        .filter(name ->
                                state.listBackups().stream().noneMatch(backup -> followsLoss(backup, lossId, name)))
                        .forEach(keyspaces::add));
        return keyspaces;
    }

    private static boolean followsLoss(BackupEntry backup, String lossId, String keyspace) {
        List<String> reported = backup.isCommitted()
                ? backup.requireResult().losses().keyspacesByLossId().get(lossId)
                : null;
        return reported != null
                && (reported.contains(keyspace)
                        || (!backup.isSafetyBackup()
                                && !backup.requireResult().losses().unchecked()
                                && backup.restoresTables(TableSet.of(keyspace + ".*"))));
    }

    /** An ended recovery stays, because it identifies the backups from before the restore, even after its own has expired. */
    static void applyRelease(Transition next, BackupId id) {
        next.recovery = new RecoveryState(
                next.recovery.adoptions().stream()
                        .filter(adoption ->
                                !adoption.isPending() || !adoption.backupId().equals(id))
                        .map(adoption -> setRestoredPosition(next.before, adoption, adoption.restoredPosition()))
                        .toList(),
                Maps.filterKeys(next.recovery.lostKeyspaces(), other -> !id.equals(other)),
                next.recovery.clonedFingerprints());
    }

    private static void endRecoveries(Transition next, Predicate<Adoption> filter) {
        next.recovery = next.recovery.withAdoptions(next.recovery.adoptions().stream()
                .map(adoption -> adoption.isPending() && filter.test(adoption)
                        ? setRestoredPosition(next.before, adoption, next.header.position())
                        : adoption)
                .toList());
    }

    /** The result has an {@code adoptedPosition}, so it does not need its backup to be listed. */
    private static Adoption setRestoredPosition(CatalogState state, Adoption adoption, @Nullable Long position) {
        return new Adoption(adoption.backupId(), adoption.pointId(), adoption.getFirstPosition(state), position);
    }
}
