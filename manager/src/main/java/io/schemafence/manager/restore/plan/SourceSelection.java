package io.schemafence.manager.restore.plan;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.StandaloneTable;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.selection.TableDependencies;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.manifest.RootManifests;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The part of a backup that a request selects, under the names that it gets on the target. */
public final class SourceSelection {
    private final RestoreRequest request;
    private final TableSelection requested;
    private final TableSelection saved;
    private final SchemaIndex schema;
    private final Findings findings;
    private final Set<TableId> omittedIds;
    private final boolean requestsAllSaved;
    /** The IDs of the views that the backup's globs do not select and that Cassandra would not create. */
    private final Set<ByteString> rejectedViewIds;

    private final List<TableName> skippedNames = new ArrayList<>();
    private final Map<String, KeyspaceDefinition> keyspacesByTargetName = new TreeMap<>();
    private final List<SelectedTable> tables = new ArrayList<>();
    private final Set<TableName> targetNames = new HashSet<>();
    /** The requested tables that were dropped during the backup. */
    private final Set<String> droppedNames = new HashSet<>();

    private final Set<String> usedRenames = new HashSet<>();

    /** A table with its views. {@code target} and {@code views} have the target's names and the source's IDs. */
    public record SelectedTable(TableDefinition source, TableDefinition target, List<TableDefinition> views) {}

    public SourceSelection(RestoreSource source, RestoreRequest request, Findings findings) {
        this.request = request;
        this.findings = findings;
        requested = request.toSelection();
        saved = getSavedSelection(source.root());
        schema = new SchemaIndex(source.schema());
        omittedIds = request.hasOption(RestoreOption.SCHEMA_ONLY)
                ? Set.of()
                : RootManifests.getOmittedTableIds(source.root());
        rejectedViewIds = source.root().getTableProblemsList().stream()
                .filter(problem ->
                        problem.getKind() == TableProblem.Kind.DEFINITION_REJECTED && !problem.getPreventsRestore())
                .map(TableProblem::getTableId)
                .collect(Collectors.toSet());
        source.schema().getKeyspacesList().stream()
                .filter(this::isWholeKeyspaceSelected)
                .forEach(keyspace -> addKeyspace(renameKeyspace(keyspace.getName()), keyspace));
        requestsAllSaved = Stream.concat(
                        source.schema().getKeyspacesList().stream()
                                .map(keyspace -> new TableName(keyspace.getName(), "")),
                        source.schema().getTablesList().stream()
                                .filter(table -> !table.hasView())
                                .map(TableName::of))
                .filter(name ->
                        !SystemKeyspaces.contains(name.keyspace()) && saved.matches(name.keyspace(), name.table()))
                .allMatch(name -> requested.matches(name.keyspace(), name.table()));
        List<StandaloneTable> candidates = listCandidates(source);
        candidates.forEach(this::considerTable);
        reportSkippedTables(source);
        checkEveryArgumentIsUsed(source, candidates);
    }

    /** Returns whether the backup holds the data of the user table {@code table} and the request selects it. */
    public static boolean isSelected(RootManifest root, RestoreRequest request, TableDefinition table) {
        return !SystemKeyspaces.contains(table.getKeyspace())
                && getSavedSelection(root).matches(table.getKeyspace(), table.getName())
                && request.toSelection().matches(table.getKeyspace(), table.getName());
    }

    /** Returns the target keyspaces whose present state the plan depends on. */
    public Set<String> getTargetKeyspaceNames() {
        return Set.copyOf(keyspacesByTargetName.keySet());
    }

    /** Returns the backup's definitions of the tables whose files are restored. */
    public List<TableDefinition> getSourceTables() {
        return tables.stream().map(SelectedTable::source).toList();
    }

    /** Returns whether the request selects every user table and keyspace of the backup, and none is skipped. */
    public boolean includesAllTables() {
        return skippedNames.isEmpty() && requestsAllSaved;
    }

    List<KeyspaceDefinition> getKeyspaces() {
        return List.copyOf(keyspacesByTargetName.values());
    }

    public List<SelectedTable> getTables() {
        return List.copyOf(tables);
    }

    static TableSelection getSavedSelection(RootManifest root) {
        return RootManifests.getSelection(root);
    }

    /** A glob that matches the empty table name, such as {@code keyspace.*}, selects the keyspace itself. */
    private boolean isWholeKeyspaceSelected(KeyspaceDefinition keyspace) {
        String name = keyspace.getName();
        return !SystemKeyspaces.contains(name) && saved.matches(name, "") && requested.matches(name, "");
    }

