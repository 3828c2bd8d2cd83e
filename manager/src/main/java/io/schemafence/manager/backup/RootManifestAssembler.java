package io.schemafence.manager.backup;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.schemafence.manager.coverage.CoverageCheck;
import io.schemafence.manager.coverage.LossCheck;
import io.schemafence.manager.coverage.PendingFills;
import io.schemafence.manager.coverage.SavedReplica;
import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.MissingNode;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.RingNode;
import io.schemafence.protocol.format.RoleCopy;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SchemaLayers;
import io.schemafence.protocol.format.StandaloneTable;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.plugin.ChangedTable;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.schema.SchemaStore;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives a root manifest, with its epochs, check results and coverage, from the node manifests that it names. */
final class RootManifestAssembler {
    private final BackupId id;
    private final TableSelection selection;
    private final FencedSnapshots fenced;
    private final List<TableProblem> omissions;
    private final List<String> keyspaces;
    private final CoverageCheck coverageCheck;
    private final SortedMap<HostId, ClusterMember> members = new TreeMap<>();

    /** {@code omissions} name the tables that no node was asked to save. */
    RootManifestAssembler(BackupId id, TableSelection selection, FencedSnapshots fenced, List<TableProblem> omissions) {
        this.omissions = omissions;
        this.id = id;
        this.selection = selection;
        this.fenced = fenced;
        keyspaces = fenced.metadata().listKeyspaces(selection);
        coverageCheck = new CoverageCheck(fenced.metadata().response().getPlacementHistory());
        fenced.metadata()
                .response()
                .getMembersList()
                .forEach(member -> members.put(HostId.fromBytes(member.getHostId()), member));
    }

    /**
     * Returns the root manifest that names {@code nodes}.
     *
     * @param missingReasons why the other members were not saved
     * @param roleCopies the stored roles of some of those members
     * @throws BackupFailedException if a node manifest is not covered by the barrier and the schema
     */
    RootManifest assembleManifest(
            List<StoredNode> nodes, Map<HostId, String> missingReasons, List<RoleCopy> roleCopies) {
        NodeState anyNode = fenced.snapshots().get(0).stateBefore();
        RootManifest.Builder root = RootManifest.newBuilder()
                .setFormatVersion(RootManifests.FORMAT_VERSION)
                .setBackupId(id.value())
                .setClusterName(anyNode.getClusterName())
                .setPartitioner(anyNode.getPartitioner())
                .addAllRoleCopies(roleCopies)
                .setHasTruncations(true)
                .addAllTruncations(
                        TruncationCheck.listNewestRecords(fenced.truncations().lastStates()))
                .addAllIncludes(selection.includes())
                .addAllExcludes(selection.excludes())
                .addAllAlternatives(selection.describeAlternatives());
        fenced.proof().ifPresent(proof -> root.setBarrier(proof.barrier()).setSchema(proof.schema()));
        addNodes(root, nodes, missingReasons);
        root.addAllDroppedTables(collectDroppedTables(nodes));
        List<TableDefinition> droppedTables = root.getDroppedTablesList().stream()
                .map(StandaloneTable::getTable)
                .toList();
        BackupTables tables =
                new BackupTables(fenced.metadata(), selection, Maps.uniqueIndex(droppedTables, TableDefinition::getId));
        root.addAllTableProblems(filterProblems(TableProblems.findProblems(id, tables, fenced, nodes)));

        addDefinitionEpochs(root);
        addRejectedDefinitions(root);
        addCoverage(
                root,
                nodes,
                Stream.concat(keyspaces.stream(), droppedTables.stream().map(TableDefinition::getKeyspace))
                        .distinct()
                        .toList());
        return root.addAllTableProblems(omissions).build();
    }

    /** The nodes and the checks of a point also report on the tables of its series that {@link #selection} lacks. */
    private List<TableProblem> filterProblems(List<TableProblem> problems) {
        return problems.stream()
                .filter(problem -> !id.isPoint()
                        || !problem.getKeyspace().isEmpty()
                        || isLive(problem.getTableId())
                        || fenced.metadata()
                                .schema()
                                .findTable(problem.getTableId())
                                .isEmpty())
                .toList();
    }

