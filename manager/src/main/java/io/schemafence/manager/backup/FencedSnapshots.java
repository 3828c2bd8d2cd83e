package io.schemafence.manager.backup;

import io.schemafence.protocol.format.BarrierProof;
import io.schemafence.protocol.format.SchemaReference;
import io.schemafence.protocol.id.TableId;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The snapshots that preceded one barrier, and what was learned after it.
 *
 * @param proof empty if the barrier failed, for the reason in {@code barrierFailure}
 * @param truncatedTables the tables that were truncated during these snapshots
 */
record FencedSnapshots(
        List<NodeSnapshot> snapshots,
        CapturedMetadata metadata,
        Optional<Proof> proof,
        String barrierFailure,
        Set<TableId> truncatedTables) {
    /** A {@link ProvenSchema} that has been stored. */
    record Proof(BarrierProof barrier, SchemaReference schema) {}
}
