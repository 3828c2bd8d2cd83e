package io.schemafence.manager.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.plan.TargetChangedException;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.TruncationRecord;
import io.schemafence.repository.catalog.RestoreNode;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Detects a {@code TRUNCATE} of a restore's tables, which leaves rows only on the nodes that import after it. The
 * statement is not in the metadata log, so each node's own record of its last truncation is compared with an earlier one.
 */
final class TruncationBaseline {
    private final Map<HostId, String> digests = new HashMap<>();
    private final Map<ByteString, TablePlan> tablesById;

    /** Starts from the digests that {@code nodes} have recorded. */
    TruncationBaseline(RestorePlan plan, List<RestoreNode> nodes) {
        tablesById = Maps.uniqueIndex(
                plan.getTablesList(), table -> table.getTarget().getId());
        nodes.stream()
                .filter(node -> node.truncationDigest() != null)
                .forEach(node -> digests.put(node.hostId(), node.truncationDigest()));
    }

    /** Returns the node's digest. If it has none yet, {@code state} sets it for the tables that existed before the restore. */
    String obtainDigest(NodeState state) {
        return digests.computeIfAbsent(
                HostId.fromBytes(state.getHostId()),
                hostId -> computeDigest(selectRecords(state).stream()
                        .filter(this::isExistingTable)
                        .toList()));
    }

    @Nullable
    String findDigest(HostId hostId) {
        return digests.get(hostId);
    }

    /**
     * Returns a failure for each table that the node may have truncated since its digest was set. If the digest differs,
     * those include all tables that existed before the restore and have ever been truncated.
     */
    Map<TablePlan, TargetChangedException> findTruncatedTables(NodeState state) {
        Map<TablePlan, TargetChangedException> failures = new HashMap<>();
        List<TruncationRecord> records = selectRecords(state);
        records.stream()
                .filter(record -> !isExistingTable(record))
                .forEach(record -> failures.put(getTable(record), createFailure(record)));
        List<TruncationRecord> existing =
                records.stream().filter(this::isExistingTable).toList();
        // A node without records may have a new disk.
        if (!obtainDigest(state).equals(computeDigest(existing)) && !existing.isEmpty()) {
            TargetChangedException failure = createFailure(
                    Collections.max(existing, Comparator.comparingLong(TruncationRecord::getTruncatedAtMillis)));
            existing.forEach(record -> failures.put(getTable(record), failure));
        }
        return failures;
    }

    private TargetChangedException createFailure(TruncationRecord record) {
        return new TargetChangedException("Another client truncated table "
                + TableName.of(getTable(record).getTarget()) + " during the restore, so its replicas may differ");
    }

    private boolean isExistingTable(TruncationRecord record) {
        return Set.of(TablePlan.Action.FILL, TablePlan.Action.MERGE)
                .contains(getTable(record).getAction());
    }

    private List<TruncationRecord> selectRecords(NodeState state) {
        return state.getTruncationsList().stream()
                .filter(record -> tablesById.containsKey(record.getTableId()))
                .toList();
    }

    private TablePlan getTable(TruncationRecord record) {
        return requireNonNull(tablesById.get(record.getTableId()));
    }

    private static String computeDigest(List<TruncationRecord> records) {
        Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
        records.forEach(
                record -> hasher.putBytes(record.getTableId().toByteArray()).putLong(record.getTruncatedAtMillis()));
        return hasher.hash().toString();
    }
}
