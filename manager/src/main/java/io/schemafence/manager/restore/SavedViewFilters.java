package io.schemafence.manager.restore;

import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.Findings;
import io.schemafence.manager.restore.plan.RestoreRequest;
import io.schemafence.manager.restore.plan.RestoreSource;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.schema.SchemaClient;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.KeyStrings;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.cql.ViewFilter;
import java.util.List;

/** Has one agent read the saved rows of the views whose filters were saved without escapes and have several meanings. */
final class SavedViewFilters {
    private final TargetNodes nodes;
    private final SchemaClient schema;
    private final Findings findings;

    SavedViewFilters(TargetNodes nodes, SchemaClient schema, Findings findings) {
        this.nodes = nodes;
        this.schema = schema;
        this.findings = findings;
    }

    /** Returns {@code source} with an escaped filter for each view of {@code request} whose rows leave one meaning. */
    RestoreSource resolveFilters(RestoreId id, RestoreSource source, RestoreRequest request)
            throws InterruptedException {
        TableSelection requested = request.toSelection();
        TableSelection notExcluded = new TableSelection(List.of(), request.excludes());
        ClusterSchema.Builder resolved = source.schema().toBuilder();
        for (int index = 0; index < resolved.getTablesCount(); index++) {
            TableDefinition view = resolved.getTables(index);
            if (ViewFilter.needsKeyStrings(view)
                    && requested.matches(view.getKeyspace(), view.getView().getBaseTableName())
                    && notExcluded.matches(view.getKeyspace(), view.getName())) {
                resolved.setTables(
                        index, ViewFilter.resolveFilter(source.schema(), view, readKeyStrings(id, source, view)));
            }
        }
        return new RestoreSource(
                source.id(),
                source.rootReference(),
                source.root(),
                resolved.build(),
                source.damage(),
                source.isSafetyBackup());
    }

    /** A failure gives only a warning, because the target may have the view. */
    private KeyStrings readKeyStrings(RestoreId id, RestoreSource source, TableDefinition view)
            throws InterruptedException {
        StagingPlan plan = SavedGrants.planWholeTable(id, source, view);
        try {
            return LoopFutures.awaitResult(
                    nodes.getLoop(),
                    nodes.retryCall(() ->
                            schema.callCoordinator(endpoint -> nodes.getAgents().readKeyStrings(endpoint, plan))));
        } catch (AgentException e) {
            findings.addWarning("Cannot read the saved rows of view " + TableName.of(view) + ": " + e.getMessage());
            return KeyStrings.getDefaultInstance();
        }
    }
}
