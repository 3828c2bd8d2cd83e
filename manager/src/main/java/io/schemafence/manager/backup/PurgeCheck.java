package io.schemafence.manager.backup;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.TablePurge;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.NodeStateRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the tables in which a tombstone that one node has purged, and that its base still has, could hide a write which only
 * other nodes have received. See journal/purged-tombstone-hides-write.md.
 */
final class PurgeCheck {
    private PurgeCheck() {}

    /** A node that does not answer may have any write. */
    static Set<TableId> findAffectedTables(BackupContext context, List<TablePurge> purges, List<String> endpoints)
            throws InterruptedException {
        if (purges.isEmpty() || endpoints.size() < 2) {
            return Set.of();
        }
        Duration timeout = context.dependencies.settings().unreachableNodeTimeout();
        Map<TableId, TablePurge> purgesByTable = purges.stream()
                .collect(Collectors.toMap(
                        purge -> TableId.fromBytes(purge.getTableId()),
                        purge -> addAge(purge, timeout),
                        PurgeCheck::mergePurges));
        NodeStateRequest request = NodeStateRequest.newBuilder()
                .addAllPurges(purgesByTable.values())
                .build();
        List<NodeState> states = new ArrayList<>();
        for (String endpoint : endpoints) {
            context.loop.onCompletion(
                    context.dependencies.agents().getNodeState(endpoint, request, timeout),
                    states::add,
                    failure -> states.add(NodeState.getDefaultInstance()));
        }
        context.loop.runUntil(() -> states.size() == endpoints.size());
        Set<TableId> affectedIds = new HashSet<>();
        for (NodeState state : states) {
            affectedIds.addAll(Sets.difference(
                    purgesByTable.keySet(),
                    Set.copyOf(Lists.transform(state.getUnaffectedTableIdsList(), TableId::fromBytes))));
        }
        return affectedIds;
    }

    static TablePurge addAge(TablePurge purge, Duration elapsed) {
        return purge.toBuilder()
                .setMaxAgeMillis(purge.getMaxAgeMillis() + elapsed.toMillis())
                .build();
    }

    private static TablePurge mergePurges(TablePurge first, TablePurge second) {
        return first.toBuilder()
                .setMaxTimestamp(Math.max(first.getMaxTimestamp(), second.getMaxTimestamp()))
                .setMaxAgeMillis(Math.max(first.getMaxAgeMillis(), second.getMaxAgeMillis()))
                .build();
    }
}
