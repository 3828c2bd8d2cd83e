package io.schemafence.repository.schema;

import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.SchemaReference;
import java.util.function.Supplier;

/** An encoded schema, of which at most one layer remains to be stored. */
public final class PreparedSchema {
    private final IndexedSchema schema;
    private final SchemaReference proposedReference;
    private final Supplier<SchemaReference> write;

    PreparedSchema(IndexedSchema schema, SchemaReference proposedReference, Supplier<SchemaReference> write) {
        this.schema = schema;
        this.proposedReference = proposedReference;
        this.write = write;
    }

    public IndexedSchema getSchema() {
        return schema;
    }

    /** Has the hashes of the result of {@link #storeLayer}, and its keys too unless the write is retried or hedged. */
    public SchemaReference getProposedReference() {
        return proposedReference;
    }

    /** Writes the new layer, if there is one, and returns the reference whose writes were acknowledged. Call it once. */
    public SchemaReference storeLayer() {
        return write.get();
    }
}