    private List<StandaloneTable> listCandidates(RestoreSource source) {
        Map<TableName, StandaloneTable> candidates = new LinkedHashMap<>();
        for (TableDefinition table : source.schema().getTablesList()) {
            if (table.hasView()
                    || saved.matches(table.getKeyspace(), table.getName())
                    || table.getKeyspace().equals(SystemKeyspaces.AUTH)) {
                candidates.put(
                        TableName.of(table),
                        StandaloneTable.newBuilder()
                                .setKeyspace(
                                        schema.findKeyspace(table.getKeyspace()).orElseThrow())
                                .setTable(table)
                                .build());
            }
        }
        for (StandaloneTable dropped : source.root().getDroppedTablesList()) {
            TableName name = TableName.of(dropped.getTable());
            if (dropped.getTable().hasView() || !requested.matches(name.keyspace(), name.table())) {
                continue;
            }
            droppedNames.add(name.toString());
            if (request.hasOption(RestoreOption.DROPPED)) {
                candidates.put(name, dropped);
            } else {
                findings.addWarning("A table named " + name + " was dropped during the backup; --dropped restores it");
            }
        }
        return List.copyOf(candidates.values());
    }

    private void considerTable(StandaloneTable candidate) {
        TableDefinition table = candidate.getTable();
        if (SystemKeyspaces.contains(table.getKeyspace())) {
            if (request.hasOption(RestoreOption.ROLES) && table.getKeyspace().equals(SystemKeyspaces.AUTH)) {
                addKeyspace(table.getKeyspace(), candidate.getKeyspace());
                tables.add(new SelectedTable(table, table, List.of()));
            }
        } else if (requested.matches(table.getKeyspace(), table.getName()) && !table.hasView()) {
            if (omittedIds.contains(TableId.fromBytes(table.getId()))) {
                skippedNames.add(TableName.of(table));
                return;
            }
            TableDefinition target = renameTable(table, renameKeyspace(table.getKeyspace()));
            addKeyspace(target.getKeyspace(), TableDependencies.retainUsed(candidate.getKeyspace(), List.of(table)));
            tables.add(new SelectedTable(table, target, selectViews(table, target)));
        }
    }

    /** A table that a recovery point omits is neither created nor replaced, because it would look empty. */
    private void reportSkippedTables(RestoreSource source) {
        if (skippedNames.isEmpty()) {
            return;
        }
        String description =
                "The " + source.id().getKindName() + " " + source.id() + " omits the tables " + skippedNames;
        if (tables.isEmpty()) {
            findings.addProblem(description + "; restore them from a backup or another point");
        } else if (request.hasOption(RestoreOption.ALLOW_INCOMPLETE)) {
            findings.addWarning(
                    description + ", so they are not restored; restore them from a backup or another point");
        } else {
            findings.addProblem(
                    description
                            + "; --exclude or --allow-incomplete restores the others, and a backup or another point restores these");
        }
    }

    /** A view follows its base table unless it is excluded. */
    private List<TableDefinition> selectViews(TableDefinition base, TableDefinition targetBase) {
        List<TableDefinition> views = new ArrayList<>();
        for (TableDefinition view : schema.getViews(TableName.of(base))) {
            if (!view.getView().getBaseTableId().equals(base.getId())
                    || !new TableSelection(List.of(), request.excludes()).matches(view.getKeyspace(), view.getName())) {
                continue;
            }
            if (rejectedViewIds.contains(view.getId())) {
                findings.addWarning("View " + TableName.of(view)
                        + " is not restored, because the backup does not select it and its definition is rejected");
                continue;
            }
            if (isCopyInSameKeyspace(base, targetBase)
                    && !request.renames().containsKey(TableName.of(view).toString())) {
                findings.addWarning("View " + TableName.of(view)
                        + " is not restored, because its base table is renamed; give it a name with --rename");
                continue;
            }
            TableDefinition.Builder target = renameTable(view, targetBase.getKeyspace()).toBuilder();
            if (!target.getKeyspace().equals(targetBase.getKeyspace())) {
                findings.addProblem("View " + TableName.of(view) + " must be in the keyspace of its base table "
                        + TableName.of(targetBase));
            }
            target.getViewBuilder().setBaseTableName(targetBase.getName());
            views.add(target.build());
        }
        return views;
    }

    private String renameKeyspace(String name) {
        usedRenames.add(name);
        return request.renames().getOrDefault(name, name);
    }

    /** Index names are unique per keyspace, so those of a renamed table get its new name as a prefix. */
    private TableDefinition renameTable(TableDefinition table, String defaultKeyspace) {
        String sourceName = TableName.of(table).toString();
        usedRenames.add(sourceName);
        String targetName = request.renames().getOrDefault(sourceName, defaultKeyspace + "." + table.getName());
        int dotIndex = targetName.indexOf('.');
        TableDefinition.Builder target = table.toBuilder()
                .setKeyspace(targetName.substring(0, dotIndex))
                .setName(targetName.substring(dotIndex + 1));
        target.getOptionsBuilder()
                .putAllLiterals(
                        FastPathMapping.renameDatacenters(table.getOptions().getLiteralsMap(), request.datacenters()));
        if (!target.getName().equals(table.getName())) {
            target.getIndexesBuilderList().forEach(index -> index.setName(target.getName() + "_" + index.getName()));
        }
        if (!targetNames.add(new TableName(target.getKeyspace(), target.getName()))) {
            findings.addProblem("More than one table would be restored as " + targetName);
        }
        return target.build();
    }

