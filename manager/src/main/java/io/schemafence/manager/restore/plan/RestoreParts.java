package io.schemafence.manager.restore.plan;

import com.google.common.collect.Maps;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.backup.OlderTables;
import io.schemafence.repository.backup.ResolvedSource;
import io.schemafence.repository.backup.SourceName;
import io.schemafence.repository.backup.SourceResolver;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The restores that carry out one request. A restore reads one source, so {@code latest-point} needs another for each earlier
 * source of the tables that the newest point lacks.
 *
 * @param warnings among them the time of each table, if those differ
 */
public record RestoreParts(List<RestoreRequest> requests, List<String> warnings) {
    /** {@code lacksObjects} is as in {@link SourceResolver#resolveTables(String, TableSelection, boolean, Predicate)}. */
    public static RestoreParts splitRequest(
            ObjectStore store, CatalogState state, RestoreRequest request, Predicate<BackupEntry> lacksObjects) {
        if (SourceName.parse(request.backup()) != SourceName.Alias.LATEST_POINT
                || request.hasOption(RestoreOption.SCHEMA_ONLY)) {
            return new RestoreParts(List.of(request), List.of());
        }
        TableSelection selection = request.toSelection();
        ResolvedSource resolved = new SourceResolver(store, state)
                .resolveTables(request.backup(), selection, request.hasOption(RestoreOption.ROLES), lacksObjects);
        BackupEntry point = resolved.source();
        if (point.requireResult().unrestorableTables().isEmpty()) {
            return new RestoreParts(List.of(request), List.of());
        }
        RootManifest root = RootManifests.read(store, point.requireResult().rootManifest());
        OlderTables older = OlderTables.findSources(store, state, point, root, selection);
        if (older.groups().isEmpty()) {
            return new RestoreParts(List.of(request), older.refusals());
        }
        int olderCount =
                older.groups().stream().mapToInt(group -> group.tables().size()).sum();
        if (olderCount + request.excludes().size() > TableSelection.MAX_GLOB_COUNT) {
            return new RestoreParts(
                    List.of(request),
                    List.of(point.id() + " lacks " + olderCount + " tables, and a request can name "
                            + TableSelection.MAX_GLOB_COUNT + ". Select fewer keyspaces, or restore "
                            + older.groups()
                                    .get(older.groups().size() - 1)
                                    .source()
                                    .id()));
        }
        List<TableDefinition> selected = new SchemaStore(store)
                .readKeyspaces(root.getSchema(), selection::mayMatchKeyspace).getTablesList().stream()
                        .filter(table -> !table.hasView() && SourceSelection.isSelected(root, request, table))
                        .toList();
        List<String> warnings = new ArrayList<>(resolved.warnings());
        warnings.addAll(older.refusals());
        older.groups().forEach(group -> warnings.add(group.describeTime()));
        List<RestoreRequest> requests = createRequests(request, point, selected, older.groups());
        if (requests.size() > older.groups().size()) {
            warnings.add("All other tables: as of " + point.start().time() + ", from recovery point " + point.id());
        }
        return new RestoreParts(requests, warnings);
    }

    /** Each argument that no older part uses stays in the first, which reports it if it matches nothing. */
    private static List<RestoreRequest> createRequests(
            RestoreRequest request, BackupEntry point, List<TableDefinition> selected, List<OlderTables.Group> groups) {
        List<String> olderNames =
                groups.stream().flatMap(group -> group.listNames().stream()).toList();
        Set<String> olderNameSet = Set.copyOf(olderNames);
        Set<String> newestKeys =
                listRenameKeys(selected.stream().filter(table -> !olderNameSet.contains(formatName(table))));
        Map<String, String> newestRenames = new HashMap<>(request.renames());
        Set<RestoreOption> olderOptions = new HashSet<>(request.options());
        olderOptions.remove(RestoreOption.ROLES);
        List<RestoreRequest> requests = new ArrayList<>();
        for (OlderTables.Group group : groups) {
            Set<String> keys = listRenameKeys(Stream.concat(group.tables().stream(), group.views().stream()));
            newestRenames.keySet().removeIf(key -> keys.contains(key) && !newestKeys.contains(key));
            TableSelection unexcluded = new TableSelection(List.of(), request.excludes());
            List<String> excludedViews = group.views().stream()
                    .filter(view -> !unexcluded.matches(view.getKeyspace(), view.getName()))
                    .map(RestoreParts::formatName)
                    .toList();
            requests.add(createPart(
                    request,
                    group.source(),
                    new TableSelection(group.listNames(), excludedViews),
                    Maps.filterKeys(request.renames(), keys::contains),
                    olderOptions));
        }
        // A restore of the whole cluster also creates the keyspaces without tables.
        boolean needsNewestPart = !newestKeys.isEmpty()
                || !newestRenames.isEmpty()
                || request.hasOption(RestoreOption.ROLES)
                || request.includes().isEmpty()
                || !request.toSelection().findUnmatchedIncludes(olderNames).isEmpty();
        if (needsNewestPart) {
            List<String> excludes = Stream.concat(request.excludes().stream(), olderNames.stream())
                    .toList();
            // A keyspace without a table in this part is still created, and so needs its new name.
            request.renames().forEach((from, to) -> {
                if (request.toSelection().matches(from, "") && !from.contains(".")) {
                    newestRenames.put(from, to);
                }
            });
            requests.add(
                    0,
                    createPart(
                            request,
                            point,
                            new TableSelection(request.includes(), excludes),
                            newestRenames,
                            request.options()));
        }
        return requests;
    }

    private static RestoreRequest createPart(
            RestoreRequest request,
            BackupEntry source,
            TableSelection selection,
            Map<String, String> renames,
            Set<RestoreOption> options) {
        return new RestoreRequest(
                source.id().value(),
                selection.includes(),
                selection.excludes(),
                renames,
                request.datacenters(),
                request.replication(),
                request.schemaFrom(),
                options,
                request.bytesPerSecond());
    }

    private static Set<String> listRenameKeys(Stream<TableDefinition> tables) {
        return tables.flatMap(table -> Stream.of(table.getKeyspace(), formatName(table)))
                .collect(Collectors.toSet());
    }

    private static String formatName(TableDefinition table) {
        return TableName.of(table).toString();
    }
}