    private void addDefinitionEpochs(RootManifest.Builder root) {
        CaptureSchemaResponse capture = fenced.metadata().response();
        Map<ByteString, Long> epochs = capture.getChangedTablesList().stream()
                .collect(Collectors.toMap(ChangedTable::getTableId, ChangedTable::getEpoch));
        root.getTableProblemsBuilderList()
                .forEach(problem -> problem.setUnchangedSinceEpoch(
                        epochs.getOrDefault(problem.getTableId(), capture.getChangedAfterEpoch())));
    }

    private boolean isLive(ByteString tableId) {
        return fenced.metadata().findTable(tableId, selection).isPresent();
    }

    /** A restore also creates the unselected views of a table, so it must know which of them to skip. */
    private void addRejectedDefinitions(RootManifest.Builder root) {
        IndexedSchema schema = fenced.metadata().schema();
        List<TableDefinition> candidates = Stream.concat(
                        schema.listViews().stream(),
                        fenced.metadata().rejections().keySet().stream()
                                .flatMap(tableId -> schema.findTable(tableId).stream()))
                .distinct()
                .sorted(SchemaLayers.TABLE_ORDER)
                .toList();
        for (TableDefinition table : candidates) {
            Optional<String> rejection = fenced.metadata().findRejection(table);
            boolean isSelected = isLive(table.getId());
            if (rejection.isPresent()
                    && (isSelected || (table.hasView() && isLive(table.getView().getBaseTableId())))) {
                root.addTableProblemsBuilder()
                        .setTableId(table.getId())
                        .setKeyspace(table.getKeyspace())
                        .setTable(table.getName())
                        .setKind(TableProblem.Kind.DEFINITION_REJECTED)
                        .setDetail(rejection.get())
                        .setPreventsRestore(isSelected);
            }
        }
    }

    private void addNodes(RootManifest.Builder root, List<StoredNode> nodes, Map<HostId, String> missingReasons) {
        Map<String, NodeState> statesByAttemptId = fenced.snapshots().stream()
                .collect(Collectors.toMap(snapshot -> snapshot.attemptId().value(), NodeSnapshot::stateBefore));
        PendingFills pendingFills = new PendingFills(Stream.concat(
                fenced.snapshots().stream().map(NodeSnapshot::stateBefore),
                fenced.truncations().lastStates().stream()));
        SortedMap<HostId, ClusterMember> missingMembers = new TreeMap<>(members);
        for (StoredNode node : nodes) {
            NodeManifest manifest = node.manifest();
            NodeState state = statesByAttemptId.get(manifest.getAttemptId());
            if (state == null || !state.getHostId().equals(manifest.getHostId()) || !isCheckedAgainstSchema(manifest)) {
                throw new BackupFailedException(
                        ReasonCode.INVALID_NODE_MANIFEST,
                        "Node manifest " + node.reference().getKey()
                                + " is not covered by the backup's barrier and schema");
            }
            ClusterMember member = missingMembers.remove(node.getHostId());
            root.addNodes(LossCheck.describeLosses(state)
                    .setNode(member == null ? describeFormerMember(state) : describeMember(member))
                    .setManifest(node.reference())
                    .addAllDataGaps(SavedReplica.findGaps(
                            state, fenced.metadata().response().getPlacementHistory()))
                    .addAllDataGaps(pendingFills.findGaps(node.getHostId()))
                    .setCassandraVersion(manifest.getCassandraVersion())
                    .setAttemptId(manifest.getAttemptId())
                    .setStartEpoch(manifest.getStartEpoch())
                    .setSnapshotEpoch(manifest.getSnapshotEpoch())
                    .setTotalBytes(manifest.getTotalBytes())
                    .setUploadedBytes(manifest.getUploadedBytes())
                    .setRepackedBytes(manifest.getRepackedBytes()));
        }
        missingMembers.forEach((hostId, member) -> root.addMissingNodes(MissingNode.newBuilder()
                .setNode(describeMember(member))
                .setReason(missingReasons.getOrDefault(hostId, "the node had not joined the ring"))));
    }

