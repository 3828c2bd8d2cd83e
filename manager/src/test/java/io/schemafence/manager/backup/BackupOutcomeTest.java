package io.schemafence.manager.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.fill.RestoreProtocol;
import io.schemafence.protocol.format.BarrierProof;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.DataGapReport;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.SchemaReference;
import io.schemafence.protocol.format.StandaloneTable;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableFinding;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.plugin.FinishTransactionsResponse;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.PlacementHistory;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.UnrestorableTables;
import io.schemafence.repository.manifest.RootManifests;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** From three replicas' manifests to the root manifest and the status. */
class BackupOutcomeTest {
    private static final BackupId ID = BackupId.generate();
    private static final SchemaReference SCHEMA =
            SchemaReference.newBuilder().setEpoch(10).build();
    private static final TableDefinition ORDERS = createTable(1, "orders");

    private final ClusterSchema.Builder schema =
            ClusterSchema.newBuilder().addTables(ORDERS).addTables(createTable(3, "items"));
    private final CaptureSchemaResponse.Builder capture = CaptureSchemaResponse.newBuilder();
    private final List<NodeManifest.Builder> manifests = new ArrayList<>();
    private final List<NodeSnapshot> snapshots = new ArrayList<>();
    private final Map<HostId, FinishTransactionsResponse> transactionAnswers = new HashMap<>();
    private List<TableSelection> scheduledSelections = List.of(TableSelection.ALL);

    @BeforeEach
    void createNodes() {
        PlacementHistory.Builder history = capture.getPlacementHistoryBuilder().setComplete(true);
        history.addPlacementsBuilder()
                .addKeyspaces("shop")
                .putReplicationFactors("", 3)
                .addRangesBuilder()
                .addAllNodeIndexes(List.of(0, 1, 2))
                .setRange(TokenRange.newBuilder().setStart(Long.MIN_VALUE).setEnd(Long.MAX_VALUE));
        for (int index = 0; index < 3; index++) {
            ByteString hostId = new HostId(new UUID(0, index)).toBytes();
            AttemptId attemptId = AttemptId.generate();
            NodeState state = NodeState.newBuilder()
                    .setPluginProtocolVersion(RestoreProtocol.VERSION)
                    .setDataGaps(DataGapReport.newBuilder().setEpoch(1))
                    .setHostId(hostId)
                    .build();
            capture.addMembersBuilder().setHostId(hostId);
            history.addNodesBuilder().setHostId(hostId);
            snapshots.add(new NodeSnapshot("node" + index, attemptId, new Epoch(9), state, state));
            manifests.add(NodeManifest.newBuilder()
                    .setBackupId(ID.value())
                    .setAttemptId(attemptId.value())
                    .setHostId(hostId)
                    .setSnapshotEpoch(9)
                    .setNodeReady(true)
                    .setCheckedSchema(SCHEMA));
        }
    }

    @Test
    void headerMismatchMakesOnlyItsTableUnrestorable() {
        manifests.forEach(manifest -> manifest.addHeaderMismatches(createFinding(ORDERS)));

        BackupOutcome outcome = decideOutcome(false);

        assertThat(outcome.status()).isEqualTo(BackupStatus.INCOMPLETE);
        assertThat(outcome.reason()).isEqualTo(new Reason(ReasonCode.HEADER_MISMATCH, "Table shop.orders: detail"));
        assertThat(outcome.unrestorableTables().reasonsByGlob())
                .isEqualTo(Map.of("shop.orders", ReasonCode.HEADER_MISMATCH));
    }

    @Test
    void ambiguousFilterFromAnEarlierPluginAsksForAnUpgrade() {
        schema.addTablesBuilder()
                .mergeFrom(createTable(4, "open"))
                .getViewBuilder()
                .setBaseTableId(ORDERS.getId())
                .setWhereClause("v IN ('a', 'b')");

        assertThat(decideOutcome(false).reason().message())
                .contains("shop.open", "upgrade the agents")
                .doesNotContain("create the view");
    }

    @Test
    void insufficientCoverageOfEveryKeyspaceLeavesNoTableRestorable() {
        manifests.subList(1, 3).clear();
        assertThat(decideOutcome(false).unrestorableTables())
                .isEqualTo(UnrestorableTables.ofAllTables(ReasonCode.INSUFFICIENT_COVERAGE));
    }

    @Test
    void unfinishedTableDecidesTheStatusAndDroppedTableDoesNot() {
        TableDefinition dropped = createTable(2, "dropped");
        manifests.forEach(manifest ->
                manifest.addDroppedTables(StandaloneTable.newBuilder().setTable(dropped)));
        manifests.get(0).addHeaderMismatches(createFinding(dropped)).addFillingTables(createFinding(ORDERS));
        BackupOutcome outcome = decideOutcome(false);
        assertThat(outcome.status()).isEqualTo(BackupStatus.INCOMPLETE);
        assertThat(outcome.unrestorableTables().reasonsByGlob())
                .isEqualTo(Map.of("shop.orders", ReasonCode.RESTORE_UNFINISHED));
        assertThat(outcome.manifest().getTableProblemsList())
                .allMatch(TableProblem::getPreventsRestore)
                .map(TableProblem::getTable)
                .containsExactly("dropped", "orders");
    }

