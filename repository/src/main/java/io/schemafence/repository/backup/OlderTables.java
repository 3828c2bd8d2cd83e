package io.schemafence.repository.backup;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/**
 * The tables of which a recovery point lacks rows, and the newest earlier source of each.
 *
 * @param groups newest first
 * @param refusals why some of the other tables have no earlier source
 */
public record OlderTables(List<Group> groups, List<String> refusals) {
    private static final Set<TableProblem.Kind> OMISSIONS = Set.of(
            TableProblem.Kind.OMITTED_FROM_POINT,
            TableProblem.Kind.ACCORD_TABLE,
            TableProblem.Kind.UNFINISHED_TRANSACTIONS);

    /** The {@code tables} for which {@code source} is the newest, and their {@code views}, as that source defines them. */
    public record Group(BackupEntry source, List<TableDefinition> tables, List<TableDefinition> views) {
        public List<String> listNames() {
            return tables.stream()
                    .map(table -> table.getKeyspace() + "." + table.getName())
                    .toList();
        }

        public String describeTime() {
            return String.join(", ", listNames()) + ": as of " + source.start().time() + ", from "
                    + source.id().getKindName() + " " + source.id();
        }
    }

    /**
     * Matches the tables of {@code selection} by their IDs, so that none returns that was dropped since. A table whose truncation
     * record or definition has changed gets no source.
     */
    public static OlderTables findSources(
            ObjectStore store, CatalogState state, BackupEntry point, RootManifest root, TableSelection selection) {
        Map<ByteString, String> missing = new LinkedHashMap<>();
        root.getTableProblemsList().stream()
                .filter(problem -> problem.getPreventsRestore()
                        && OMISSIONS.contains(problem.getKind())
                        && !SystemKeyspaces.contains(problem.getKeyspace())
                        && selection.matches(problem.getKeyspace(), problem.getTable()))
                .forEach(
                        problem -> missing.put(problem.getTableId(), problem.getKeyspace() + "." + problem.getTable()));
        root.getDroppedTablesList()
                .forEach(dropped -> missing.remove(dropped.getTable().getId()));
        List<Group> groups = new ArrayList<>();
        List<String> refusals = new ArrayList<>();
        if (missing.isEmpty() || !root.getHasTruncations()) {
            return new OlderTables(groups, refusals);
        }
        Sources sources = new Sources(store, state);
        SchemaStore schemas = new SchemaStore(store);
        // Table IDs repeat across clusters.
        Iterator<BackupEntry> candidates = Streams.stream(sources.readNewestFirst())
                .filter(source -> Sources.OLDEST_FIRST.compare(source, point) < 0)
                .takeWhile(source -> state.precedesOwner(source) == state.precedesOwner(point)
                        && state.recovery().adoptions().stream()
                                .noneMatch(adoption -> adoption.separatesSources(state, source, point)))
                .iterator();
        while (!missing.isEmpty() && candidates.hasNext()) {
            BackupEntry entry = candidates.next();
            if (missing.values().stream().noneMatch(name -> mayHoldTable(entry, name))) {
                continue;
            }
            BackupEntry source = sources.addDamage(entry);
            try {
                RootManifest earlier =
                        RootManifests.read(store, source.requireResult().rootManifest());
                IndexedSchema schema = schemas.readIndexed(earlier.getSchema());
                // A table that this source lacks was created later.
                missing.keySet().removeIf(id -> schema.findTable(id).isEmpty());
                List<TableDefinition> tables = new ArrayList<>();
                for (ByteString id : List.copyOf(missing.keySet())) {
                    TableDefinition table = schema.findTable(id).orElseThrow();
                    String name = table.getKeyspace() + "." + table.getName();
                    if (table.hasView()) {
                        missing.remove(id);
                    } else if (mayHoldTable(source, name) && Sources.holdsTable(source, earlier, table)) {
                        missing.remove(id);
                        if (isTruncatedBetween(earlier, root, id) || mayBeChangedBetween(earlier, root, id)) {
                            refusals.add(name + " may have been truncated, altered or created again since "
                                    + source.id() + ", the last source that holds it; name that by its ID");
                        } else {
                            tables.add(table);
                        }
                    }
                }
                if (!tables.isEmpty()) {
                    groups.add(new Group(source, tables, listViews(schema, tables)));
                }
            } catch (CorruptObjectException | ObjectNotFoundException e) {
                LoggerFactory.getLogger(OlderTables.class).warn("Skipping {}: {}", source.id(), e.getMessage());
            }
        }
        return new OlderTables(groups, refusals);
    }

    private static boolean mayHoldTable(BackupEntry source, String name) {
        return source.restoresTable(name)
                && !source.requireResult().losses().hasUncheckedKeyspace(keyspace -> name.startsWith(keyspace + "."));
    }

    private static List<TableDefinition> listViews(IndexedSchema schema, List<TableDefinition> tables) {
        Set<ByteString> ids = tables.stream().map(TableDefinition::getId).collect(Collectors.toSet());
        return schema.listViews().stream()
                .filter(view -> ids.contains(view.getView().getBaseTableId()))
                .toList();
    }

    /** {@code CREATE TABLE} accepts the ID of a dropped table, so an equal definition proves nothing. */
    private static boolean mayBeChangedBetween(RootManifest earlier, RootManifest later, ByteString tableId) {
        return later.getTableProblemsList().stream()
                .filter(problem -> problem.getTableId().equals(tableId) && OMISSIONS.contains(problem.getKind()))
                .mapToLong(TableProblem::getUnchangedSinceEpoch)
                .anyMatch(epoch -> epoch == 0 || epoch > earlier.getSchema().getEpoch());
    }

    private static boolean isTruncatedBetween(RootManifest earlier, RootManifest later, ByteString tableId) {
        return later.getTruncationsList().stream()
                .anyMatch(truncation -> truncation.getTableId().equals(tableId)
                        && !earlier.getTruncationsList().contains(truncation));
    }
}
