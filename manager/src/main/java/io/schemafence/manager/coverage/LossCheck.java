package io.schemafence.manager.coverage;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.schemafence.manager.coverage.RangeIntegrity.Evidence;
import io.schemafence.manager.coverage.RangeIntegrity.Replica;
import io.schemafence.protocol.format.ClosedGaps;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.DataGapReport;
import io.schemafence.protocol.format.KeyspaceOwnership;
import io.schemafence.protocol.format.NodeRanges;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares the nodes of a backup or recovery point with those of an earlier one. docs/retention.md has the rule. */
public final class LossCheck {
    private static final Set<DataGap.Cause> LOSS_CAUSES = Set.of(
            DataGap.Cause.FILES_LOST,
            DataGap.Cause.DISK_ROLLED_BACK,
            DataGap.Cause.UNSYNCED_WRITES_LOST,
            DataGap.Cause.REPLACED_NODE,
            DataGap.Cause.NODE_REMOVED,
            DataGap.Cause.JOINED_WITHOUT_STREAMING,
            DataGap.Cause.REPLICATION_CHANGED,
            DataGap.Cause.INHERITED);

    /** Thousands of keyspaces share a few of these. */
    private record Query(
            List<NodeRanges> replicas, Map<ByteString, List<TokenRange>> gaps, boolean isRoles, boolean isDropped) {}

    private final Map<ByteString, SavedNode> nodes;
    private final Set<ByteString> missingHosts;
    private final Set<String> knownIds;
    private final Optional<RootManifest> earlier;
    private final Map<String, List<NodeRanges>> replicasByKeyspace;
    private final Map<String, List<NodeRanges>> earlierReplicasByKeyspace;
    private final Map<String, Map<ByteString, List<TokenRange>>> gapsByKeyspace = new HashMap<>();
    private final Map<Query, RangeIntegrity> results = new HashMap<>();

    /**
     * @param knownIds the IDs that the earlier source has accounted for
     * @param earlier its root manifest, unless that is lost or of another cluster
     */
    LossCheck(RootManifest root, Set<String> knownIds, Optional<RootManifest> earlier) {
        nodes = Maps.uniqueIndex(root.getNodesList(), node -> node.getNode().getHostId());
        missingHosts = root.getMissingNodesList().stream()
                .map(node -> node.getNode().getHostId())
                .collect(Collectors.toSet());
        this.knownIds = knownIds;
        this.earlier = earlier;
        replicasByKeyspace = indexReplicas(root);
        earlierReplicasByKeyspace = earlier.map(LossCheck::indexReplicas).orElse(Map.of());
        for (SavedNode node : root.getNodesList()) {
            addGaps(node, node.getDataGapsList());
            node.getClosedGapsList().stream()
                    .filter(closed -> isNew(closed.getId()))
                    .forEach(closed -> addGaps(node, closed.getGapsList()));
        }
    }

    /** Returns what the rule needs of a node, except for its identity and its open gaps. */
    public static SavedNode.Builder describeLosses(NodeState node) {
        DataGapReport report = node.getDataGaps();
        return SavedNode.newBuilder()
                .setRunId(report.getRunId())
                .setLossId(report.getLossId())
                .setDiskUnchecked(node.hasDataGaps() && report.getEpoch() == 0)
                .addAllInheritedLossIds(report.getInheritedLossIdsList())
                .addAllClosedGaps(report.getClosedGapsList())
                .setRoleLossEpoch(report.getRoleLossEpoch())
                .setRequiresAuthentication(node.getRequiresAuthentication());
    }

    /** Returns whether some range has a saved replica, and only one that has not ended its checks can be intact. */
    public static boolean hasUncheckedRange(RootManifest root) {
        if (root.getNodesList().stream().allMatch(node -> node.getDataGapsCount() == 0)) {
            return false;
        }
        LossCheck check = new LossCheck(root, collectIds(listIds(root).values()), Optional.empty());
        return listKeyspaces(root).stream()
                .anyMatch(
                        keyspace -> check.checkKeyspace(keyspace, name -> false).unchecked());
    }

    /** Returns the user keyspaces of {@code root}, and system_auth if clients must log in. */
    static Set<String> listKeyspaces(RootManifest root) {
        boolean usesRoles = root.getNodesList().stream().anyMatch(SavedNode::getRequiresAuthentication);
        return root.getOwnershipList().stream()
                .flatMap(ownership -> ownership.getKeyspacesList().stream())
                .filter(name -> !SystemKeyspaces.contains(name) || (usesRoles && name.equals(SystemKeyspaces.AUTH)))
                .collect(Collectors.toSet());
    }

    /** Returns the IDs of the nodes that have any. */
    static Map<HostId, List<String>> listIds(RootManifest root) {
        Map<HostId, List<String>> idsByHost = new TreeMap<>();
        for (SavedNode node : root.getNodesList()) {
            List<String> ids = Streams.concat(
                            Stream.of(node.getLossId(), node.getRoleLossEpoch()),
                            node.getInheritedLossIdsList().stream(),
                            node.getClosedGapsList().stream().map(ClosedGaps::getId))
                    .filter(id -> id != 0)
                    .map(LossCheck::formatId)
                    .toList();
            if (!ids.isEmpty()) {
                idsByHost.put(HostId.fromBytes(node.getNode().getHostId()), ids);
            }
        }
        return idsByHost;
    }

