package io.schemafence.testkit.checker;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import io.schemafence.testkit.workload.Operation;
import io.schemafence.testkit.workload.Operation.Kind;
import io.schemafence.testkit.workload.Operation.Outcome;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds out from the source's nodes what each failed TRUNCATE did. A node logs its {@code truncatedAt} synchronously,
 * before it discards an SSTable, and it keeps every later write.
 */
public final class FailedTruncations {
    private static final Pattern LOG_MESSAGE = Pattern.compile("Truncating (\\S+) with truncatedAt=(\\d+)");

    private FailedTruncations() {}

    /**
     * Returns {@code operations} without the failed truncations that no node applied. The others get the outcome
     * {@link Outcome#PARTIALLY_APPLIED}, and end when the last node applied them.
     *
     * @param nodeLogs reads the logs of all nodes, after the end of {@code window}
     */
    public static List<Operation> resolveOutcomes(
            List<Operation> operations, BackupWindow window, Supplier<Stream<String>> nodeLogs) {
        List<Operation> truncations = operations.stream()
                .filter(operation -> operation.kind() == Kind.TRUNCATE)
                .toList();
        Supplier<ListMultimap<String, Long>> appliedMicros = Suppliers.memoize(() -> parseLogs(nodeLogs.get()));
        return operations.stream()
                .flatMap(operation -> operation.kind() == Kind.TRUNCATE && operation.outcome() == Outcome.UNKNOWN
                        ? resolveOutcome(
                                operation,
                                truncations,
                                window,
                                appliedMicros.get().get(operation.table()))
                                .stream()
                        : Stream.of(operation))
                .toList();
    }

    /** A message names no statement, so it counts for {@code failed} unless a statement from after the window precedes it. */
    private static Optional<Operation> resolveOutcome(
            Operation failed, List<Operation> truncations, BackupWindow window, List<Long> appliedMicros) {
        long maxMicros = truncations.stream()
                .filter(other -> other.table().equals(failed.table()) && !window.permits(other))
                .mapToLong(Operation::startMicros)
                .min()
                .orElse(Long.MAX_VALUE);
        return appliedMicros.stream()
                .filter(micros -> micros > failed.startMicros() && micros <= maxMicros)
                .max(Long::compare)
                .map(micros -> failed.withOutcome(micros, Outcome.PARTIALLY_APPLIED));
    }

    /** Returns, by table, the end of each millisecond in which a node truncated it. */
    private static ListMultimap<String, Long> parseLogs(Stream<String> nodeLogs) {
        return nodeLogs.flatMap(log -> LOG_MESSAGE.matcher(log).results())
                .collect(ImmutableListMultimap.toImmutableListMultimap(
                        match -> match.group(1),
                        match -> TimeUnit.MILLISECONDS.toMicros(Long.parseLong(match.group(2)) + 1)));
    }
}
