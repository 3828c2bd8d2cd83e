package io.schemafence.manager.restore;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import io.schemafence.manager.backup.ReplacementHistory;
import io.schemafence.manager.cluster.ClusterView;
import io.schemafence.manager.restore.fill.FillRecordFormat;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.protocol.fill.UnfinishedRestores;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.schema.SchemaDescription;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.RestoreEntry;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The facts about restores that {@code status} judges.
 *
 * @param running the restores into this cluster that are running
 * @param abandonedTables the tables that a failed or cancelled restore has left incomplete, with compaction off
 * @param blockedTables by restore, the tables whose writes it blocks
 * @param pendingNodes by restore, the addresses of the replicas that are still to be filled
 * @param fillErrors why they are not; empty, or starts with a separator
 * @param keptStagedBytes what the reachable nodes keep for the repetition of a failed restore
 */
public record RestoreHealth(
        List<RestoreEntry> running,
        List<String> abandonedTables,
        List<FailedReplacement> failedReplacements,
        Map<String, Set<String>> blockedTables,
        Map<RestoreId, List<String>> pendingNodes,
        String fillErrors,
        long keptStagedBytes) {

    /** A restore that has dropped {@code tables}, which are still absent or incomplete. */
    public record FailedReplacement(RestoreId id, List<String> tables, BackupId safetyBackupId, String undoCommand) {}

    /** Returns why {@code restore} is not advancing. Without a reason of its own, it may have no manager that can run it. */
    public static Optional<String> findStallReason(RestoreEntry restore, Instant now) {
        return Optional.ofNullable(restore.progress().stallReason())
                .or(() -> Optional.of(restore.lastUpdate().time())
                        .filter(time -> time.plus(ProgressTracker.RECORD_INTERVAL.multipliedBy(2))
                                .isBefore(now))
                        .map(time -> "No manager has recorded its progress since " + time));
    }

    /** Returns the keyspaces that the {@code schema} of {@link #assessRestores} must describe. */
    static List<String> listReplacedKeyspaces(List<RestoreEntry> restores) {
        return restores.stream()
                .filter(RestoreHealth::isFailedReplacement)
                .flatMap(restore -> restore.scope().replacedTables().stream())
                .map(table -> table.substring(0, table.indexOf('.')))
                .distinct()
                .toList();
    }

    /** Combines the restores from {@code before} and {@code after} the reading of {@code schema} with the nodes' {@code listings}. */
    static RestoreHealth assessRestores(
            ClusterView view,
            CatalogState state,
            List<RestoreEntry> before,
            List<RestoreEntry> after,
            SchemaDescription schema,
            List<UnfinishedRestores> listings,
            String fillErrors) {
        Set<String> runningIds = Stream.concat(before.stream(), after.stream())
                .filter(RestoreEntry::isRunning)
                .map(restore -> restore.id().value())
                .collect(toSet());
        Map<RestoreId, List<String>> pendingNodes = new TreeMap<>(Maps.transformValues(
                FillRecordFormat.selectNewestSummaries(listings),
                record -> view.nodes().stream()
                        .map(ClusterView.Node::member)
                        .filter(member -> record.getPendingHostIdsList().contains(member.getHostId()))
                        .map(ClusterMember::getAddress)
                        .toList()));
        pendingNodes.values().removeIf(List::isEmpty);
        return new RestoreHealth(
                after.stream()
                        .filter(restore ->
                                restore.isRunning() && restore.cluster().isSameCluster(view.getIdentity()))
                        .toList(),
                Maps.filterValues(schema.getFillingRestoreIdsMap(), id -> !runningIds.contains(id)).keySet().stream()
                        .sorted()
                        .toList(),
                before.stream()
                        .filter(RestoreHealth::isFailedReplacement)
                        .flatMap(restore -> findFailedReplacement(restore, schema, state).stream())
                        .toList(),
                listings.stream()
                        .flatMap(listing -> listing.getBlockedTablesList().stream())
                        .collect(groupingBy(
                                table -> table.getRestoreId(),
                                mapping(
                                        table -> table.getKeyspace() + "." + table.getName(),
                                        toCollection(TreeSet::new)))),
                pendingNodes,
                fillErrors,
                listings.stream()
                        .mapToLong(UnfinishedRestores::getKeptStagedBytes)
                        .sum());
    }

    private static boolean isFailedReplacement(RestoreEntry restore) {
        return restore.failure() != null && RestoreFailures.mayHaveDroppedTables(restore);
    }

    /** Only a CMS member describes tables, so another node's answer shows just the marked ones. */
    private static Optional<FailedReplacement> findFailedReplacement(
            RestoreEntry restore, SchemaDescription schema, CatalogState state) {
        Set<String> existing = schema.getSchema().getTablesList().stream()
                .map(table -> TableName.of(table).toString())
                .collect(toSet());
        List<String> tables = restore.scope().replacedTables().stream()
                .filter(table -> (schema.getCmsMember()
                                && !existing.contains(table)
                                && !ReplacementHistory.isUndone(restore, state)
                                && !ReplacementHistory.wasSavedAfter(restore, table, state))
                        || restore.id()
                                .value()
                                .equals(schema.getFillingRestoreIdsMap().get(table)))
                .toList();
        return RestoreFailures.findUndoCommand(restore)
                .filter(command -> !tables.isEmpty())
                .map(command -> new FailedReplacement(
                        restore.id(), tables, requireNonNull(restore.progress().safetyBackupId()), command));
    }
}
