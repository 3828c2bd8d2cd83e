package io.schemafence.manager.restore.schema;

import com.google.protobuf.Empty;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.schema.GrantGuard;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.protocol.schema.ReadGrantsRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and writes the target's grants and their guards. */
public final class GrantClient {
    private static final Logger LOGGER = LoggerFactory.getLogger(GrantClient.class);
    /** For the writes that a fill record can repeat. system_auth often has one replica. */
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

    /** Returns the resources of the target names of {@code tables} and their views. */
    public static List<String> listResources(List<TablePlan> tables) {
        return tables.stream()
                .flatMap(table -> Stream.concat(Stream.of(table.getTarget()), table.getViewsList().stream()))
                .map(table -> formatResource(TableName.of(table)))
                .toList();
    }

    public Grants readGrants(List<TablePlan> tables) throws InterruptedException {
        return tables.isEmpty()
                ? Grants.getDefaultInstance()
                : sendRead(ReadGrantsRequest.newBuilder()
                        .addAllResources(listResources(tables))
                        .build());
    }

    /** Returns the names of all roles, and every resource that has a guard. */
    public Grants readRoles() throws InterruptedException {
        return sendRead(ReadGrantsRequest.newBuilder().setListRoles(true).build());
    }

    /** Returns {@code guard} with a node's current timestamp, unless its own is higher. Needs no replica of system_auth. */
    public GrantGuard renewTimestamp(GrantGuard guard) throws InterruptedException {
        long timestampMicros =
                sendRead(ReadGrantsRequest.getDefaultInstance()).getGuard().getTimestampMicros();
        return guard.toBuilder()
                .setTimestampMicros(Math.max(timestampMicros, guard.getTimestampMicros()))
                .build();
    }

    /** Waits until system_auth is available. */
    public void writeGrants(Grants grants) throws InterruptedException {
        // The first attempts log why the restore waits.
        if (!grants.equals(Grants.getDefaultInstance()) && !tryWriteGrants(grants)) {
            LoopFutures.awaitResult(nodes.getLoop(), nodes.retryCall(() -> sendWrite(grants)));
        }
    }

    /** Sends {@code request} once to each available node. */
    public void broadcastRequest(Grants request) throws InterruptedException {
        nodes.tryNodes(
                nodes.getAvailableNodes(),
                (hostId, endpoint) -> nodes.getAgents().writeGrants(endpoint, request));
    }

    /** Returns false if system_auth is unavailable. */
    public boolean tryWriteGrants(Grants grants) throws InterruptedException {
        return tryCall(() -> sendWrite(grants));
    }

    /** Waits until system_auth is available. */
    public void removeGuard(GrantGuard guard) throws InterruptedException {
        LoopFutures.awaitResult(nodes.getLoop(), nodes.retryCall(() -> sendRemoval(guard)));
    }

    /** Returns false if system_auth is unavailable. */
    public boolean tryRemoveGuard(GrantGuard guard) throws InterruptedException {
        return tryCall(() -> sendRemoval(guard));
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

    private Grants sendRead(ReadGrantsRequest request) throws InterruptedException {
        return LoopFutures.awaitResult(
                nodes.getLoop(),
                nodes.retryCall(() ->
                        schema.callCoordinator(endpoint -> nodes.getAgents().readGrants(endpoint, request))));
    }

    private CompletableFuture<Empty> sendRemoval(GrantGuard guard) {
        return schema.callCoordinator(endpoint -> nodes.getAgents().removeGrantGuard(endpoint, guard));
    }

    private CompletableFuture<Empty> sendWrite(Grants grants) {
        return schema.callCoordinator(endpoint -> nodes.getAgents().writeGrants(endpoint, grants));
    }
}
