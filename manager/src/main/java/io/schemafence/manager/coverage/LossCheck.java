package io.schemafence.manager.coverage;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.DataGapReport;
import io.schemafence.protocol.format.KeyspaceOwnership;
import io.schemafence.protocol.format.NodeRanges;
import io.schemafence.protocol.format.RingNode;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.PlacementHistory;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupHistory;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.DataLosses;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the nodes of a backup that have lost data in a range of which no other replica is intact. */
public final class LossCheck {
    private final CatalogState state;
    private final BackupHistory history;
    private final Supplier<LossBaseline> baselineReader;

    /** Prepares a comparison with the backups of {@code state}. Calls {@code baselineReader} only if a node may have a new loss. */
    public LossCheck(CatalogState state, Supplier<LossBaseline> baselineReader) {
        this.state = state;
        this.baselineReader = baselineReader;
        history = new BackupHistory(state);
    }

    /** Returns what {@link #findLosses} needs of a node, except for its identity and its open gaps. */
    public static SavedNode.Builder describeLosses(NodeState node) {
        DataGapReport report = node.getDataGaps();
        return SavedNode.newBuilder()
                .setLossId(report.getLossId())
                .setDiskUnchecked(node.hasDataGaps() && report.getEpoch() == 0)
                .addAllInheritedLossIds(report.getInheritedLossIdsList())
                .addAllClosedGaps(report.getClosedGapsList())
                .setRoleLossEpoch(report.getRoleLossEpoch())
                .setRequiresAuthentication(node.getRequiresAuthentication());
    }

    /** Returns false if the newest backups know all losses of {@code node}. */
    public boolean mayHaveNewLoss(NodeState node) {
        SavedNode described = describeLosses(node).build();
        return hasMovedRoles(described) || hasNewLossId(described);
    }

    private boolean hasNewLossId(SavedNode node) {
        return Stream.concat(Stream.of(node.getLossId()), node.getInheritedLossIdsList().stream())
                .filter(lossId -> lossId != 0)
                .anyMatch(lossId -> history.listLastBeforeLoss(TableSet.ALL_TABLES).stream()
                        .anyMatch(backup -> !listsId(backup, lossId)));
    }

    /** Returns the losses that a backup of {@code keyspaces} on {@code nodes} would report. */
    public DataLosses findLosses(List<NodeState> nodes, PlacementHistory placements, List<String> keyspaces) {
        RootManifest.Builder root =
                RootManifest.newBuilder().addAllOwnership(new CoverageCheck(placements).computeOwnership(keyspaces));
        nodes.forEach(node -> root.addNodes(describeLosses(node)
                .setNode(RingNode.newBuilder().setHostId(node.getHostId()))
                .addAllDataGaps(SavedReplica.findGaps(node, placements))));
        return findLosses(root.build());
    }

    /** Includes the selected keyspaces that were dropped since their last backup, which may be the last with their rows. */
    public DataLosses findLosses(RootManifest root) {
        if (root.getNodesList().stream().noneMatch(node -> node.getDiskUnchecked() || hasNewLossId(node))) {
            return findLossesInOwnership(root);
        }
        LossBaseline baseline = baselineReader.get();
        TableSet selected = TableSet.of(new TableSelection(root.getIncludesList(), root.getExcludesList()));
        Predicate<String> isSelected = keyspace -> selected.mayOverlap(TableSet.of(keyspace + ".*"));
        DataLosses losses = findLossesInOwnership(addDroppedKeyspaces(root, baseline.ownership(), isSelected));
        // Only points know a keyspace that is newer than the last backup, or the replicas that it had before it was
        // created again.
        Map<String, List<String>> keyspacesByLossId = new TreeMap<>(losses.keyspacesByLossId());
        keyspacesByLossId.replaceAll((lossId, keyspaces) -> Stream.concat(
                        keyspaces.stream(),
                        baseline.pointLosses().keyspacesByLossId().getOrDefault(lossId, List.of()).stream()
                                .filter(isSelected))
                .distinct()
                .toList());
        return new DataLosses(keyspacesByLossId, losses.unchecked(), losses.uncheckedKeyspaces());
    }