    /** Compares hashes, because an agent can finish before a retry stores the new layer under another key. */
    private boolean isCheckedAgainstSchema(NodeManifest manifest) {
        return manifest.getBackupId().equals(id.value())
                && fenced.proof().stream()
                        .map(FencedSnapshots.Proof::schema)
                        .allMatch(schema -> SchemaStore.listHashes(schema)
                                        .equals(SchemaStore.listHashes(manifest.getCheckedSchema()))
                                && schema.getEpoch()
                                        == manifest.getCheckedSchema().getEpoch()
                                && schema.getEpoch() >= manifest.getSnapshotEpoch());
    }

    /** The definition from the newest snapshot also describes the files of the older ones. */
    private static Collection<StandaloneTable> collectDroppedTables(List<StoredNode> nodes) {
        Map<ByteString, StandaloneTable> tablesById = new LinkedHashMap<>();
        nodes.stream()
                .map(StoredNode::manifest)
                .sorted(Comparator.comparingLong(NodeManifest::getSnapshotEpoch)
                        .thenComparingLong(NodeManifest::getStartEpoch))
                .flatMap(manifest -> manifest.getDroppedTablesList().stream())
                .forEach(table -> tablesById.put(table.getTable().getId(), table));
        return tablesById.values();
    }

    /** {@code allKeyspaces} adds those that were dropped during the backup, which do not decide its coverage. */
    private void addCoverage(RootManifest.Builder root, List<StoredNode> nodes, List<String> allKeyspaces) {
        Map<HostId, SavedReplica> saved = new HashMap<>();
        root.getNodesList()
                .forEach(node -> saved.put(
                        HostId.fromBytes(node.getNode().getHostId()),
                        new SavedReplica(new Epoch(node.getSnapshotEpoch()), node.getDataGapsList())));
        nodes.stream().filter(node -> !node.manifest().getNodeReady()).forEach(node -> saved.remove(node.getHostId()));
        addLiveKeyspaces(root, saved);
        Set<CoverageLevel> levels = EnumSet.of(
                fenced.metadata().response().getPlacementHistory().getComplete()
                        ? CoverageCheck.getLowestLevel(root.getKeyspaceCoverageList())
                        : CoverageLevel.COVERAGE_LEVEL_INSUFFICIENT);
        Map<ByteString, CoverageLevel> tableLevels = applyReplicaProblems(root, nodes, saved);
        // The coverage of a recovery point is that of the tables which it holds.
        Set<TableId> omittedIds =
                id.isPoint() ? TableProblems.findUncoveredTableIds(root) : RootManifests.getOmittedTableIds(root);
        tableLevels.forEach((tableId, level) -> {
            if (fenced.metadata().findUserTable(tableId, selection).isPresent()
                    && !omittedIds.contains(TableId.fromBytes(tableId))) {
                levels.add(level);
            }
        });
        addDroppedTableProblems(root, nodes, saved);
        root.setCoverage(Collections.min(levels))
                .addAllKeyspaceCoverage(coverageCheck.computeCoverage(
                        allKeyspaces.subList(keyspaces.size(), allKeyspaces.size()), saved))
                .addAllOwnership(coverageCheck.computeOwnership(addUnselectedKeyspaces(allKeyspaces)));
    }

    /** The search for lost data covers the whole cluster, whatever a backup selects. */
    private List<String> addUnselectedKeyspaces(List<String> selected) {
        return Stream.concat(selected.stream(), fenced.metadata().listKeyspaces(TableSelection.ALL).stream())
                .distinct()
                .toList();
    }

