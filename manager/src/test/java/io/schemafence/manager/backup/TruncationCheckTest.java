package io.schemafence.manager.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.manager.backup.TruncationCheck.NodeStates;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.TruncationRecord;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TruncationCheckTest {
    private static final TableId TABLE = new TableId(new UUID(0, 1));
    private static final NodeState NEVER_TRUNCATED = NodeState.getDefaultInstance();

    @Test
    void newOrChangedRecordIsATruncationButARemovedOneIsADrop() {
        assertThat(TruncationCheck.findTruncatedTables(
                        List.of(new NodeStates(NEVER_TRUNCATED, NEVER_TRUNCATED, createState(5, 0)))))
                .containsExactly(TABLE);
        assertThat(TruncationCheck.findTruncatedTables(
                        List.of(new NodeStates(NEVER_TRUNCATED, createState(9, 0), createState(5, 0)))))
                .containsExactly(TABLE);
        assertThat(TruncationCheck.findTruncatedTables(
                        List.of(new NodeStates(NEVER_TRUNCATED, createState(5, 0), NEVER_TRUNCATED))))
                .isEmpty();
    }

    @Test
    void truncationIsPendingWhileAnotherNodeHasNoRecordOrAnOlderOne() {
        assertThat(findPending(createState(0, 500), NEVER_TRUNCATED)).containsExactly(TABLE);
        assertThat(findPending(createState(0, 500), createState(0, 5_000))).containsExactly(TABLE);
    }

    @Test
    void finishedOrTimedOutTruncationIsNotPendingWhateverTheClockSkew() {
        assertThat(findPending(createState(0, 500), createState(3_600_000, 600)))
                .isEmpty();
        assertThat(findPending(createState(0, 61_000), NEVER_TRUNCATED)).isEmpty();
    }

    private static Set<TableId> findPending(NodeState... states) {
        return TruncationCheck.findPendingTruncations(Stream.of(states)
                .map(state -> new NodeStates(NEVER_TRUNCATED, state, state))
                .toList());
    }

    private static NodeState createState(long truncatedAtMillis, long ageMillis) {
        return NodeState.newBuilder()
                .setClockMillis(truncatedAtMillis + ageMillis)
                .addTruncations(TruncationRecord.newBuilder()
                        .setTableId(TABLE.toBytes())
                        .setTruncatedAtMillis(truncatedAtMillis))
                .build();
    }
}
