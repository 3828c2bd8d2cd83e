package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Validates and applies the records of losses of data. */
final class LossRules {
    private LossRules() {}

    static void validateLoss(CatalogState state, LossEvents.DataLost event) {
        for (RecordedLoss loss : event.losses()) {
            state.checkRetained(loss.heldId());
            state.checkRetained(loss.getSourceId());
        }
    }

    static void applyLoss(Transition next, LossEvents.DataLost event) {
        event.losses().forEach(loss -> addLoss(next, loss));
    }

    static void applyRelease(Transition next, BackupId id) {
        next.recovery = next.recovery.withLosses(next.recovery.losses().stream()
                .filter(loss -> !loss.heldId().equals(id))
                .toList());
    }

    /** Returns whether {@code series} has the last recovery point before a loss. */
    static boolean hasLastPoint(CatalogState state, PointSeries series) {
        return state.recovery().losses().stream()
                .anyMatch(loss -> loss.getSourceId().isPointOf(series.id()));
    }

    private static void addLoss(Transition next, RecordedLoss added) {
        if (next.backups.containsKey(added.heldId())) {
            next.holds.add(added.heldId());
        }
        List<RecordedLoss> losses = new ArrayList<>();
        Set<String> keyspaces = new TreeSet<>(added.keyspaces());
        for (RecordedLoss known : next.recovery.losses()) {
            if (known.withKeyspaces(added.keyspaces()).equals(added)) {
                keyspaces.addAll(known.keyspaces());
            } else {
                losses.add(known);
            }
        }
        losses.add(added.withKeyspaces(List.copyOf(keyspaces)));
        next.recovery = next.recovery.withLosses(losses);
    }

    /** Up to format 4, the first commit that reported a loss held the last backups before it. */
    static void applyFormat4Commit(Transition next, DataLosses losses) {
        losses.keyspacesByLossId().forEach((lossId, keyspaces) -> {
            for (String keyspace : keyspaces) {
                if (next.before.listBackups().stream().noneMatch(backup -> followsLoss(backup, lossId, keyspace))) {
                    new BackupHistory(next.before)
                            .listLastBeforeLoss(keyspace, Long.MAX_VALUE)
                            .forEach(last -> addLoss(next, new RecordedLoss(last.id(), null, null, List.of(keyspace))));
                }
            }
        });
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

    /** Format 4 names no point, so its losses keep each series that pins no newer listed backup of their keyspaces. */
    static boolean mayPrecedeFormat4Loss(CatalogState state, PointSeries series) {
        return state.recovery().losses().stream()
                .filter(loss -> loss.position() == null)
                .anyMatch(loss -> series.pins().backups().contains(loss.heldId())
                        || series.pins().backups().stream()
                                .flatMap(id -> state.findBackup(id).stream())
                                .noneMatch(pinned -> loss.precedesSource(state, pinned)
                                        && loss.keyspaces().stream().anyMatch(pinned::mayRestoreKeyspace)));
    }
}
