package io.schemafence.repository.catalog;

import com.google.common.collect.Maps;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.protocol.selection.TableSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Applies what records mean for the {@link RecoveryState}. */
final class RecoveryRules {
    private RecoveryRules() {}

    static void applyAdoption(Transition next, OwnershipEvents.RepositoryAdopted event) {
        BackupId id = event.unrestoredBackupId();
        if (id == null) {
            endRecovery(next);
        } else {
            next.holds.add(id);
            next.recovery = next.recovery.withAdoption(new RecoveryState.Adoption(id, null));
        }
    }

    /** A restore into another cluster, of the owner's own backup, or of only some tables does not end the recovery. */
    static void applyCompletedRestore(Transition next, RestoreEntry restore) {
        CatalogState state = next.before;
        boolean recoversRows = next.recovery
                .findUnrestoredBackup()
                .flatMap(state::findBackup)
                .filter(last -> restore.scope().loadsAllTables()
                        && state.acceptsCluster(restore.cluster())
                        && canSubstitute(state, restore.backupId(), last))
                .isPresent();
        if (recoversRows) {
            endRecovery(next);
        }
    }

    /** A series pins only backups of the cluster that opened it. */
    private static boolean canSubstitute(CatalogState state, BackupId restoredId, BackupEntry last) {
        Optional<PointSeries> series = state.findSeriesOfPoint(restoredId);
        List<BackupId> originIds = series.map(found -> found.pins().backups()).orElse(List.of(restoredId));
        TableSelection selection = series.map(PointSeries::selection)
                .orElseGet(() ->
                        state.getBackupIncludingExpired(restoredId).parameters().selection());
        return originIds.stream()
                        .anyMatch(id ->
                                state.getBackupIncludingExpired(id).start().position()
                                        <= last.start().position())
                && TableSet.of(last.parameters().selection()).isSubsetOf(List.of(TableSet.of(selection)));
    }

    /** Holds the last backups from before each loss that no earlier backup of the keyspace reported. */
    static void applyLosses(Transition next, DataLosses losses) {
        if (losses.keyspacesByLossId().values().stream().allMatch(List::isEmpty)) {
            return;
        }
        BackupHistory history = new BackupHistory(next.before);
        Set<String> keyspaces = new TreeSet<>();
        losses.keyspacesByLossId()
                .forEach((lossId, names) -> names.stream()
                        .filter(name -> history.findNewest(backup -> followsLoss(backup, lossId, name))
                                .isEmpty())
                        .forEach(keyspaces::add));
        Map<BackupId, List<String>> lostKeyspaces = new TreeMap<>(next.recovery.lostKeyspaces());
        for (String keyspace : keyspaces) {
            for (BackupEntry backup : history.listLastBeforeLoss(keyspace + ".*")) {
                next.holds.add(backup.id());
                lostKeyspaces.merge(
                        backup.id(),
                        List.of(keyspace),
                        (known, added) -> Stream.concat(known.stream(), added.stream())
                                .distinct()
                                .toList());
            }
        }
        next.recovery = new RecoveryState(next.recovery.adoption(), lostKeyspaces);
    }

    private static boolean followsLoss(BackupEntry backup, String lossId, String keyspace) {
        List<String> reported = backup.isCommitted()
                ? backup.requireResult().losses().keyspacesByLossId().get(lossId)
                : null;
        return reported != null && (reported.contains(keyspace) || backup.restoresTables(TableSet.of(keyspace + ".*")));
    }

    static void applyRelease(Transition next, BackupId id) {
        RecoveryState.Adoption adoption = next.recovery.adoption();
        next.recovery = new RecoveryState(
                adoption != null && adoption.backupId().equals(id) ? null : adoption,
                Maps.filterKeys(next.recovery.lostKeyspaces(), other -> !id.equals(other)));
    }

    private static void endRecovery(Transition next) {
        next.recovery
                .findUnrestoredBackup()
                .ifPresent(id -> next.recovery =
                        next.recovery.withAdoption(new RecoveryState.Adoption(id, next.header.position())));
    }
}
