package io.schemafence.manager.backup;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.agent.FinishAttemptRequest;
import io.schemafence.protocol.format.BarrierProof;
import io.schemafence.protocol.format.SchemaReference;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.FinishTransactionsResponse;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The snapshots that preceded one barrier, and what was learned after it.
 *
 * @param proof empty if the barrier failed, for the reason in {@code barrierFailure}
 * @param transactionAnswers the result of the {@link TransactionBarrier}, which preceded the snapshots
 * @param restoreIdsByTable the tables of the {@link RestoreOverlap}
 */
record FencedSnapshots(
        List<NodeSnapshot> snapshots,
        CapturedMetadata metadata,
        Optional<Proof> proof,
        String barrierFailure,
        TruncationWatch.Result truncations,
        Map<HostId, FinishTransactionsResponse> transactionAnswers,
        Map<ByteString, String> restoreIdsByTable,
        List<DroppedByRestore> tablesDroppedByRestores) {
    /** A {@link ProvenSchema} that has been stored. */
    record Proof(BarrierProof barrier, SchemaReference schema) {}

    /** Returns the arguments, other than the IDs, with which every node writes its manifest. */
    FinishAttemptRequest createFinishArguments(boolean saveNodeSchema) {
        FinishAttemptRequest.Builder request = FinishAttemptRequest.newBuilder().setSaveNodeSchema(saveNodeSchema);
        proof.map(Proof::schema).ifPresent(request::setSchema);
        truncations.emptiedTables().forEach(tableId -> request.addOmittedTableIds(tableId.toBytes()));
        return request.build();
    }
}
