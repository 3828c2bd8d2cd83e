package io.schemafence.manager.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.schemafence.manager.backup.TruncationCheck.NodeStates;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.NodeState;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunningTruncationsTest {
    private static final TableId TABLE = new TableId(new UUID(0, 1));

    private final NodeState.Builder coordinator = createState(1);
    private final NodeState.Builder replica = createState(2);

    @Test
    void recordsOfSimilarAgeArePendingUntilTheRoundAfterTheAnswer() {
        addRecord(coordinator, 5_000);
        addRecord(replica, 5_100);
        addRequest(2);
        RunningTruncations statements = readTwoRounds();
        assertThat(statements.findPendingTables(getStates())).containsExactly(TABLE);

        coordinator.getCoordinatedTruncationsBuilder().clearRequests();
        assertThat(statements.findPendingTables(getStates())).containsExactly(TABLE);
        assertThat(statements.removeAnswered(getStates()).findPendingTables(getStates()))
                .isEmpty();
    }

    @Test
    void statementThatNoNodeHasAnsweredIsAwaitedWithoutARecord() {
        addRequest(1);
        addRequest(2);
        assertThat(readTwoRounds().areAllRecorded(getStates())).isFalse();
    }

    @Test
    void requestToANodeWithoutASnapshotNeedsNoSecondRound() {
        addRequest(3);
        addRecord(coordinator, 61_000);
        RunningTruncations statements = RunningTruncations.findStatements(getStates());
        assertThat(statements.areAllRecorded(getStates())).isTrue();
        assertThat(statements.findPendingTables(getStates())).isEmpty();
    }

    @Test
    void distantRecordsArePendingOnlyWhileACoordinatorCannotBeAsked() {
        addRecord(coordinator, 20_000);
        addRecord(replica, 23_000);
        assertThat(readTwoRounds().findPendingTables(getStates())).isEmpty();

        replica.getCoordinatedTruncationsBuilder().setLiveNodeCount(3);
        assertThat(readTwoRounds().findPendingTables(getStates())).containsExactly(TABLE);
        replica.clearCoordinatedTruncations();
        assertThat(readTwoRounds().findPendingTables(getStates())).containsExactly(TABLE);
    }

    @ParameterizedTest
    @CsvSource({"a/1, 23000, false", "a/2, 23000, true", "b/1, 23000, true", "a/1, 24000, true"})
    void distantRecordsOfOneStatementNeedNoCoordinator(String statement, long answeredAgeMillis, boolean isPending) {
        replica.getCoordinatedTruncationsBuilder().setLiveNodeCount(3);
        addRecord(coordinator, 20_000);
        addAnswer(coordinator, 20_000, "a/1");
        addRecord(replica, 23_000);
        addAnswer(replica, answeredAgeMillis, statement);

        assertThat(readTwoRounds().findPendingTables(getStates())).isEqualTo(isPending ? Set.of(TABLE) : Set.of());
    }

    private static void addAnswer(NodeState.Builder state, long ageMillis, String statement) {
        state.getCoordinatedTruncationsBuilder()
                .addAnsweredBuilder()
                .setTableId(TABLE.toBytes())
                .setTruncatedAtMillis(-ageMillis)
                .setStatement(statement);
    }

    private RunningTruncations readTwoRounds() {
        return RunningTruncations.findStatements(getStates()).removeAnswered(getStates());
    }

    private List<NodeStates> getStates() {
        return Stream.of(coordinator.build(), replica.build())
                .map(state -> new NodeStates(state, state, state))
                .toList();
    }

    private void addRequest(int targetNumber) {
        coordinator
                .getCoordinatedTruncationsBuilder()
                .addRequestsBuilder()
                .setStatementId(7)
                .setTargetHostId(getHostId(targetNumber));
    }

    private static void addRecord(NodeState.Builder state, long ageMillis) {
        state.addTruncationsBuilder().setTableId(TABLE.toBytes()).setTruncatedAtMillis(-ageMillis);
    }

    private static NodeState.Builder createState(int number) {
        NodeState.Builder state = NodeState.newBuilder().setHostId(getHostId(number));
        state.getCoordinatedTruncationsBuilder().setLiveNodeCount(2);
        return state;
    }

    private static ByteString getHostId(int number) {
        return new HostId(new UUID(0, number)).toBytes();
    }
}
