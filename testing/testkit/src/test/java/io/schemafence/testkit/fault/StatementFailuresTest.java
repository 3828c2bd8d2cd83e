package io.schemafence.testkit.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import io.schemafence.testkit.workload.Operation;
import io.schemafence.testkit.workload.Operation.Kind;
import io.schemafence.testkit.workload.Operation.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatementFailuresTest {
    private final StatementFailures failures = new StatementFailures();

    @Test
    void onlyAnOverlappingNodeFaultExplainsAFailure() {
        failures.recordError(10, "WriteTimeoutException");

        assertThat(findUnexplained(createOperation(Kind.INSERT, "", 10, Outcome.UNKNOWN)))
                .singleElement()
                .asString()
                .contains("WriteTimeoutException");
        assertThat(findUnexplained(createOperation(Kind.ADD_COLUMN, "added1", 201, Outcome.UNKNOWN)))
                .hasSize(1);
        assertThat(findUnexplained(createOperation(Kind.INSERT, "", 98, Outcome.UNKNOWN)))
                .isEmpty();
        assertThat(findUnexplained(createOperation(Kind.INSERT, "", 20, Outcome.ACKNOWLEDGED)))
                .isEmpty();
    }

    @Test
    void nodeFaultDoesNotExplainAWriteBlock() {
        failures.recordError(
                150, "Trigger class schemafence.WritesAreBlockedWhileARestoreReplacesThisTable couldn't be found");

        assertThat(findUnexplained(createOperation(Kind.INSERT, "", 150, Outcome.UNKNOWN)))
                .hasSize(1);
    }

    @Test
    void dropExplainsOnlyTheWritesToItsTargetThatItOverlaps() {
        Operation drop = createOperation(Kind.DROP_COLUMN, "added1", 12, Outcome.ACKNOWLEDGED);

        assertThat(findUnexplained(drop, createOperation(Kind.INSERT, "added1", 10, Outcome.UNKNOWN)))
                .isEmpty();
        assertThat(findUnexplained(drop, createOperation(Kind.INSERT, "added1", 1, Outcome.UNKNOWN)))
                .hasSize(1);
        assertThat(findUnexplained(drop, createOperation(Kind.INSERT, "", 10, Outcome.UNKNOWN)))
                .hasSize(1);
        assertThat(findUnexplained(drop.withOutcome(17, Outcome.UNKNOWN))).hasSize(1);
    }

    @Test
    void creationExplainsOnlyAnUnknownNameSoonAfterIt() {
        Operation creation = createOperation(Kind.ADD_COLUMN, "added1", 1, Outcome.ACKNOWLEDGED);
        failures.recordError(10, "WriteFailureException with the reason codes [0]");
        failures.recordError(20, "WriteFailureException with the reason codes [0, 2]");
        failures.recordError(6_000_000, "WriteFailureException with the reason codes [0]");

        assertThat(findUnexplained(creation, createOperation(Kind.INSERT, "added1", 10, Outcome.UNKNOWN)))
                .isEmpty();
        assertThat(findUnexplained(
                        creation,
                        createOperation(Kind.INSERT, "", 10, Outcome.UNKNOWN),
                        createOperation(Kind.INSERT, "added1", 20, Outcome.UNKNOWN),
                        createOperation(Kind.INSERT, "added1", 6_000_000, Outcome.UNKNOWN)))
                .hasSize(3);
    }

    private List<String> findUnexplained(Operation... operations) {
        return failures.findUnexplained(List.of(operations), ImmutableRangeSet.of(Range.closed(100L, 200L)));
    }

    private static Operation createOperation(Kind kind, String column, long startMicros, Outcome outcome) {
        return new Operation(kind, "workload0.table0", column, 0, 0, 1, startMicros, startMicros + 5, outcome);
    }
}
