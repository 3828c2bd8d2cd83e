package io.schemafence.testkit.dataset;

import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Executes idempotent statements one after the other, each on a coordinator that has applied the earlier ones. Any other
 * coordinator could acknowledge {@code DROP TABLE IF EXISTS} without committing it, because it lacks the table yet.
 */
final class OrderedStatements {
    private final RowClient client;
    private @Nullable CompletableFuture<AsyncResultSet> previousResult;

    OrderedStatements(RowClient client) {
        this.client = client;
    }

    /** One thread calls this. */
    CompletableFuture<AsyncResultSet> executeNext(String statement) {
        previousResult = previousResult == null
                ? client.executeStatement(statement)
                : previousResult
                        .thenCompose(previous -> executeOnCoordinatorOf(previous, statement))
                        .exceptionallyCompose(failure -> client.retryRequest(() -> executeOnNewCoordinator(statement)));
        return previousResult;
    }

    /** A new comment is always committed, and its coordinator answers when it has applied the log up to that entry. */
    private CompletableFuture<AsyncResultSet> executeOnNewCoordinator(String statement) {
        return client.executeOnce(SimpleStatement.newInstance(
                        "ALTER TABLE " + Dataset.getQualifiedName(0) + " WITH comment = '" + UUID.randomUUID() + "'"))
                .thenCompose(result -> executeOnCoordinatorOf(result, statement));
    }

    private CompletableFuture<AsyncResultSet> executeOnCoordinatorOf(AsyncResultSet result, String statement) {
        Node coordinator = result.getExecutionInfo().getCoordinator();
        return client.executeOnce(SimpleStatement.newInstance(statement).setNode(coordinator));
    }
}