    private RootManifest addDroppedKeyspaces(
            RootManifest root, List<KeyspaceOwnership> earlierOwnership, Predicate<String> isSelected) {
        Set<String> liveKeyspaces = root.getOwnershipList().stream()
                .flatMap(ownership -> ownership.getKeyspacesList().stream())
                .collect(Collectors.toSet());
        RootManifest.Builder extended = root.toBuilder();
        for (KeyspaceOwnership earlier : earlierOwnership) {
            List<String> dropped = earlier.getKeyspacesList().stream()
                    .filter(keyspace -> !liveKeyspaces.contains(keyspace) && isSelected.test(keyspace))
                    .toList();
            if (!dropped.isEmpty()) {
                extended.addOwnership(earlier.toBuilder().clearKeyspaces().addAllKeyspaces(dropped));
                extended.getNodesBuilderList().forEach(node -> addGapOfNewLoss(node, earlier, dropped));
            }
        }
        return extended.build();
    }

    /** A node that finds its loss after a drop has no gap in the dropped keyspace, so its new loss ID stands for one. */
    private void addGapOfNewLoss(SavedNode.Builder node, KeyspaceOwnership ownership, List<String> droppedKeyspaces) {
        List<String> keyspaces = droppedKeyspaces.stream()
                .filter(keyspace -> node.getLossId() != 0 && isUnrecorded(node.getLossId(), keyspace))
                .toList();
        ownership.getNodesList().stream()
                .filter(replica -> replica.getHostId().equals(node.getNode().getHostId()))
                .forEach(replica -> node.addDataGapsBuilder()
                        .setCause(DataGap.Cause.FILES_LOST)
                        .addAllKeyspaces(keyspaces)
                        .addAllRanges(replica.getRangesList()));
    }

    private DataLosses findLossesInOwnership(RootManifest root) {
        Map<String, List<String>> keyspacesByLossId = new TreeMap<>();
        root.getNodesList().stream().filter(this::hasMovedRoles).mapToLong(SavedNode::getRoleLossEpoch).max().stream()
                .filter(epoch -> hasUnreplicatedRoles(root))
                .forEach(epoch -> keyspacesByLossId.put(formatId(epoch), List.of(SystemKeyspaces.AUTH)));
        List<SavedNode> nodes = root.getNodesList().stream()
                .filter(node -> node.getLossId() != 0
                        || node.getInheritedLossIdsCount() > 0
                        || node.getClosedGapsCount() > 0
                        || isUnchecked(node))
                .toList();
        if (nodes.isEmpty()) {
            return new DataLosses(keyspacesByLossId, false);
        }
        Map<String, Map<ByteString, List<TokenRange>>> gapsByKeyspace = indexGaps(root);
        Map<ByteString, List<String>> keyspacesByHost =
                indexKeyspaces(root, gapsByKeyspace, LossCheck::findUnprotectedHosts);
        Set<ByteString> checkedHosts = root.getNodesList().stream()
                .filter(node -> !isUnchecked(node))
                .map(node -> node.getNode().getHostId())
                .collect(Collectors.toSet());
        Set<String> uncheckedKeyspaces = new TreeSet<>();
        indexKeyspaces(root, gapsByKeyspace, (ownership, gaps) -> findUndecidedHosts(ownership, gaps, checkedHosts))
                .values()
                .forEach(uncheckedKeyspaces::addAll);
        indexKeyspaces(root, Map.of(), (ownership, gaps) -> findHostsWithoutCheckedDisk(ownership, root))
                .values()
                .forEach(uncheckedKeyspaces::addAll);
        for (SavedNode node : nodes) {
            List<String> keyspaces = keyspacesByHost.getOrDefault(node.getNode().getHostId(), List.of());
            if (isUnchecked(node)) {
                uncheckedKeyspaces.addAll(keyspaces);
            }
            node.getClosedGapsList().forEach(closed -> keyspacesByLossId.put(formatId(closed.getId()), List.of()));
            if (node.getLossId() != 0) {
                keyspacesByLossId.put(formatId(node.getLossId()), keyspaces);
            }
        }
        if (nodes.stream().anyMatch(node -> node.getInheritedLossIdsCount() > 0)) {
            addInheritedLosses(
                    keyspacesByLossId,
                    nodes,
                    indexKeyspaces(root, gapsByKeyspace, LossCheck::findUnprotectedReceivers));
        }
        return new DataLosses(keyspacesByLossId, !uncheckedKeyspaces.isEmpty(), List.copyOf(uncheckedKeyspaces));
    }

    /** Several nodes can have inherited one ID. */
    private static void addInheritedLosses(
            Map<String, List<String>> keyspacesByLossId,
            List<SavedNode> nodes,
            Map<ByteString, List<String>> keyspacesByHost) {
        for (SavedNode node : nodes) {
            for (long lossId : node.getInheritedLossIdsList()) {
                keyspacesByLossId.merge(
                        formatId(lossId),
                        keyspacesByHost.getOrDefault(node.getNode().getHostId(), List.of()),
                        (known, added) -> Stream.concat(known.stream(), added.stream())
                                .distinct()
                                .toList());
            }
        }
    }

