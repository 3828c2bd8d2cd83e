package io.schemafence.manager.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.schema.FillMark;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.catalog.RestorePhase;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The tables that a restore may have been filling at any time between a backup's first snapshot and its capture.
 *
 * @param restoreIdsByTable the restore of each such table, by table ID
 * @param needsNewSnapshots whether new snapshots would save one of them whole
 */
record RestoreOverlap(Map<ByteString, String> restoreIdsByTable, boolean needsNewSnapshots) {
    /** Returns the first epoch at which a mark matters. Fill records cover a restore that ended before the request. */
    static Epoch computeStartEpoch(Epoch requestEpoch, List<NodeSnapshot> snapshots) {
        return requestEpoch.max(new Epoch(snapshots.stream()
                .mapToLong(snapshot -> snapshot.stateBefore().getEpoch())
                .min()
                .orElseThrow()));
    }

    /**
     * Finds the overlap among the selected tables.
     *
     * @param plannedTables the result of {@link #findPlannedTables}
     */
    static RestoreOverlap findOverlap(
            CapturedMetadata metadata,
            TableSelection selection,
            Epoch startEpoch,
            Map<ByteString, String> plannedTables) {
        boolean hasHistory = metadata.hasFillHistory(startEpoch);
        Map<ByteString, String> markedTables = new HashMap<>();
        metadata.response().getFillingTablesList().stream()
                .filter(table -> table.getLastEpoch() >= startEpoch.value())
                .forEach(table -> markedTables.put(table.getTableId(), table.getRestoreId()));
        Map<ByteString, String> restoreIds = new HashMap<>();
        boolean needsNewSnapshots = false;
        Stream<TableDefinition> candidates = hasHistory
                ? Sets.union(markedTables.keySet(), plannedTables.keySet()).stream()
                        .flatMap(tableId -> metadata.findTable(tableId, selection).stream())
                : metadata.streamTables(selection);
        for (TableDefinition table : candidates.toList()) {
            String markingId = markedTables.getOrDefault(table.getId(), hasHistory ? "" : FillMark.UNKNOWN_RESTORE_ID);
            String restoreId = plannedTables.getOrDefault(table.getId(), markingId);
            if (!restoreId.isEmpty()) {
                restoreIds.put(table.getId(), restoreId);
            }
            needsNewSnapshots |=
                    !markingId.isEmpty() && table.getFillingRestoreId().isEmpty();
        }
        return new RestoreOverlap(restoreIds, needsNewSnapshots);
    }

    /**
     * Returns the tables of the restores that were unreleased at {@code start} or {@code current}, and have not filled them at {@code current}.
     * A client can remove a table's mark, and only the restore's release sets it again.
     */
    static Map<ByteString, String> findPlannedTables(CatalogState start, CatalogState current) {
        Map<ByteString, String> restoreIds = new HashMap<>();
        for (RestoreEntry restore :
                Iterables.concat(start.restores().values(), current.restores().values())) {
            RestorePhase currentPhase =
                    current.findRestore(restore.id()).orElse(restore).progress().phase();
            if (!restore.isReleased()
                    && restore.progress().phase() != RestorePhase.PREPARING
                    && currentPhase.isBefore(RestorePhase.BUILDING)
                    && Optional.ofNullable(start.owner()).stream().anyMatch(restore.cluster()::isSameCluster)) {
                restore.decodePlan().getTablesList().stream()
                        .filter(table -> table.getAction() != TablePlan.Action.MERGE)
                        .forEach(table -> restoreIds.put(
                                table.getTarget().getId(), restore.id().value()));
            }
        }
        return restoreIds;
    }
}