    static Set<String> collectIds(Collection<List<String>> ids) {
        return ids.stream().flatMap(List::stream).collect(Collectors.toCollection(HashSet::new));
    }

    static boolean isChecked(SavedNode node) {
        return getEvidence(node) == Evidence.ALL;
    }

    /**
     * Checks the present replicas of {@code keyspace}. A dropped table has no gaps to show a loss, so for it the earlier
     * replicas are checked too.
     *
     * @param hasDroppedTable whether a table of the earlier source is gone from a keyspace. Called only if that decides
     */
    RangeIntegrity checkKeyspace(String keyspace, Predicate<String> hasDroppedTable) {
        RangeIntegrity present = checkReplicas(keyspace, replicasByKeyspace, false);
        RangeIntegrity withDropped = present.combineWith(checkReplicas(keyspace, earlierReplicasByKeyspace, true));
        return withDropped.equals(present)
                        || (replicasByKeyspace.containsKey(keyspace) && !hasDroppedTable.test(keyspace))
                ? present
                : withDropped;
    }

    private RangeIntegrity checkReplicas(String keyspace, Map<String, List<NodeRanges>> replicas, boolean isDropped) {
        return results.computeIfAbsent(
                new Query(
                        replicas.getOrDefault(keyspace, List.of()),
                        gapsByKeyspace.getOrDefault(keyspace, Map.of()),
                        keyspace.equals(SystemKeyspaces.AUTH),
                        isDropped),
                query -> RangeIntegrity.checkRanges(query.replicas().stream()
                        .map(replica -> describeReplica(replica, query))
                        .toList()));
    }

    private Replica describeReplica(NodeRanges replica, Query query) {
        ImmutableRangeSet<Long> ranges = TokenRanges.toRangeSet(replica.getRangesList());
        SavedNode node = nodes.get(replica.getHostId());
        if (node == null) {
            // The loss of a node that has left the ring shows only in the IDs of its successors.
            return query.isDropped() && !missingHosts.contains(replica.getHostId())
                    ? new Replica(
                            ranges,
                            Evidence.ALL,
                            ranges,
                            nodes.values().stream().anyMatch(this::hasNewLoss),
                            false)
                    : new Replica(ranges, Evidence.UNSAVED, ImmutableRangeSet.of(), false, false);
        }
        boolean hasOwnLoss = isNew(node.getLossId());
        // A plugin that starts after a drop opens no gap in that table. One that sees the drop reports the gap as
        // closed.
        boolean hasUnreportedGap = query.isDropped() && hasOwnLoss && hasRestarted(node);
        return new Replica(
                ranges,
                getEvidence(node),
                hasUnreportedGap
                        ? ranges
                        : TokenRanges.toRangeSet(query.gaps().getOrDefault(replica.getHostId(), List.of())),
                hasOwnLoss,
                hasInheritedLoss(node) || (query.isRoles() && earlier.isPresent() && isNew(node.getRoleLossEpoch())));
    }

    private boolean hasRestarted(SavedNode node) {
        return earlier.orElseThrow().getNodesList().stream()
                .noneMatch(saved ->
                        saved.getNode().getHostId().equals(node.getNode().getHostId())
                                && saved.getRunId() == node.getRunId());
    }

    private boolean hasNewLoss(SavedNode node) {
        return isNew(node.getLossId()) || hasInheritedLoss(node);
    }

    private boolean hasInheritedLoss(SavedNode node) {
        return node.getInheritedLossIdsList().stream().anyMatch(this::isNew);
    }

    private boolean isNew(long id) {
        return id != 0 && !knownIds.contains(formatId(id));
    }

    private void addGaps(SavedNode node, List<DataGap> gaps) {
        gaps.stream()
                .filter(gap -> LOSS_CAUSES.contains(gap.getCause()))
                .forEach(gap -> gap.getKeyspacesList()
                        .forEach(keyspace -> gapsByKeyspace
                                .computeIfAbsent(keyspace, key -> new HashMap<>())
                                .computeIfAbsent(node.getNode().getHostId(), key -> new ArrayList<>())
                                .addAll(gap.getRangesList())));
    }

    private static Evidence getEvidence(SavedNode node) {
        if (node.getDiskUnchecked()) {
            return Evidence.NONE;
        }
        return node.getDataGapsList().stream().anyMatch(gap -> gap.getCause() == DataGap.Cause.UNCHECKED)
                ? Evidence.DISK
                : Evidence.ALL;
    }

    private static Map<String, List<NodeRanges>> indexReplicas(RootManifest root) {
        Map<String, List<NodeRanges>> replicas = new HashMap<>();
        for (KeyspaceOwnership ownership : root.getOwnershipList()) {
            ownership.getKeyspacesList().forEach(keyspace -> replicas.put(keyspace, ownership.getNodesList()));
        }
        return replicas;
    }

    private static String formatId(long id) {
        return HexFormat.of().toHexDigits(id);
    }
}
