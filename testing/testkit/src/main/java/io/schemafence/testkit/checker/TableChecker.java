package io.schemafence.testkit.checker;

import com.google.common.collect.Sets;
import io.schemafence.testkit.checker.TableContent.RowKey;
import io.schemafence.testkit.workload.Operation;
import io.schemafence.testkit.workload.Operation.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a table's content is one that a backup may hold: the result of every operation that the window
 * requires, plus any subset of those that it permits.
 */
final class TableChecker {
    private static final String VERSION_COLUMN = "version";
    private static final String PAYLOAD_COLUMN = "payload";
    /** The default {@code truncate_request_timeout} of Cassandra. */
    private static final long MAX_TRUNCATION_DELAY_MICROS = 60_000_000;

    private final String table;
    private final BackupWindow window;
    private final Map<Kind, List<Operation>> operationsByKind;
    private final List<Violation> violations = new ArrayList<>();

    private TableChecker(String table, List<Operation> operations, BackupWindow window) {
        this.table = table;
        this.window = window;
        this.operationsByKind =
                operations.stream().filter(window::permits).collect(Collectors.groupingBy(Operation::kind));
    }

    /** Checks {@code content}, which is empty if the table does not exist, against all operations on the table. */
    static List<Violation> checkTable(
            String table, List<Operation> operations, BackupWindow window, Optional<TableContent> content) {
        TableChecker checker = new TableChecker(table, operations, window);
        checker.checkExistence(
                operations.stream().noneMatch(operation -> operation.kind() == Kind.CREATE_TABLE), content.isPresent());
        content.ifPresent(checker::checkColumns);
        content.ifPresent(checker::checkRows);
        return checker.violations;
    }

    private void checkExistence(boolean predatesHistory, boolean exists) {
        List<Operation> creations = getOperations(Kind.CREATE_TABLE);
        List<Operation> drops = getOperations(Kind.DROP_TABLE);
        if (!exists && (predatesHistory || isAnyRequired(creations)) && drops.isEmpty()) {
            addViolation(Violation.Kind.MISSING_TABLE, creations.toString());
        } else if (exists && ((!predatesHistory && creations.isEmpty()) || isAnyRequired(drops))) {
            addViolation(Violation.Kind.UNEXPECTED_TABLE, drops.toString());
        }
    }

    private void checkColumns(TableContent content) {
        Set<String> required = new TreeSet<>(Set.of(VERSION_COLUMN, PAYLOAD_COLUMN));
        Set<String> permitted = new TreeSet<>(required);
        for (Operation addition : getOperations(Kind.ADD_COLUMN)) {
            permitted.add(addition.column());
            if (window.requires(addition)) {
                required.add(addition.column());
            }
        }
        for (Operation drop : getOperations(Kind.DROP_COLUMN)) {
            required.remove(drop.column());
            if (window.requires(drop)) {
                permitted.remove(drop.column());
            }
        }
        Sets.difference(required, content.columns())
                .forEach(column -> addViolation(Violation.Kind.MISSING_COLUMN, column));
        Sets.difference(content.columns(), permitted)
                .forEach(column -> addViolation(Violation.Kind.UNEXPECTED_COLUMN, column));
    }

    private void checkRows(TableContent content) {
        Map<RowKey, List<Operation>> inserts = groupByRow(Kind.INSERT);
        Map<RowKey, List<Operation>> rowDeletes = groupByRow(Kind.DELETE_ROW);
        Map<Integer, List<Operation>> partitionDeletes =
                getOperations(Kind.DELETE_PARTITION).stream().collect(Collectors.groupingBy(Operation::partitionKey));
        for (RowKey key : Sets.union(inserts.keySet(), content.rows().keySet())) {
            List<Operation> deletes = new ArrayList<>(rowDeletes.getOrDefault(key, List.of()));
            deletes.addAll(partitionDeletes.getOrDefault(key.partitionKey(), List.of()));
            checkRow(key, inserts.getOrDefault(key, List.of()), deletes, content);
        }
    }

    private void checkRow(RowKey key, List<Operation> inserts, List<Operation> deletes, TableContent content) {
        Map<String, Object> values = content.rows().getOrDefault(key, Map.of());
        Optional<Operation> source = findSource(inserts, values.get(VERSION_COLUMN));
        if (content.rows().containsKey(key)
                && source.filter(insert -> insert.generatePayload().equals(values.get(PAYLOAD_COLUMN)))
                        .isEmpty()) {
            addViolation(
                    Violation.Kind.UNWRITTEN_VALUE,
                    key + ": no insert has its payload and version " + values.get(VERSION_COLUMN));
            return;
        }
        checkCell(key, VERSION_COLUMN, values.get(VERSION_COLUMN), inserts, deletes);
        for (String column : Sets.difference(content.columns(), Set.of(VERSION_COLUMN, PAYLOAD_COLUMN))) {
            checkCell(
                    key,
                    column,
                    values.get(column),
                    inserts.stream()
                            .filter(insert -> insert.column().equals(column))
                            .toList(),
                    deletes);
        }
    }

