package io.schemafence.manager.restore.schema;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Empty;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.protocol.schema.ReadGrantsRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and writes the grants on tables. Each node revokes them when it applies the drop of a table with that name. */
public final class GrantClient {
    private static final Logger LOGGER = LoggerFactory.getLogger(GrantClient.class);
    /** system_auth often has one replica, whose outage must not hold up a restore. */
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

    private final TargetNodes nodes;
    private final SchemaClient schema;

    public GrantClient(TargetNodes nodes, SchemaClient schema) {
        this.nodes = nodes;
        this.schema = schema;
    }

    /** Returns the name under which Cassandra stores the grants on a table or view. */
    public static String formatResource(TableName table) {
        return "data/" + table.keyspace() + "/" + table.table();
    }

    /** Returns the grants on the target names of {@code tables} and their views. */
    public Grants readGrants(List<TablePlan> tables) throws InterruptedException {
        List<String> resources = tables.stream()
                .flatMap(table -> Stream.concat(Stream.of(table.getTarget()), table.getViewsList().stream()))
                .map(table -> formatResource(TableName.of(table)))
                .toList();
        return LoopFutures.awaitResult(nodes.getLoop(), nodes.retryCall(() -> readResources(resources)));
    }

    /** Writes {@code grants}, and returns false if system_auth is unavailable. */
    @CanIgnoreReturnValue
    public boolean tryWriteGrants(Grants grants) throws InterruptedException {
        return tryCall(() -> writeGrants(grants));
    }

    /**
     * Like {@link #tryWriteGrants}, but only for the tables that have no grant at all, which is how a late drop leaves
     * them. So a permission that an administrator has revoked meanwhile stays revoked while any other is left.
     */
    public boolean tryWriteRevokedGrants(Grants grants) throws InterruptedException {
        return tryCall(() -> readResources(listResources(grants)).thenCompose(current -> {
            Set<String> intactResources = Set.copyOf(listResources(current));
            return writeGrants(Grants.newBuilder()
                    .addAllGrants(grants.getGrantsList().stream()
                            .filter(grant -> !intactResources.contains(grant.getResource()))
                            .toList())
                    .build());
        }));
    }

    private boolean tryCall(Supplier<CompletableFuture<Empty>> call) throws InterruptedException {
        return LoopFutures.awaitResult(
                nodes.getLoop(),
                LoopFutures.retryCall(nodes.getLoop(), WRITE_TIMEOUT, call).handle((result, failure) -> {
                    if (failure != null) {
                        LOGGER.warn("Cannot write grants now: {}", failure.getMessage());
                    }
                    return failure == null;
                }));
    }

    private CompletableFuture<Grants> readResources(List<String> resources) {
        ReadGrantsRequest request =
                ReadGrantsRequest.newBuilder().addAllResources(resources).build();
        return resources.isEmpty()
                ? CompletableFuture.completedFuture(Grants.getDefaultInstance())
                : schema.callCoordinator(endpoint -> nodes.getAgents().readGrants(endpoint, request));
    }

    private CompletableFuture<Empty> writeGrants(Grants grants) {
        return grants.equals(Grants.getDefaultInstance())
                ? CompletableFuture.completedFuture(Empty.getDefaultInstance())
                : schema.callCoordinator(endpoint -> nodes.getAgents().writeGrants(endpoint, grants));
    }

    private static List<String> listResources(Grants grants) {
        return grants.getGrantsList().stream()
                .map(Grants.Grant::getResource)
                .distinct()
                .toList();
    }
}
