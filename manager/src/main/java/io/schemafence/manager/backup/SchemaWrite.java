package io.schemafence.manager.backup;

import com.google.common.base.Throwables;
import io.schemafence.protocol.agent.FinishAttemptRequest;
import io.schemafence.protocol.agent.FinishAttemptResponse;
import io.schemafence.protocol.agent.SchemaUpdate;
import io.schemafence.protocol.format.SchemaReference;
import io.schemafence.protocol.plugin.TableCreation;
import io.schemafence.repository.schema.PreparedSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A schema that is being stored. Meanwhile, each agent checks its snapshot against the schema that it holds plus a delta.
 * Runs on the event loop, from which a failure of the write is thrown.
 */
final class SchemaWrite {
    /** Agents read a larger change from the store, where it is compressed. */
    private static final int MAX_UPDATE_BYTES = 256 << 10;

    private final CompletableFuture<SchemaReference> storedReference = new CompletableFuture<>();
    private final Map<SchemaReference, SchemaUpdate> updatesByBase = new HashMap<>();
    private final BackupContext context;
    private final PreparedSchema prepared;
    private final List<TableCreation> creations;
    private final AgentSchemas.Version version;
    private final Optional<AgentSchemas.Version> previous;

    private SchemaWrite(
            BackupContext context,
            PreparedSchema prepared,
            List<TableCreation> creations,
            Optional<AgentSchemas.Version> previous) {
        this.previous = previous;
        this.context = context;
        this.prepared = prepared;
        this.creations = creations;
        version = new AgentSchemas.Version(prepared.getProposedReference(), prepared.getSchema());
    }

    /** An agent to which this manager has sent no schema, as after a takeover, is assumed to hold {@code previous}. */
    static SchemaWrite start(
            BackupContext context,
            PreparedSchema prepared,
            List<TableCreation> creations,
            Optional<AgentSchemas.Version> previous) {
        SchemaWrite write = new SchemaWrite(context, prepared, creations, previous);
        context.loop.onCompletion(
                CompletableFuture.supplyAsync(prepared::storeLayer, context.dependencies.storeExecutor()),
                write.storedReference::complete,
                failure -> {
                    Throwables.throwIfUnchecked(failure);
                    throw new IllegalStateException(failure);
                });
        return write;
    }

    CompletableFuture<SchemaReference> getStoredReference() {
        return storedReference;
    }

    /** Returns the reference once every layer is stored. Its keys can differ from those that the agents were given. */
    SchemaReference awaitReference() throws InterruptedException {
        context.loop.runUntil(storedReference::isDone);
        return storedReference.join();
    }

    /** Sends {@code request} with this schema. An agent that cannot use a delta reads the schema once it is stored. */
    CompletableFuture<FinishAttemptResponse> finishAttempt(String endpoint, FinishAttemptRequest request) {
        AgentSchemas agentSchemas = context.dependencies.agentSchemas();
        return agentSchemas
                .findVersion(endpoint)
                .or(() -> previous)
                .flatMap(this::findUpdate)
                .map(update -> sendRequest(endpoint, request.toBuilder().setSchemaUpdate(update), version.reference())
                        .thenCompose(response -> response.getSchemaUnknown()
                                ? sendAfterWrite(endpoint, request)
                                : CompletableFuture.completedFuture(response)))
                .orElseGet(() -> sendAfterWrite(endpoint, request))
                .thenApply(response -> {
                    agentSchemas.recordVersion(endpoint, version);
                    return response;
                });
    }

    private Optional<SchemaUpdate> findUpdate(AgentSchemas.Version known) {
        return Optional.of(updatesByBase.computeIfAbsent(
                        known.reference(),
                        base -> SchemaUpdate.newBuilder()
                                .setBase(base)
                                .setDelta(prepared.getSchema().computeDelta(known.schema()))
                                .build()))
                .filter(update -> update.getSerializedSize() <= MAX_UPDATE_BYTES);
    }

    private CompletableFuture<FinishAttemptResponse> sendAfterWrite(String endpoint, FinishAttemptRequest request) {
        return storedReference.thenCompose(reference -> sendRequest(endpoint, request.toBuilder(), reference));
    }

    private CompletableFuture<FinishAttemptResponse> sendRequest(
            String endpoint, FinishAttemptRequest.Builder request, SchemaReference reference) {
        return context.dependencies
                .agents()
                .finishAttempt(
                        endpoint,
                        request.setSchema(reference)
                                .addAllTableCreations(creations)
                                .build());
    }
}