    /** Returns the sole replicas, and those of a range without an intact one. In a shared range, an inherited loss leaves a gap. */
    private static Set<ByteString> findUnprotectedReceivers(
            KeyspaceOwnership ownership, Map<ByteString, List<TokenRange>> gapsByHost) {
        RangeSet<Long> intact = TreeRangeSet.create();
        ownership.getNodesList().forEach(node -> intact.addAll(computeIntactRanges(node, gapsByHost)));
        Set<ByteString> soleReplicas = findUnprotectedHosts(ownership, Map.of());
        return ownership.getNodesList().stream()
                .filter(node -> soleReplicas.contains(node.getHostId())
                        || !intact.enclosesAll(TokenRanges.toRangeSet(node.getRangesList())))
                .map(NodeRanges::getHostId)
                .collect(Collectors.toSet());
    }

    /** Epochs compare only within one cluster, so a former owner's backups are ignored. */
    private boolean hasMovedRoles(SavedNode node) {
        return node.getRequiresAuthentication()
                && history.findNewest(backup -> hasCheckedKeyspace(backup, SystemKeyspaces.AUTH))
                        .filter(backup -> backup.parameters().requestEpoch().value() < node.getRoleLossEpoch())
                        .filter(backup -> !state.precedesOwner(backup))
                        .isPresent();
    }

    private static boolean hasUnreplicatedRoles(RootManifest root) {
        return root.getOwnershipList().stream()
                .anyMatch(ownership -> ownership.getKeyspacesList().contains(SystemKeyspaces.AUTH)
                        && !findUnprotectedHosts(ownership, Map.of()).isEmpty());
    }

    private static boolean hasCheckedKeyspace(BackupEntry backup, String keyspace) {
        return backup.isCommitted()
                && !backup.requireResult().losses().unchecked()
                && backup.getRestorableTables().mayOverlap(TableSet.of(keyspace + ".*"));
    }

    private static boolean listsId(BackupEntry backup, long id) {
        return backup.requireResult().losses().keyspacesByLossId().containsKey(formatId(id));
    }

    private static String formatId(long id) {
        return HexFormat.of().toHexDigits(id);
    }

    private static boolean isUnchecked(SavedNode node) {
        return node.getDataGapsList().stream().anyMatch(gap -> gap.getCause() == DataGap.Cause.UNCHECKED);
    }

    /** Returns, by host ID, the keyspaces of users or of roles in use for which {@code hostSelector} returns the node. */
    private static Map<ByteString, List<String>> indexKeyspaces(
            RootManifest root,
            Map<String, Map<ByteString, List<TokenRange>>> gapsByKeyspace,
            BiFunction<KeyspaceOwnership, Map<ByteString, List<TokenRange>>, Set<ByteString>> hostSelector) {
        boolean usesRoles = root.getNodesList().stream().anyMatch(SavedNode::getRequiresAuthentication);
        Map<ByteString, List<String>> keyspacesByHost = new HashMap<>();
        for (KeyspaceOwnership ownership : root.getOwnershipList()) {
            Map<Map<ByteString, List<TokenRange>>, Set<ByteString>> hostsByGaps = new HashMap<>();
            for (String keyspace : ownership.getKeyspacesList()) {
                if (!SystemKeyspaces.contains(keyspace) || (usesRoles && keyspace.equals(SystemKeyspaces.AUTH))) {
                    hostsByGaps
                            .computeIfAbsent(
                                    gapsByKeyspace.getOrDefault(keyspace, Map.of()),
                                    gaps -> hostSelector.apply(ownership, gaps))
                            .forEach(host -> keyspacesByHost
                                    .computeIfAbsent(host, key -> new ArrayList<>())
                                    .add(keyspace));
                }
            }
        }
        return keyspacesByHost;
    }

    /** Includes the gaps that were closed since the keyspace's last backup, because a repair among empty replicas closes them too. */
    private Map<String, Map<ByteString, List<TokenRange>>> indexGaps(RootManifest root) {
        Map<String, Map<ByteString, List<TokenRange>>> gapsByKeyspace = new HashMap<>();
        for (SavedNode node : root.getNodesList()) {
            addGaps(gapsByKeyspace, node, node.getDataGapsList(), keyspace -> true);
            node.getClosedGapsList()
                    .forEach(closed -> addGaps(
                            gapsByKeyspace,
                            node,
                            closed.getGapsList(),
                            keyspace -> isUnrecorded(closed.getId(), keyspace)));
        }
        return gapsByKeyspace;
    }