    private static boolean isCopyInSameKeyspace(TableDefinition source, TableDefinition target) {
        return source.getKeyspace().equals(target.getKeyspace())
                && !source.getName().equals(target.getName());
    }

    private void addKeyspace(String targetName, KeyspaceDefinition keyspace) {
        if (SystemKeyspaces.contains(targetName) && !targetName.equals(keyspace.getName())) {
            findings.addProblem("Nothing can be restored into the system keyspace " + targetName);
        }
        keyspacesByTargetName.merge(
                targetName,
                keyspace.toBuilder()
                        .setName(targetName)
                        .putAllOptions(
                                FastPathMapping.renameDatacenters(keyspace.getOptionsMap(), request.datacenters()))
                        .build(),
                (present, added) -> {
                    KeyspaceMembers.checkCompatibility(added, present, findings);
                    KeyspaceDefinition missing = KeyspaceMembers.subtractByName(added, present);
                    return present.toBuilder()
                            .addAllTypes(missing.getTypesList())
                            .addAllFunctions(missing.getFunctionsList())
                            .addAllAggregates(missing.getAggregatesList())
                            .build();
                });
    }

    private void checkEveryArgumentIsUsed(RestoreSource source, List<StandaloneTable> candidates) {
        List<String> allNames = new ArrayList<>();
        List<String> restorableNames = new ArrayList<>();
        Set<String> keyspacesWithTables = source.schema().getTablesList().stream()
                .map(TableDefinition::getKeyspace)
                .collect(Collectors.toSet());
        for (KeyspaceDefinition keyspace : source.schema().getKeyspacesList()) {
            allNames.add(keyspace.getName() + ".");
            // Otherwise a backup that excludes each of its tables would seem to restore the keyspace.
            if (!keyspacesWithTables.contains(keyspace.getName())
                    && !SystemKeyspaces.contains(keyspace.getName())
                    && saved.matches(keyspace.getName(), "")) {
                restorableNames.add(keyspace.getName() + ".");
            }
        }
        for (StandaloneTable candidate : candidates) {
            TableDefinition table = candidate.getTable();
            allNames.add(TableName.of(table).toString());
            if (isRestorable(table)) {
                restorableNames.add(TableName.of(table).toString());
            }
        }

        for (String glob : requested.findUnmatchedIncludes(restorableNames)) {
            findings.addProblem(
                    "--include " + glob + " matches no table of backup " + source.id() + suggestRemedy(glob, allNames));
        }
        if (request.hasOption(RestoreOption.DROPPED) && droppedNames.isEmpty()) {
            findings.addProblem("--dropped: no selected table was dropped during backup " + source.id());
        }
        new TableSelection(request.excludes(), List.of())
                .findUnmatchedIncludes(allNames).stream()
                        .filter(glob -> !saved.excludes().contains(glob)
                                && !saved.includes().contains(glob))
                        .forEach(glob -> findings.addProblem(
                                "--exclude " + glob + " matches no table of backup " + source.id()));
        request.renames().keySet().stream()
                .filter(name -> !usedRenames.contains(name))
                .forEach(name -> findings.addProblem(
                        "--rename names " + name + ", which is not among the selected keyspaces and tables"));
        if (keyspacesByTargetName.isEmpty() && findings.getProblems().isEmpty() && !requested.isWholeCluster()) {
            findings.addProblem("--exclude removes every table that --include selects");
        }
    }

    private String suggestRemedy(String glob, List<String> allNames) {
        TableSelection selection = new TableSelection(List.of(glob), List.of());
        if (selection.findUnmatchedIncludes(droppedNames).isEmpty()) {
            return "; it was dropped during the backup, and --dropped restores it";
        }
        return selection.findUnmatchedIncludes(allNames).isEmpty() && saved.isWholeCluster()
                ? "; a view is restored with its base table, and system_auth with --roles"
                : "; if the table was dropped or excluded, `schemafence list --table "
                        + (glob.matches("\\w+\\.\\w+") ? glob : "KEYSPACE.TABLE") + "` names the backups that have it";
    }

    private boolean isRestorable(TableDefinition table) {
        if (SystemKeyspaces.contains(table.getKeyspace())) {
            return keyspacesByTargetName.containsKey(table.getKeyspace());
        }
        String baseName = table.getView().getBaseTableName();
        return !table.hasView()
                || (requested.matches(table.getKeyspace(), baseName) && saved.matches(table.getKeyspace(), baseName));
    }
}
