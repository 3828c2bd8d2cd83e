package io.schemafence.manager.restore.plan;

import com.google.protobuf.ByteString;
import io.schemafence.manager.restore.plan.SourceSelection.SelectedTable;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.repository.cql.ViewFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Keeps a restore from creating a view whose saved filter is ambiguous. */
final class ViewFilterChecks {
    private final Map<ByteString, String> problemsByViewId = new HashMap<>();
    private final SchemaIndex targetSchema;
    private final Findings findings;

    ViewFilterChecks(ClusterSchema savedSchema, SchemaIndex targetSchema, Findings findings) {
        this.targetSchema = targetSchema;
        this.findings = findings;
        savedSchema
                .getTablesList()
                .forEach(view -> ViewFilter.findAmbiguity(savedSchema, view)
                        .ifPresent(ambiguity ->
                                problemsByViewId.put(view.getId(), "View " + TableName.of(view) + ": " + ambiguity)));
    }

    /** Returns {@code table} without the ambiguous views that the target keeps, which the restore would create if a client dropped them. */
    SelectedTable checkViews(SelectedTable table, boolean isReplaced) {
        List<TableDefinition> views = new ArrayList<>();
        for (TableDefinition view : table.views()) {
            String problem = problemsByViewId.get(view.getId());
            Optional<TableDefinition> existing = targetSchema.getViews(TableName.of(table.target())).stream()
                    .filter(candidate -> candidate.getName().equals(view.getName()))
                    .findFirst();
            if (problem == null) {
                views.add(view);
            } else if (existing.isPresent() && !isReplaced) {
                findings.addWarning("View " + TableName.of(view) + " exists, and keeps its filter and its grants");
            } else {
                findings.addProblem(problem + "; --exclude the view, and create it after the restore");
                views.add(view);
            }
        }
        return new SelectedTable(table.source(), table.target(), views);
    }
}
