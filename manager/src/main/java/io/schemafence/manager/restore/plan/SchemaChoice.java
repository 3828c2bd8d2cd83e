package io.schemafence.manager.restore.plan;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.repository.cql.TypeCompatibility;
import java.util.Set;

/** Relates the schema that an operator chose for a data-only backup to the newest one that the backup saved. */
public final class SchemaChoice {
    private SchemaChoice() {}

    /** Returns the target's definitions of the tables whose names {@code saved} has, with the saved table IDs. */
    public static ClusterSchema adoptTargetSchema(ClusterSchema target, ClusterSchema saved) {
        SchemaIndex savedIndex = new SchemaIndex(saved);
        ClusterSchema.Builder result = target.toBuilder().clearTables();
        for (TableDefinition table : target.getTablesList()) {
            if (table.hasView()) {
                savedIndex
                        .findTable(new TableName(
                                table.getKeyspace(), table.getView().getBaseTableName()))
                        .ifPresent(base -> result.addTables(table.toBuilder()
                                .setView(table.getView().toBuilder().setBaseTableId(base.getId()))));
            } else {
                savedIndex
                        .findTable(TableName.of(table))
                        .ifPresent(match -> result.addTables(table.toBuilder().setId(match.getId())));
            }
        }
        return result.build();
    }

    /** Adds a problem for each selected table of {@code newest} whose user type fields {@code chosen} names differently. */
    public static void checkFieldNames(
            RestoreSource chosen, ClusterSchema newest, RestoreRequest request, Findings findings) {
        SchemaIndex chosenIndex = new SchemaIndex(chosen.schema());
        newest.getTablesList().stream()
                .filter(saved -> SourceSelection.isSelected(chosen.root(), request, saved))
                .forEach(saved -> chosenIndex
                        .findTable(TableName.of(saved))
                        .flatMap(table -> TypeCompatibility.findColumnWithOtherFieldNames(table, saved))
                        .ifPresent(column -> findings.addProblem("The user type of column " + column + " of table "
                                + TableName.of(saved)
                                + " differs from the backup's in the names or order of its fields;"
                                + " change the type, or use --schema-from newest with --rename")));
    }

    /** Adds a problem for each selected table of {@code newest} that the chosen schema would silently omit. */
    public static void checkNoTableIsOmitted(
            RestoreSource chosen, ClusterSchema newest, RestoreRequest request, Findings findings) {
        Set<ByteString> chosenIds = chosen.schema().getTablesList().stream()
                .filter(table -> !table.hasView())
                .map(TableDefinition::getId)
                .collect(toSet());
        newest.getTablesList().stream()
                .filter(table -> !table.hasView()
                        && SourceSelection.isSelected(chosen.root(), request, table)
                        && !chosenIds.contains(table.getId()))
                .forEach(table -> findings.addProblem("Table " + TableName.of(table)
                        + " is in the backup, but not in the schema from " + request.schemaFrom()
                        + "; choose another schema, or select the other tables with --include"));
    }
}
