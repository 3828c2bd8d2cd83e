package io.schemafence.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.testkit.checker.TableContent.RowKey;
import io.schemafence.testkit.workload.Operation;
import io.schemafence.testkit.workload.Operation.Kind;
import io.schemafence.testkit.workload.Operation.Outcome;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TableCheckerTest {
    private static final BackupWindow WINDOW = new BackupWindow(100, 200, false);
    private static final Set<String> COLUMNS = Set.of("version", "payload");
    private static final RowKey KEY = new RowKey(1, 2);
    private static final TableContent EMPTY = new TableContent(COLUMNS, Map.of());
    private static final Operation OLD_INSERT = createOperation(Kind.INSERT, 10);
    private static final Operation NEW_INSERT = createOperation(Kind.INSERT, 20);

    @Test
    void reportsMissingRow() {
        assertThat(findViolations(EMPTY, OLD_INSERT)).containsExactly(Violation.Kind.MISSING_ROW);
        assertThat(findViolations(EMPTY, createOperation(Kind.DELETE_ROW, 5), OLD_INSERT))
                .containsExactly(Violation.Kind.MISSING_ROW);
        assertThat(findViolations(EMPTY, createOperation(Kind.TRUNCATE, 5), OLD_INSERT))
                .containsExactly(Violation.Kind.MISSING_ROW);
        assertThat(findViolations(EMPTY, OLD_INSERT, createOperation(Kind.DELETE_ROW, 210)))
                .containsExactly(Violation.Kind.MISSING_ROW);
        assertThat(findViolations(EMPTY, OLD_INSERT, createOperation(Kind.TRUNCATE, 150)))
                .isEmpty();
    }

    @Test
    void reportsStaleValue() {
        assertThat(findViolations(createContent(OLD_INSERT), OLD_INSERT, NEW_INSERT))
                .containsExactly(Violation.Kind.STALE_VALUE);
    }

    @Test
    void acceptsOlderValueOnlyIfTheNewerWriteMayHaveBeenTruncated() {
        assertThat(findViolations(
                        createContent(OLD_INSERT), OLD_INSERT, NEW_INSERT, createOperation(Kind.TRUNCATE, 30)))
                .isEmpty();
        assertThat(findViolations(
                        createContent(OLD_INSERT), OLD_INSERT, createOperation(Kind.TRUNCATE, 15), NEW_INSERT))
                .containsExactly(Violation.Kind.STALE_VALUE);
    }

    @Test
    void reportsMixOfReplicasFromBeforeAndAfterTruncation() {
        Operation truncation = createOperation(Kind.TRUNCATE, 150);
        assertThat(findViolations(
                        createContent(OLD_INSERT), OLD_INSERT, createOperation(Kind.DELETE_ROW, 20), truncation))
                .containsExactly(Violation.Kind.DELETED_VALUE);
        assertThat(findViolations(createContent(OLD_INSERT), OLD_INSERT, NEW_INSERT, truncation))
                .containsExactly(Violation.Kind.STALE_VALUE);
    }

    @Test
    void failedTruncationExposesOlderValuesOnlyUntilItsTimeout() {
        Operation recent = createOperation(Kind.TRUNCATE, 15).withOutcome(16, Outcome.UNKNOWN);
        Operation expired = createOperation(Kind.TRUNCATE, -60_000_000).withOutcome(0, Outcome.UNKNOWN);
        assertThat(findViolations(createContent(OLD_INSERT), OLD_INSERT, recent, NEW_INSERT))
                .isEmpty();
        assertThat(findViolations(createContent(OLD_INSERT), expired, OLD_INSERT, NEW_INSERT))
                .containsExactly(Violation.Kind.STALE_VALUE);
    }

    @Test
    void failedTruncationExcusesOnlyWhatANodeHasDiscarded() {
        Operation failed = createOperation(Kind.TRUNCATE, 2_000).withOutcome(3_000, Outcome.UNKNOWN);
        List<Operation> operations = List.of(
                OLD_INSERT, failed, createOperation(Kind.INSERT, 5_500), createOperation(Kind.TRUNCATE, 30_000));

        // The times are of an earlier statement, before the newer insert, and of the statement after the window.
        for (long[] truncatedAtMillis : new long[][] {{}, {1}, {4}, {30}, {1, 4, 30}}) {
            assertThat(findResolvedViolations(EMPTY, operations, truncatedAtMillis))
                    .containsExactly(Violation.Kind.MISSING_ROW);
            assertThat(findResolvedViolations(createContent(OLD_INSERT), operations, truncatedAtMillis))
                    .containsExactly(Violation.Kind.STALE_VALUE);
        }
        assertThat(findResolvedViolations(EMPTY, operations, 2, 5)).isEmpty();
        assertThat(findResolvedViolations(createContent(OLD_INSERT), operations, 2, 5))
                .isEmpty();
    }

    @Test
    void failedTruncationThatNoNodeAppliedExcusesNoEarlierDeletion() {
        Operation insert = OLD_INSERT.withOutcome(11, Outcome.ACKNOWLEDGED_BY_ALL);
        List<Operation> operations = List.of(
                insert,
                createOperation(Kind.DELETE_ROW, 20),
                createOperation(Kind.TRUNCATE, 2_000).withOutcome(3_000, Outcome.UNKNOWN));

        assertThat(findResolvedViolations(createContent(insert), operations))
                .containsExactly(Violation.Kind.DELETED_VALUE);
        assertThat(findResolvedViolations(createContent(insert), operations, 2)).isEmpty();
    }

    @Test
    void reportsRowThatSurvivesTruncationAcknowledgedBeforeTheRequest() {
        Operation insert = OLD_INSERT.withOutcome(11, Outcome.ACKNOWLEDGED_BY_ALL);
        Operation truncation = createOperation(Kind.TRUNCATE, 30);
        assertThat(findViolations(createContent(insert), insert, truncation))
                .containsExactly(Violation.Kind.TRUNCATED_VALUE);
        assertThat(findViolations(
                        createContent(insert),
                        insert,
                        truncation,
                        createOperation(Kind.TRUNCATE, 40).withOutcome(41, Outcome.UNKNOWN)))
                .containsExactly(Violation.Kind.TRUNCATED_VALUE);
        assertThat(findViolations(EMPTY, insert, truncation)).isEmpty();
        assertThat(findViolations(EMPTY, insert)).containsExactly(Violation.Kind.MISSING_ROW);
    }

    @Test
    void acceptsRowThatTruncationMayHaveMissed() {
        Operation insert = OLD_INSERT.withOutcome(11, Outcome.ACKNOWLEDGED_BY_ALL);
        Operation truncation = createOperation(Kind.TRUNCATE, 30);
        TableContent content = createContent(insert);
        assertThat(findViolations(content, OLD_INSERT, truncation)).isEmpty();
        assertThat(findViolations(content, insert.withOutcome(31, Outcome.ACKNOWLEDGED_BY_ALL), truncation))
                .isEmpty();
        assertThat(findViolations(content, insert, truncation.withOutcome(31, Outcome.UNKNOWN)))
                .isEmpty();
        assertThat(findViolations(content, insert, truncation.withOutcome(101, Outcome.ACKNOWLEDGED)))
                .isEmpty();
    }

    @Test
    void reportsDeletedValue() {
        assertThat(findViolations(createContent(OLD_INSERT), OLD_INSERT, createOperation(Kind.DELETE_PARTITION, 20)))
                .containsExactly(Violation.Kind.DELETED_VALUE);
    }

    @Test
    void reportsPayloadOfAnotherWrite() {
        TableContent content =
                new TableContent(COLUMNS, Map.of(KEY, Map.of("version", 20L, "payload", OLD_INSERT.generatePayload())));
        assertThat(findViolations(content, OLD_INSERT, NEW_INSERT)).containsExactly(Violation.Kind.UNWRITTEN_VALUE);
    }

    @Test
    void reportsMissingColumnAndMissingValue() {
        Operation addition = createOperation(Kind.ADD_COLUMN, 5);
        TableContent withColumn = new TableContent(
                Set.of("version", "payload", "added"), createContent(OLD_INSERT).rows());
        assertThat(findViolations(EMPTY, addition)).containsExactly(Violation.Kind.MISSING_COLUMN);
        assertThat(findViolations(EMPTY, addition, createOperation(Kind.DROP_COLUMN, 150)))
                .isEmpty();
        assertThat(findViolations(withColumn, addition, OLD_INSERT)).containsExactly(Violation.Kind.MISSING_VALUE);
        assertThat(findViolations(withColumn, addition, OLD_INSERT, createOperation(Kind.DROP_COLUMN, 50)))
                .contains(Violation.Kind.UNEXPECTED_COLUMN);
    }

    @Test
    void reportsMissingAndDroppedTables() {
        Operation creation = createOperation(Kind.CREATE_TABLE, 5);
        assertThat(findViolations(null, creation)).containsExactly(Violation.Kind.MISSING_TABLE);
        assertThat(findViolations(null, OLD_INSERT)).containsExactly(Violation.Kind.MISSING_TABLE);
        assertThat(findViolations(null, creation, createOperation(Kind.DROP_TABLE, 150)))
                .isEmpty();
        assertThat(findViolations(EMPTY, creation, createOperation(Kind.DROP_TABLE, 50)))
                .containsExactly(Violation.Kind.UNEXPECTED_TABLE);
    }

    @Test
    void requiresWriteAtOneOnlyWithCoverageAll() {
        Operation insert = OLD_INSERT.withOutcome(11, Outcome.ACKNOWLEDGED_BY_ONE);
        assertThat(findViolations(EMPTY, insert)).isEmpty();
        assertThat(TableChecker.checkTable(
                        "shop.orders", List.of(insert), new BackupWindow(100, 200, true), Optional.of(EMPTY)))
                .hasSize(1);
    }

    /** The reference applies every subset of the optional operations by brute force. */
    @Property(seed = "1", tries = 500)
    void acceptsExactlyTheReachableStates(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Kind> kinds = List.of(Kind.INSERT, Kind.INSERT, Kind.DELETE_ROW, Kind.DELETE_PARTITION);
        Operation[] operations = random.longs(7, 1, 260)
                .distinct()
                .sorted()
                .mapToObj(start -> createOperation(kinds.get(random.nextInt(kinds.size())), start)
                        .withOutcome(
                                start + random.nextInt(1, 40),
                                random.nextInt(4) == 0 ? Outcome.UNKNOWN : Outcome.ACKNOWLEDGED))
                .toArray(Operation[]::new);
        Set<TableContent> reachable = new HashSet<>();
        for (int subset = 0; subset < 1 << operations.length; subset++) {
            TableContent state = EMPTY;
            for (int index = 0; index < operations.length; index++) {
                Operation operation = operations[index];
                boolean required = operation.outcome() == Outcome.ACKNOWLEDGED && operation.endMicros() < 100;
                if (required || (operation.startMicros() < 200 && (subset & (1 << index)) != 0)) {
                    state = operation.kind() == Kind.INSERT ? createContent(operation) : EMPTY;
                }
            }
            reachable.add(state);
        }
        Stream<TableContent> candidates =
                Stream.concat(Stream.of(EMPTY), Stream.of(operations).map(TableCheckerTest::createContent));
        assertThat(candidates.filter(
                        content -> findViolations(content, operations).isEmpty()))
                .containsExactlyInAnyOrderElementsOf(reachable);
    }

    private static Operation createOperation(Kind kind, long startMicros) {
        return new Operation(
                kind, "shop.orders", "added", 1, 2, 16, startMicros, startMicros + 1, Outcome.ACKNOWLEDGED);
    }

    private static TableContent createContent(Operation insert) {
        return new TableContent(
                COLUMNS, Map.of(KEY, Map.of("version", insert.startMicros(), "payload", insert.generatePayload())));
    }

    /** Each of {@code truncatedAtMillis} is in one node's log. Another node has truncated only another table. */
    private static List<Violation.Kind> findResolvedViolations(
            TableContent content, List<Operation> operations, long... truncatedAtMillis) {
        BackupWindow window = new BackupWindow(10_000, 20_000, false);
        List<Operation> resolved = FailedTruncations.resolveOutcomes(
                operations,
                window,
                () -> Stream.concat(
                        Stream.of("Truncating shop.orders2 with truncatedAt=9"),
                        LongStream.of(truncatedAtMillis)
                                .mapToObj(millis -> "Truncating shop.orders with truncatedAt=" + millis)));
        return TableChecker.checkTable("shop.orders", resolved, window, Optional.of(content)).stream()
                .map(Violation::kind)
                .toList();
    }

    private static List<Violation.Kind> findViolations(TableContent content, Operation... operations) {
        return TableChecker.checkTable("shop.orders", List.of(operations), WINDOW, Optional.ofNullable(content))
                .stream()
                .map(Violation::kind)
                .toList();
    }
}
