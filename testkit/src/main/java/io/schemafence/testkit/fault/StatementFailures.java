package io.schemafence.testkit.fault;

import com.datastax.oss.driver.api.core.config.DriverExecutionProfile;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.session.Request;
import com.datastax.oss.driver.api.core.tracker.RequestTracker;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.schemafence.testkit.workload.Operation;
import io.schemafence.testkit.workload.Operation.Kind;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Records the error of each failed statement of a session, and finds those that have no cause outside schemafence. */
final class StatementFailures implements RequestTracker {
    private static final Pattern UNKNOWN_NAME = Pattern.compile(
            "InvalidQueryException: (table \\S*temporary\\d+ does not exist|Undefined column name added\\d+)");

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
            recordError(statement.getQueryTimestamp(), error + " from " + node);
        }
    }

    @Override
    public void close() {}

    void recordError(long timestamp, String error) {
        errorsByTimestamp.put(timestamp, error);
    }

    /**
     * Describes the failed {@code operations}, except those that overlap {@code nodeFaultMicros} or raced the workload's
     * own creation or drop of their table or column.
     */
    List<String> findUnexplained(List<Operation> operations, RangeSet<Long> nodeFaultMicros) {
        List<Operation> drops = operations.stream()
                .filter(operation -> operation.kind() == Kind.DROP_TABLE || operation.kind() == Kind.DROP_COLUMN)
                .toList();
        return operations.stream()
                .filter(operation -> operation.outcome() == Operation.Outcome.UNKNOWN
                        && !overlapsFault(operation, nodeFaultMicros)
                        && !UNKNOWN_NAME.matcher(getError(operation)).find()
                        && drops.stream().noneMatch(drop -> removesTarget(drop, operation)))
                .map(operation -> operation + ": " + getError(operation))
                .toList();
    }

    static boolean overlapsFault(Operation operation, RangeSet<Long> nodeFaultMicros) {
        return nodeFaultMicros.intersects(Range.closed(operation.startMicros(), operation.endMicros()));
    }

    private String getError(Operation operation) {
        return errorsByTimestamp.getOrDefault(operation.startMicros(), "no recorded error");
    }

    private static boolean removesTarget(Operation drop, Operation mutation) {
        return !mutation.kind().isSchemaChange()
                && drop.startMicros() < mutation.endMicros()
                && drop.table().equals(mutation.table())
                && (drop.kind() == Kind.DROP_TABLE || drop.column().equals(mutation.column()));
    }
}