    private boolean isUnrecorded(long id, String keyspace) {
        return history.findNewest(backup -> hasCheckedKeyspace(backup, keyspace) && listsId(backup, id))
                .isEmpty();
    }

    private static void addGaps(
            Map<String, Map<ByteString, List<TokenRange>>> gapsByKeyspace,
            SavedNode node,
            List<DataGap> gaps,
            Predicate<String> keyspaceFilter) {
        gaps.stream()
                .filter(gap -> DataLosses.LOSS_CAUSES.contains(gap.getCause()))
                .forEach(gap -> gap.getKeyspacesList().stream()
                        .filter(keyspaceFilter)
                        .forEach(keyspace -> gapsByKeyspace
                                .computeIfAbsent(keyspace, key -> new HashMap<>())
                                .computeIfAbsent(node.getNode().getHostId(), key -> new ArrayList<>())
                                .addAll(gap.getRangesList())));
    }

    /** Returns the nodes with a gap for which only replicas outside {@code checkedHosts} can compensate. */
    private static Set<ByteString> findUndecidedHosts(
            KeyspaceOwnership ownership, Map<ByteString, List<TokenRange>> gapsByHost, Set<ByteString> checkedHosts) {
        RangeSet<Long> undecided = TreeRangeSet.create();
        RangeSet<Long> intact = TreeRangeSet.create();
        for (NodeRanges node : ownership.getNodesList()) {
            (checkedHosts.contains(node.getHostId()) ? intact : undecided)
                    .addAll(computeIntactRanges(node, gapsByHost));
        }
        undecided.removeAll(intact);
        return gapsByHost.entrySet().stream()
                .filter(gaps -> !TokenRanges.toRangeSet(gaps.getValue())
                        .intersection(undecided)
                        .isEmpty())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** Returns the saved replicas of the ranges in which none of them had checked its disk, as after a restart of all. */
    private static Set<ByteString> findHostsWithoutCheckedDisk(KeyspaceOwnership ownership, RootManifest root) {
        Map<Boolean, Set<ByteString>> hostsByUncheckedDisk = root.getNodesList().stream()
                .collect(Collectors.partitioningBy(
                        SavedNode::getDiskUnchecked,
                        Collectors.mapping(node -> node.getNode().getHostId(), Collectors.toSet())));
        RangeSet<Long> checked = TreeRangeSet.create();
        ownership.getNodesList().stream()
                .filter(node ->
                        hostsByUncheckedDisk.getOrDefault(false, Set.of()).contains(node.getHostId()))
                .forEach(node -> checked.addAll(TokenRanges.toRangeSet(node.getRangesList())));
        return ownership.getNodesList().stream()
                .filter(node ->
                        hostsByUncheckedDisk.getOrDefault(true, Set.of()).contains(node.getHostId())
                                && !checked.enclosesAll(TokenRanges.toRangeSet(node.getRangesList())))
                .map(NodeRanges::getHostId)
                .collect(Collectors.toSet());
    }

    private static ImmutableRangeSet<Long> computeIntactRanges(
            NodeRanges node, Map<ByteString, List<TokenRange>> gapsByHost) {
        return TokenRanges.toRangeSet(node.getRangesList())
                .difference(TokenRanges.toRangeSet(gapsByHost.getOrDefault(node.getHostId(), List.of())));
    }

    private static Set<ByteString> findUnprotectedHosts(
            KeyspaceOwnership ownership, Map<ByteString, List<TokenRange>> gapsByHost) {
        Map<ByteString, ImmutableRangeSet<Long>> intactByHost = new HashMap<>();
        RangeSet<Long> withOneReplica = TreeRangeSet.create();
        RangeSet<Long> withTwoReplicas = TreeRangeSet.create();
        for (NodeRanges node : ownership.getNodesList()) {
            ImmutableRangeSet<Long> intact = computeIntactRanges(node, gapsByHost);
            intactByHost.put(node.getHostId(), intact);
            intact.asRanges().forEach(range -> withTwoReplicas.addAll(withOneReplica.subRangeSet(range)));
            withOneReplica.addAll(intact);
        }
        return ownership.getNodesList().stream()
                .filter(node -> !withTwoReplicas.enclosesAll(
                                intactByHost.getOrDefault(node.getHostId(), ImmutableRangeSet.of()))
                        || !withOneReplica.enclosesAll(TokenRanges.toRangeSet(node.getRangesList())))
                .map(NodeRanges::getHostId)
                .collect(Collectors.toSet());
    }
}
