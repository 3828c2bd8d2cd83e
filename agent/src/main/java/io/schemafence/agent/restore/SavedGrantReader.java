package io.schemafence.agent.restore;

import com.google.common.base.Throwables;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.stream.DamagedObjects;
import io.schemafence.protocol.agent.ReadSavedGrantsRequest;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.plugin.DecodeGrantsRequest;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.store.StoreException;
import java.io.IOException;
import java.util.List;

/** Stages a backup's {@code system_auth.role_permissions} or {@code roles} in a temporary directory, and has the worker decode it. */
final class SavedGrantReader {
    private final NodePlan plan;

    SavedGrantReader(NodePlan plan) {
        this.plan = plan;
    }

    /** Returns the grants on the request's keyspaces and on what they contain. */
    Grants readGrants(StagingResources resources, ReadSavedGrantsRequest request)
            throws IOException, InterruptedException {
        PlannedTable table = plan.sources().applyLocations(plan.tables().get(0), request.getLocationsList());
        try (TemporarySstables sstables = new TemporarySstables(plan.sources(), plan.generateTemporaryPath())) {
            List<MergeInput> inputs = sstables.stageTable(resources, table);
            return inputs.isEmpty()
                    ? Grants.getDefaultInstance()
                    : resources
                            .getWorker()
                            .decodeGrants(DecodeGrantsRequest.newBuilder()
                                    .setTable(table.parseDefinition())
                                    .addAllInputs(inputs)
                                    .addAllKeyspaces(request.getKeyspacesList())
                                    .build());
        }
    }

    /** The manager takes {@code REFUSED} for damage and restores without grants, so any other refusal by the store is {@code FAILED}. */
    static RuntimeException classifyFailure(RuntimeException failure) {
        boolean isStoreRefusal = Throwables.getCausalChain(failure).stream()
                .anyMatch(cause ->
                        cause instanceof StoreException e && !e.getKind().isRetryable());
        return isStoreRefusal && !DamagedObjects.isUnreadable(failure)
                ? new AgentException(
                        AgentException.Kind.FAILED,
                        "Cannot read the saved roles and grants: " + failure.getMessage(),
                        failure)
                : failure;
    }
}
