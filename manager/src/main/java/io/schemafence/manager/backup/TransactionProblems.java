package io.schemafence.manager.backup;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.format.TableProblem.Kind;
import io.schemafence.protocol.plugin.FinishTransactionsResponse;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.UnfinishedTable;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Derives the problems that the transaction barrier leaves. One failure can concern every table on every node, so a table
 * has one problem of each kind, with a bitmap of the nodes.
 */
final class TransactionProblems {
    private static final FinishTransactionsResponse NO_ANSWER = FinishTransactionsResponse.newBuilder()
            .setAccordFailure("the agent did not run Accord's sync point")
            .build();

    private record Key(ByteString tableId, Kind kind) {}

    /** {@code reason} is that of {@code firstNode}. */
    private record Failure(TableDefinition table, Kind kind, StoredNode firstNode, String reason, BitSet nodeIndexes) {}

    private final Map<Key, Failure> failures = new LinkedHashMap<>();
    private final BackupTables tables;
    private final FencedSnapshots fenced;
    private final List<StoredNode> nodes;

    TransactionProblems(BackupTables tables, FencedSnapshots fenced, List<StoredNode> nodes) {
        this.tables = tables;
        this.fenced = fenced;
        this.nodes = nodes;
    }

    List<TableProblem> findProblems() {
        Set<ByteString> hostIdsWithTransactions = fenced.snapshots().stream()
                .map(NodeSnapshot::stateBefore)
                .filter(NodeState::hasTransactionUse)
                .map(NodeState::getHostId)
                .collect(Collectors.toSet());
        BitSet accordFailures = new BitSet();
        BitSet paxosFailures = new BitSet();
        for (int index = 0; index < nodes.size(); index++) {
            StoredNode node = nodes.get(index);
            FinishTransactionsResponse answer = getAnswer(index);
            accordFailures.set(index, !answer.getAccordFailure().isEmpty());
            paxosFailures.set(
                    index,
                    !fenced.transactionAnswers().containsKey(node.getHostId())
                            && hostIdsWithTransactions.contains(node.manifest().getHostId()));
            addUnfinishedTables(answer.getUnfinishedAccordTablesList(), Kind.ACCORD_TABLE, index);
            addUnfinishedTables(answer.getUnfinishedPaxosTablesList(), Kind.UNFINISHED_TRANSACTIONS, index);
        }
        if (!accordFailures.isEmpty()) {
            addFailures(
                    fenced.metadata().response().getAccordTableIdsList(),
                    Kind.ACCORD_TABLE,
                    getAnswer(accordFailures.nextSetBit(0)).getAccordFailure(),
                    accordFailures);
        }
        if (!paxosFailures.isEmpty()) {
            addFailures(
                    tables.listIds(),
                    Kind.UNFINISHED_TRANSACTIONS,
                    "the agent did not finish the Paxos proposals",
                    paxosFailures);
        }
        return failures.values().stream()
                .map(TransactionProblems::createProblem)
                .toList();
    }

    private FinishTransactionsResponse getAnswer(int nodeIndex) {
        return fenced.transactionAnswers().getOrDefault(nodes.get(nodeIndex).getHostId(), NO_ANSWER);
    }

    private void addUnfinishedTables(List<UnfinishedTable> unfinished, Kind kind, int nodeIndex) {
        BitSet nodeIndexes = new BitSet();
        nodeIndexes.set(nodeIndex);
        unfinished.forEach(table -> addFailures(List.of(table.getTableId()), kind, table.getReason(), nodeIndexes));
    }

    private void addFailures(Collection<ByteString> tableIds, Kind kind, String reason, BitSet nodeIndexes) {
        StoredNode firstNode = nodes.get(nodeIndexes.nextSetBit(0));
        for (ByteString tableId : tableIds) {
            TableDefinition table = tables.findTable(tableId).orElse(null);
            if (table != null) {
                failures.computeIfAbsent(
                                new Key(tableId, kind),
                                key -> new Failure(table, kind, firstNode, reason, new BitSet()))
                        .nodeIndexes()
                        .or(nodeIndexes);
            }
        }
    }

    private static TableProblem createProblem(Failure failure) {
        int otherCount = failure.nodeIndexes().cardinality() - 1;
        return TableProblem.newBuilder()
                .setTableId(failure.table().getId())
                .setKeyspace(failure.table().getKeyspace())
                .setTable(failure.table().getName())
                .setKind(failure.kind())
                .setDetail("node " + failure.firstNode().getHostId()
                        + (otherCount > 0 ? " and " + otherCount + " more" : "")
                        + " may lack acknowledged transactions: " + failure.reason())
                .setHostId(failure.firstNode().manifest().getHostId())
                .setNodeBitmap(ByteString.copyFrom(failure.nodeIndexes().toByteArray()))
                .build();
    }
}
