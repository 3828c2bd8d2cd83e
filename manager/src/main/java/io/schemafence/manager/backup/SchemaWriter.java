package io.schemafence.manager.backup;

import io.schemafence.protocol.format.SchemaReference;
import io.schemafence.repository.schema.SchemaStore;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Stores the schemas of one run of a backup, with the layers of a pinned one. Runs on the event loop. */
final class SchemaWriter {
    private final BackupContext context;
    private CompletableFuture<Optional<SchemaReference>> reusableSchema;

    /** Starts to check the pinned layers, which takes one round of store requests beside the snapshots. */
    SchemaWriter(BackupContext context) {
        this.context = context;
        reusableSchema = CompletableFuture.supplyAsync(
                        () -> context.findPinnedSchema().filter(this::loadIfIntact),
                        context.dependencies.storeExecutor())
                .exceptionally(failure -> Optional.empty());
    }

    /** Returns before the new layer, if there is one, is stored. */
    SchemaWrite startWrite(ProvenSchema proven) throws InterruptedException {
        Optional<SchemaReference> previous = context.awaitResult(reusableSchema);
        SchemaWrite write = SchemaWrite.start(
                context,
                context.dependencies
                        .schemas()
                        .prepareWrite(context.writerId, proven.metadata().schema(), previous.orElse(null)),
                proven.metadata().response().getTableCreationsList(),
                previous.map(reference -> new AgentSchemas.Version(
                        reference, context.dependencies.schemas().readIndexed(reference))));
        reusableSchema = write.getStoredReference().thenApply(Optional::of);
        return write;
    }

    private boolean loadIfIntact(SchemaReference reference) {
        SchemaStore schemas = context.dependencies.schemas();
        if (!schemas.isIntact(reference)) {
            context.addSuspectKeys(reference.getLayersList().stream()
                    .map(layer -> layer.getDefinitions().getKey())
                    .toList());
            return false;
        }
        schemas.readIndexed(reference);
        return true;
    }
}