    /** Decides which problems of single replicas prevent a restore, and returns the coverage of their tables. */
    private Map<ByteString, CoverageLevel> applyReplicaProblems(
            RootManifest.Builder root, List<StoredNode> nodes, Map<HostId, SavedReplica> saved) {
        List<ByteString> hostIds =
                nodes.stream().map(node -> node.manifest().getHostId()).toList();
        List<TableProblem.Builder> problems = root.getTableProblemsBuilderList().stream()
                .filter(problem -> TableProblems.REPLICA_KINDS.contains(problem.getKind()))
                .toList();
        TableCoverage coverage = new TableCoverage(coverageCheck, nodes, saved);
        for (TableProblem.Builder problem : problems) {
            BitSet nodeIndexes = BitSet.valueOf(problem.getNodeBitmap().toByteArray());
            nodeIndexes.set(hostIds.indexOf(problem.getHostId()));
            coverage.excludeNodes(problem.getTableId(), problem.getKeyspace(), nodeIndexes);
        }
        Map<ByteString, CoverageLevel> levels = coverage.computeLevels();
        problems.forEach(problem -> problem.setPreventsRestore(
                levels.get(problem.getTableId()) == CoverageLevel.COVERAGE_LEVEL_INSUFFICIENT));
        return levels;
    }

    /** A node that had already dropped a table at its snapshot does not count toward that table's coverage. */
    private void addDroppedTableProblems(
            RootManifest.Builder root, List<StoredNode> nodes, Map<HostId, SavedReplica> saved) {
        SetMultimap<ByteString, HostId> holders = HashMultimap.create();
        nodes.forEach(node -> node.manifest()
                .getDroppedTablesList()
                .forEach(dropped -> holders.put(dropped.getTable().getId(), node.getHostId())));
        List<TableDefinition> tables = root.getDroppedTablesList().stream()
                .map(StandaloneTable::getTable)
                .toList();
        TableCoverage coverage = new TableCoverage(coverageCheck, nodes, saved);
        for (TableDefinition table : tables) {
            BitSet nodeIndexes = new BitSet();
            for (int index = 0; index < nodes.size(); index++) {
                HostId hostId = nodes.get(index).getHostId();
                nodeIndexes.set(index, saved.containsKey(hostId) && !holders.containsEntry(table.getId(), hostId));
            }
            if (!nodeIndexes.isEmpty()) {
                coverage.excludeNodes(table.getId(), table.getKeyspace(), nodeIndexes);
            }
        }
        Map<ByteString, CoverageLevel> levels = coverage.computeLevels();
        for (TableDefinition table : tables) {
            if (levels.get(table.getId()) == CoverageLevel.COVERAGE_LEVEL_INSUFFICIENT) {
                root.addTableProblemsBuilder()
                        .setTableId(table.getId())
                        .setKeyspace(table.getKeyspace())
                        .setTable(table.getName())
                        .setKind(TableProblem.Kind.DROPPED_BEFORE_SNAPSHOT)
                        .setDetail("it was dropped during the backup, and too few replicas had it at their snapshots")
                        .setPreventsRestore(true);
            }
        }
    }

    /** A node whose roles were copied is saved for system_auth only, and its gaps are unknown. */
    private void addLiveKeyspaces(RootManifest.Builder root, Map<HostId, SavedReplica> saved) {
        Map<HostId, SavedReplica> savedWithCopies = new HashMap<>(saved);
        SavedReplica copied =
                new SavedReplica(new Epoch(fenced.metadata().response().getEpoch()), List.of(SavedReplica.UNCHECKED));
        root.getRoleCopiesList().forEach(copy -> savedWithCopies.put(HostId.fromBytes(copy.getHostId()), copied));
        keyspaces.stream()
                .collect(Collectors.partitioningBy(
                        name -> root.getRoleCopiesCount() > 0 && name.equals(SystemKeyspaces.AUTH)))
                .forEach((hasCopies, names) -> root.addAllKeyspaceCoverage(
                        coverageCheck.computeCoverage(names, hasCopies ? savedWithCopies : saved)));
    }

    private static RingNode.Builder describeMember(ClusterMember member) {
        return RingNode.newBuilder()
                .setHostId(member.getHostId())
                .setAddress(member.getAddress())
                .setDatacenter(member.getDatacenter())
                .setRack(member.getRack())
                .addAllTokens(member.getTokensList());
    }

    private static RingNode.Builder describeFormerMember(NodeState state) {
        return RingNode.newBuilder()
                .setHostId(state.getHostId())
                .setAddress(state.getAddress())
                .setDatacenter(state.getDatacenter())
                .setRack(state.getRack());
    }
}
