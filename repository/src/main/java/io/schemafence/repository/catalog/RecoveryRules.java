package io.schemafence.repository.catalog;

import com.google.common.collect.Lists;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.catalog.RecoveryState.Adoption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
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
        next.recovery = new RecoveryState(adoptions, next.recovery.losses(), List.of());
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

    /** An ended recovery stays, because it identifies the backups from before the restore, even after its own has expired. */
    static void applyRelease(Transition next, BackupId id) {
        next.recovery = new RecoveryState(
                next.recovery.adoptions().stream()
                        .filter(adoption ->
                                !adoption.isPending() || !adoption.backupId().equals(id))
                        .map(adoption -> setRestoredPosition(next.before, adoption, adoption.restoredPosition()))
                        .toList(),
                next.recovery.losses(),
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
