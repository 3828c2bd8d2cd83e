package io.schemafence.manager.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.schemafence.manager.GeneratedRing;
import io.schemafence.protocol.fill.RestoreProtocol;
import io.schemafence.protocol.format.BarrierProof;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.DataGapReport;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SchemaReference;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.plugin.FinishTransactionsResponse;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.TransactionUse;
import io.schemafence.protocol.plugin.UnfinishedTable;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.UnrestorableTables;
import io.schemafence.repository.coverage.SavedCoverage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Failures that affect every table of a node, on a ring in which any three consecutive nodes share a range. */
class LargeRingOutcomeTest {
    private static final int NODE_COUNT = 120;
    private static final int TABLE_COUNT = 9_000;

    private final CaptureSchemaResponse capture = GeneratedRing.generateMetadata("node", NODE_COUNT, TABLE_COUNT);
    private final ClusterSchema schema = capture.getSchemaDifference().getSchema();
    private final TableDefinition table = schema.getTables(100);
    private final Map<HostId, FinishTransactionsResponse> answers = new HashMap<>();

    @BeforeEach
    void finishAllTransactions() {
        for (int index = 0; index < NODE_COUNT; index++) {
            answers.put(getHostId(index), FinishTransactionsResponse.getDefaultInstance());
        }
    }

    @Test
    void nodesWithoutAnswerThatShareNoRangeLeaveAQuorumButDoNotCountInARestore() {
        answers.remove(getHostId(10));
        answers.remove(getHostId(100));

        BackupOutcome outcome = decideOutcome();

        assertThat(outcome.status()).isEqualTo(BackupStatus.RESTORABLE);
        assertThat(findRangesAtRisk(outcome.manifest(), 11)).isNotEmpty();
        assertThat(findRangesAtRisk(outcome.manifest(), 101)).isNotEmpty();
        assertThat(findRangesAtRisk(outcome.manifest(), 50)).isEmpty();
    }

    @Test
    void secondReplicaOfOneTableMakesOnlyThatTableUnrestorable() {
        answers.remove(getHostId(100));
        answers.put(
                getHostId(101),
                FinishTransactionsResponse.newBuilder()
                        .addUnfinishedPaxosTables(UnfinishedTable.newBuilder().setTableId(table.getId()))
                        .build());

        assertThat(decideOutcome().unrestorableTables().reasonsByGlob())
                .isEqualTo(Map.of(table.getKeyspace() + "." + table.getName(), ReasonCode.UNFINISHED_TRANSACTIONS));
    }

    @Test
    void failureOfEveryNodeGivesOneProblemPerTable() {
        answers.clear();

        BackupOutcome outcome = decideOutcome();

        assertThat(outcome.unrestorableTables())
                .isEqualTo(UnrestorableTables.ofAllTables(ReasonCode.UNFINISHED_TRANSACTIONS));
        assertThat(outcome.manifest().getTableProblemsCount()).isEqualTo(TABLE_COUNT);
        assertThat(outcome.manifest().getTableProblemsList()).allMatch(TableProblem::getPreventsRestore);
        assertThat(outcome.manifest().getTableProblems(0).getDetail()).contains(getHostId(0) + " and 119 more");
    }

    private List<TokenRange> findRangesAtRisk(RootManifest root, int excludedIndex) {
        return SavedCoverage.findRangesAtRisk(
                root, table.getKeyspace(), TableId.fromBytes(table.getId()), Set.of(getHostId(excludedIndex)));
    }

    private HostId getHostId(int index) {
        return HostId.fromBytes(capture.getMembers(index).getHostId());
    }

    private BackupOutcome decideOutcome() {
        BackupId id = BackupId.generate();
        List<NodeSnapshot> snapshots = new ArrayList<>();
        List<StoredNode> nodes = new ArrayList<>();
        for (int index = 0; index < NODE_COUNT; index++) {
            ByteString hostId = getHostId(index).toBytes();
            AttemptId attemptId = AttemptId.generate();
            NodeState state = NodeState.newBuilder()
                    .setHostId(hostId)
                    .setPluginProtocolVersion(RestoreProtocol.VERSION)
                    .setDataGaps(DataGapReport.newBuilder().setEpoch(1))
                    .setTransactionUse(TransactionUse.getDefaultInstance())
                    .build();
            snapshots.add(new NodeSnapshot("node" + index, attemptId, new Epoch(1), state, state));
            nodes.add(new StoredNode(
                    BlobReference.getDefaultInstance(),
                    NodeManifest.newBuilder()
                            .setBackupId(id.value())
                            .setAttemptId(attemptId.value())
                            .setHostId(hostId)
                            .setNodeReady(true)
                            .build()));
        }
        FencedSnapshots fenced = new FencedSnapshots(
                snapshots,
                new CapturedMetadata(schema, capture),
                Optional.of(new FencedSnapshots.Proof(
                        BarrierProof.getDefaultInstance(), SchemaReference.getDefaultInstance())),
                "",
                new TruncationWatch.Result(Set.of(), Set.of(), List.of()),
                answers,
                Map.of(),
                List.of());
        RootManifest root = new RootManifestAssembler(id, TableSelection.ALL, fenced, List.of())
                .assembleManifest(nodes, Map.of(), List.of());
        return BackupOutcome.decideOutcome(root, false, fenced);
    }
}
