package io.schemafence.testkit.workload;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.SequenceWriter;
import io.schemafence.testkit.cluster.Documents;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** Every operation of a workload. An operation is recorded before it is sent, so a reader never misses an effect. */
public final class History {
    private static final Map<ConsistencyLevel, Operation.Outcome> SUCCESS_OUTCOMES = Map.of(
            ConsistencyLevel.ALL, Operation.Outcome.ACKNOWLEDGED_BY_ALL,
            ConsistencyLevel.QUORUM, Operation.Outcome.ACKNOWLEDGED,
            ConsistencyLevel.ONE, Operation.Outcome.ACKNOWLEDGED_BY_ONE);

    private final Map<Long, Operation> operationsByStart = new ConcurrentSkipListMap<>();
    private final AtomicLong lastTimestamp = new AtomicLong();

    /** Returns microseconds since 1970, greater than any earlier result. */
    public long nextTimestamp() {
        long now = convertToMicros(Instant.now());
        return lastTimestamp.updateAndGet(last -> Math.max(last + 1, now));
    }

    public static long convertToMicros(Instant instant) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
    }

    /** Returns the operations so far, in the order in which they were sent. */
    public List<Operation> getOperations() {
        return List.copyOf(operationsByStart.values());
    }

    /** Writes one JSON document per operation and line. */
    public void writeFile(Path file) throws IOException {
        try (SequenceWriter writer =
                Documents.JSON.writer().withRootValueSeparator("\n").writeValues(file.toFile())) {
            writer.writeAll(operationsByStart.values());
        }
    }

    public static List<Operation> readFile(Path file) throws IOException {
        try (MappingIterator<Operation> iterator =
                Documents.JSON.readerFor(Operation.class).readValues(file.toFile())) {
            return iterator.readAll();
        }
    }

    /** Records and sends {@code operation}. The result is whether it was acknowledged, and is never a failure. */
    CompletableFuture<Boolean> sendOperation(CqlSession session, Operation operation, ConsistencyLevel consistency) {
        return sendStatement(session, operation.toStatement(), List.of(operation), consistency);
    }

    /** Like {@link #sendOperation}, for a {@code statement} that has the effect of all {@code operations}. */
    CompletableFuture<Boolean> sendStatement(
            CqlSession session, Statement<?> statement, List<Operation> operations, ConsistencyLevel consistency) {
        operations.forEach(operation -> operationsByStart.put(operation.startMicros(), operation));
        Duration timeout = Duration.ofSeconds(operations.get(0).kind().isSchemaChange() ? 30 : 5);
        Operation.Outcome success = requireNonNull(SUCCESS_OUTCOMES.get(consistency));
        return session.executeAsync(statement.setConsistencyLevel(consistency).setTimeout(timeout))
                .handle((result, failure) -> {
                    recordOutcome(operations, failure == null ? success : Operation.Outcome.UNKNOWN);
                    return failure == null;
                })
                .toCompletableFuture();
    }

    /** Makes the mutations and truncations that ended after {@code startMicros} optional, because the cluster itself has lost some. */
    public void recordRollback(long startMicros) {
        recordOutcome(
                getOperations().stream()
                        .filter(operation -> !operation.kind().isSchemaChange()
                                && operation.outcome() != Operation.Outcome.UNKNOWN
                                && operation.endMicros() > startMicros)
                        .toList(),
                Operation.Outcome.UNKNOWN);
    }

    void recordOutcome(List<Operation> operations, Operation.Outcome outcome) {
        long endMicros = nextTimestamp();
        operations.forEach(
                operation -> operationsByStart.put(operation.startMicros(), operation.withOutcome(endMicros, outcome)));
    }
}