    @Test
    void corruptFileRemovesItsNodeFromTheCoverage() {
        manifests.get(0).addCorruptSstables(createFinding(ORDERS));
        assertThat(decideOutcome(false).status()).isEqualTo(BackupStatus.RESTORABLE);
        assertThat(decideOutcome(true).status()).isEqualTo(BackupStatus.INCOMPLETE);
        manifests.get(1).setNodeReady(false);
        assertThat(decideOutcome(false).reason().code()).isEqualTo(ReasonCode.CORRUPT_SOURCE_FILE);
    }

    @Test
    void tableThatAPointOmitsOnAMajorityIsNamedAndDoesNotLowerTheCoverage() {
        manifests.get(0).addUnsavedTableIds(ORDERS.getId());
        assertThat(decideOutcome(false).status()).isEqualTo(BackupStatus.RESTORABLE);
        assertThat(decideOutcome(false).manifest().getCoverage()).isEqualTo(CoverageLevel.COVERAGE_LEVEL_QUORUM);

        manifests.get(2).addUnsavedTableIds(ORDERS.getId());
        BackupOutcome outcome = decideOutcome(false);

        assertThat(outcome.unrestorableTables().reasonsByGlob())
                .isEqualTo(Map.of("shop.orders", ReasonCode.OMITTED_FROM_POINT));
        assertThat(RootManifests.getOmittedTableIds(outcome.manifest()))
                .containsExactly(TableId.fromBytes(ORDERS.getId()));
        assertThat(outcome.isFinal(true)).isTrue();
    }

    @Test
    void problemOfOneTableOnEveryReplicaDoesNotLowerTheCoverageOfAPoint() {
        assignPointId();
        capture.addAccordTableIds(ORDERS.getId());

        BackupOutcome outcome = decideOutcome(false);

        assertThat(outcome.lacksCoverage(false)).isFalse();
        assertThat(outcome.unrestorableTables().reasonsByGlob()).containsOnlyKeys("shop.orders");
    }

    @Test
    void pointIsRestorableWithoutATableThatNoScheduleSelects() {
        assignPointId();
        scheduledSelections = List.of(
                new TableSelection(List.of(), List.of("*.orders")), new TableSelection(List.of("web.*"), List.of()));
        manifests.forEach(
                manifest -> manifest.addUnsavedTableIds(ORDERS.getId()).addFillingTables(createFinding(ORDERS)));

        BackupOutcome outcome = decideOutcome(false);

        assertThat(outcome.status()).isEqualTo(BackupStatus.RESTORABLE);
        assertThat(RootManifests.getSelection(outcome.manifest()).matches("shop", "orders"))
                .isFalse();
    }

    private void assignPointId() {
        Random random = new Random(1);
        BackupId id = BackupId.generatePoint(SessionId.generate(Instant.EPOCH, random), Instant.EPOCH, random);
        manifests.forEach(manifest -> manifest.setBackupId(id.value()));
    }

    @Test
    void accordTableIsNamedAndGivesIncomplete() {
        capture.addAccordTableIds(ORDERS.getId());
        assertThat(decideOutcome(false).status()).isEqualTo(BackupStatus.INCOMPLETE);
        assertThat(decideOutcome(false).reason().message()).contains("shop.orders", "Accord");
    }

    @Test
    void accordTableIsRestorableOnceAQuorumHasFinishedItsTransactions() {
        capture.addAccordTableIds(ORDERS.getId());
        transactionAnswers.put(new HostId(new UUID(0, 0)), FinishTransactionsResponse.getDefaultInstance());
        assertThat(decideOutcome(false).status()).isEqualTo(BackupStatus.INCOMPLETE);
        transactionAnswers.put(new HostId(new UUID(0, 1)), FinishTransactionsResponse.getDefaultInstance());
        assertThat(decideOutcome(false).status()).isEqualTo(BackupStatus.RESTORABLE);
    }

    @Test
    void manifestFromAfterTheBarrierOrTheSchemaIsRefused() {
        manifests.get(0).setSnapshotEpoch(11);
        assertThatThrownBy(() -> decideOutcome(false)).hasMessageContaining("not covered");
        manifests.get(0).setSnapshotEpoch(9).setAttemptId("later");
        assertThatThrownBy(() -> decideOutcome(false)).hasMessageContaining("not covered");
    }

    private BackupOutcome decideOutcome(boolean requireAllReplicas) {
        FencedSnapshots fenced = new FencedSnapshots(
                snapshots,
                new CapturedMetadata(schema.build(), capture.build()),
                Optional.of(new FencedSnapshots.Proof(
                        BarrierProof.newBuilder().setEpoch(10).build(), SCHEMA)),
                "",
                new TruncationWatch.Result(Set.of(), Set.of(), List.of()),
                transactionAnswers,
                Map.of(),
                List.of());
        List<StoredNode> nodes = manifests.stream()
                .map(manifest -> new StoredNode(BlobReference.getDefaultInstance(), manifest.build()))
                .toList();
        return BackupOutcome.decideOutcome(
                new RootManifestAssembler(
                                BackupId.parse(manifests.get(0).getBackupId()),
                                TableSelection.unite(scheduledSelections),
                                fenced,
                                List.of())
                        .assembleManifest(nodes, Map.of(), List.of()),
                requireAllReplicas,
                fenced);
    }

    private static TableFinding createFinding(TableDefinition table) {
        return TableFinding.newBuilder()
                .setTableId(table.getId())
                .setDetail("detail")
                .build();
    }

    private static TableDefinition createTable(int number, String name) {
        return TableDefinition.newBuilder()
                .setId(new TableId(new UUID(1, number)).toBytes())
                .setKeyspace("shop")
                .setName(name)
                .build();
    }
}