    private void checkCell(
            RowKey key, String column, @Nullable Object value, List<Operation> writes, List<Operation> deletes) {
        Optional<Operation> requiredWrite = findNewestRequired(writes);
        if (value == null) {
            Violation.Kind kind =
                    column.equals(VERSION_COLUMN) ? Violation.Kind.MISSING_ROW : Violation.Kind.MISSING_VALUE;
            requiredWrite
                    .filter(write -> !mayBeRemoved(write, deletes))
                    .ifPresent(write -> addViolation(kind, write.toString()));
            return;
        }
        Optional<Operation> source = findSource(writes, value);
        if (source.isEmpty()) {
            addViolation(Violation.Kind.UNWRITTEN_VALUE, key + " has " + column + " = " + value);
            return;
        }
        findNewestRequired(getOperations(Kind.TRUNCATE))
                .filter(truncation -> mustRemoveWrite(truncation, source.get()))
                .ifPresent(truncation -> addViolation(
                        Violation.Kind.TRUNCATED_VALUE, column + " = " + value + " precedes " + truncation));
        Predicate<Operation> supersedesValue =
                operation -> operation.startMicros() > source.get().startMicros()
                        && getOperations(Kind.TRUNCATE).stream()
                                .noneMatch(truncation -> mayExposeWrite(truncation, source.get(), operation));
        requiredWrite
                .filter(supersedesValue)
                .ifPresent(write ->
                        addViolation(Violation.Kind.STALE_VALUE, column + " = " + value + " precedes " + write));
        findNewestRequired(deletes)
                .filter(supersedesValue)
                .ifPresent(delete ->
                        addViolation(Violation.Kind.DELETED_VALUE, column + " = " + value + " precedes " + delete));
    }

    private boolean mayBeRemoved(Operation write, List<Operation> deletes) {
        return deletes.stream().anyMatch(delete -> delete.startMicros() > write.startMicros())
                || getOperations(Kind.TRUNCATE).stream().anyMatch(truncation -> mayRemoveMutation(truncation, write));
    }

    /** A replica that had not acknowledged {@code write} can apply it after {@code truncation}, with unbounded delay. */
    private static boolean mustRemoveWrite(Operation truncation, Operation write) {
        return write.outcome() == Operation.Outcome.ACKNOWLEDGED_BY_ALL && write.endMicros() < truncation.startMicros();
    }

    /** A truncation removes what a replica holds when it arrives, which is unbounded if it was not acknowledged. */
    private static boolean mayRemoveMutation(Operation truncation, Operation mutation) {
        return truncation.outcome() == Operation.Outcome.UNKNOWN || truncation.endMicros() > mutation.startMicros();
    }

    /**
     * Returns whether, in the source cluster itself, {@code truncation} may have removed {@code newer} but not
     * {@code older}. A failed truncation can miss a replica. An acknowledged one misses only a write that arrives late,
     * and during a backup that write must overlap it: otherwise the backup has mixed replicas from before and after.
     */
    private boolean mayExposeWrite(Operation truncation, Operation older, Operation newer) {
        return mayRemoveMutation(truncation, newer)
                && switch (truncation.outcome()) {
                    case PARTIALLY_APPLIED, UNKNOWN ->
                        newer.startMicros() < truncation.startMicros() + MAX_TRUNCATION_DELAY_MICROS;
                    default -> window.requires(truncation) || older.endMicros() > truncation.startMicros();
                };
    }

    private static Optional<Operation> findSource(List<Operation> writes, @Nullable Object value) {
        return writes.stream()
                .filter(write -> Long.valueOf(write.startMicros()).equals(value))
                .findAny();
    }

    private Optional<Operation> findNewestRequired(List<Operation> operations) {
        return operations.stream().filter(window::requires).max(Comparator.comparingLong(Operation::startMicros));
    }

    private boolean isAnyRequired(List<Operation> operations) {
        return operations.stream().anyMatch(window::requires);
    }

    private Map<RowKey, List<Operation>> groupByRow(Kind kind) {
        return getOperations(kind).stream()
                .collect(Collectors.groupingBy(
                        operation -> new RowKey(operation.partitionKey(), operation.clusteringKey())));
    }

    private List<Operation> getOperations(Kind kind) {
        return operationsByKind.getOrDefault(kind, List.of());
    }

    private void addViolation(Violation.Kind kind, String detail) {
        violations.add(new Violation(kind, table + ": " + detail));
    }
}
