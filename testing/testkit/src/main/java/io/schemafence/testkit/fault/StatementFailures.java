package io.schemafence.testkit.fault;

import com.datastax.oss.driver.api.core.config.DriverExecutionProfile;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.servererrors.WriteFailureException;
import com.datastax.oss.driver.api.core.session.Request;
import com.datastax.oss.driver.api.core.tracker.RequestTracker;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.schemafence.testkit.workload.Operation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Records the error of each failed statement of a session, and finds those that have no cause outside schemafence. */
final class StatementFailures implements RequestTracker {
    /** The error of a coordinator or of replicas that lack a table. Code 3 is INCOMPATIBLE_SCHEMA. */
    private static final Pattern UNKNOWN_TABLE =
            Pattern.compile("table \\S+ does not exist|Table \\S+ doesn't exist|reason codes \\[3]");

    /** A replica that lacks a column throws a plain RuntimeException, which has code 0, UNKNOWN. */
    private static final Pattern UNKNOWN_COLUMN =
            Pattern.compile("Undefined column name|Column \\S+ was not found|reason codes \\[0]");

    /** An error that names a class of schemafence, as that of a write block does. No node fault or schema change causes one. */
    private static final Pattern OWN_ERROR = Pattern.compile("schemafence\\.\\w");

    /** Cassandra acknowledges a schema change before every node has applied it, and the workload does not wait. */
    private static final long MAX_SCHEMA_LAG_MICROS = 5_000_000;

    private final Map<Long, String> errorsByTimestamp = new ConcurrentHashMap<>();

    @Override
    public void onError(
            Request request,
            Throwable error,
            long latencyNanos,
            DriverExecutionProfile profile,
            @Nullable Node node,
            String logPrefix) {
        if (request instanceof Statement<?> statement) {
            String reasons = error instanceof WriteFailureException failure
                    ? " with the reason codes "
                            + Set.copyOf(failure.getReasonMap().values())
                    : "";
            recordError(statement.getQueryTimestamp(), error + reasons + " from " + node);
        }
    }

    @Override
    public void close() {}

    void recordError(long timestamp, String error) {
        errorsByTimestamp.put(timestamp, error);
    }

    /**
     * Describes the failed {@code operations}, except those that overlap {@code exemptMicros} or raced the workload's
     * own creation or drop of their table or column.
     */
    List<String> findUnexplained(List<Operation> operations, RangeSet<Long> exemptMicros) {
        List<Operation> changes = operations.stream()
                .filter(operation -> operation.kind().isSchemaChange())
                .toList();
        return operations.stream()
                .filter(operation -> operation.outcome() == Operation.Outcome.UNKNOWN
                        && (OWN_ERROR.matcher(getError(operation)).find()
                                || (!overlapsInterval(operation, exemptMicros)
                                        && changes.stream().noneMatch(change -> explainsFailure(change, operation)))))
                .map(operation -> operation + ": " + getError(operation))
                .toList();
    }

    static boolean overlapsInterval(Operation operation, RangeSet<Long> intervalMicros) {
        return intervalMicros.intersects(Range.closed(operation.startMicros(), operation.endMicros()));
    }

    private String getError(Operation operation) {
        return errorsByTimestamp.getOrDefault(operation.startMicros(), "no recorded error");
    }

    private boolean explainsFailure(Operation change, Operation mutation) {
        if (change.equals(mutation)
                || !change.table().equals(mutation.table())
                || !(change.column().isEmpty() || change.column().equals(mutation.column()))) {
            return false;
        }
        return switch (change.kind()) {
            case DROP_TABLE, DROP_COLUMN ->
                !mutation.kind().isSchemaChange() && change.startMicros() < mutation.endMicros();
            default ->
                mutation.startMicros() - change.endMicros() < MAX_SCHEMA_LAG_MICROS
                        && (change.column().isEmpty() ? UNKNOWN_TABLE : UNKNOWN_COLUMN)
                                .matcher(getError(mutation))
                                .find();
        };
    }
}
