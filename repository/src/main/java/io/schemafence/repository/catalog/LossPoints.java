package io.schemafence.repository.catalog;

import com.google.common.collect.Lists;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.store.ObjectStore;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Relates recovery points to data losses. */
public final class LossPoints {
    private final RecoveryPoints points;
    private final CatalogState state;

    public LossPoints(ObjectStore store, CatalogState state) {
        points = new RecoveryPoints(store);
        this.state = state;
    }

    /** Returns whether {@code pointId} reports a loss that no backup has, so that nothing protects the earlier points yet. */
    public boolean hasUnrecordedLoss(BackupId pointId) {
        return points.findReadablePoint(state, pointId)
                .map(point -> !RecoveryRules.findNewlyLostKeyspaces(
                                new BackupHistory(state), point.requireResult().losses())
                        .isEmpty())
                .orElse(true);
    }

    /** Returns, by backup of {@link RecoveryState#lostKeyspaces}, the last point between that backup and the loss. */
    public Map<BackupId, BackupId> findLastPoints() {
        Map<BackupId, BackupId> pointIds = new HashMap<>();
        state.recovery()
                .lostKeyspaces()
                .forEach((id, keyspaces) -> state.findBackup(id)
                        .flatMap(backup -> findLastPoint(backup, keyspaces))
                        .ifPresent(point -> pointIds.put(id, point.id())));
        return pointIds;
    }

    /** A node keeps its loss ID, so a binary search finds the first point that reports it. */
    private Optional<BackupEntry> findLastPoint(BackupEntry backup, List<String> keyspaces) {
        List<BackupId> ids = state.pointSeries().stream()
                .filter(series -> series.pins().backups().contains(backup.id()))
                .flatMap(series -> points.listPoints(series).stream())
                .toList();
        int lowIndex = 0;
        int highIndex = ids.size();
        while (lowIndex < highIndex) {
            int index = (lowIndex + highIndex) >>> 1;
            if (readIfBeforeLoss(ids.get(index), backup, keyspaces).isPresent()) {
                lowIndex = index + 1;
            } else {
                highIndex = index;
            }
        }
        return Lists.reverse(ids.subList(0, lowIndex)).stream()
                .flatMap(id -> readIfBeforeLoss(id, backup, keyspaces).stream())
                .filter(point -> !point.requireResult().losses().unchecked()
                        && !(keyspaces.contains(SystemKeyspaces.AUTH)
                                && point.requireResult().rolesIncomplete()))
                .findFirst();
    }

    private Optional<BackupEntry> readIfBeforeLoss(BackupId pointId, BackupEntry backup, List<String> keyspaces) {
        Set<String> earlierLossIds =
                backup.requireResult().losses().keyspacesByLossId().keySet();
        return points.findReadablePoint(state, pointId)
                .filter(point -> point.requireResult().losses().keyspacesByLossId().entrySet().stream()
                        .allMatch(loss -> earlierLossIds.contains(loss.getKey())
                                || Collections.disjoint(loss.getValue(), keyspaces)));
    }
}
