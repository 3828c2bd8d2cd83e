package io.schemafence.manager.backup;

import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.SchemaLayers;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.cql.ViewFilter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One immutable cluster metadata. By itself it proves nothing about freshness: see {@link ProvenSchema}. Unless a method says
 * otherwise, its cost follows the tables that have changed since it was last called with the same arguments.
 *
 * @param rejections by table ID, why Cassandra would not create the table or view
 */
record CapturedMetadata(
        IndexedSchema schema, CaptureSchemaResponse response, Map<ByteString, String> rejections, TableCounts counts) {
    CapturedMetadata(ClusterSchema schema, CaptureSchemaResponse response) {
        this(IndexedSchema.of(schema), response, Map.of(), new TableCounts());
    }

    private record KeyspacesQuery(TableSelection selection) implements TableCounts.Query<String> {
        @Override
        public Stream<String> streamKeys(TableDefinition table) {
            return Stream.of(table.getKeyspace()).filter(unused -> isSaved(table, selection));
        }
    }

    private record MatchQuery(TableSelection selection) implements TableCounts.Query<Boolean> {
        @Override
        public Stream<Boolean> streamKeys(TableDefinition table) {
            return Stream.of(selection.matchesDefinition(table));
        }
    }

    private record FillingTablesQuery() implements TableCounts.Query<TableDefinition> {
        @Override
        public Stream<TableDefinition> streamKeys(TableDefinition table) {
            return Stream.of(table)
                    .filter(unused -> !table.getFillingRestoreId().isEmpty());
        }
    }

    private record OtherCaseQuery(TableSelection selection) implements TableCounts.Query<TableProblem> {
        @Override
        public Stream<TableProblem> streamKeys(TableDefinition table) {
            return selection
                    .findExcludeInOtherCase(table.getKeyspace(), table.getName())
                    .or(() -> table.hasView()
                            ? selection.findExcludeInOtherCase(
                                    table.getKeyspace(), table.getView().getBaseTableName())
                            : Optional.empty())
                    .filter(unused -> isUserTable(table, selection))
                    .map(glob -> describeOmission(table, glob))
                    .stream();
        }
    }

    /** A view whose base table is not selected is not saved, so it matches no glob. */
    private record MatchedIncludesQuery(TableSelection selection) implements TableCounts.Query<String> {
        @Override
        public Stream<String> streamKeys(TableDefinition table) {
            return !table.hasView()
                            || selection.matches(
                                    table.getKeyspace(), table.getView().getBaseTableName())
                    ? selection.findMatchingIncludes(getQualifiedName(table)).stream()
                    : Stream.empty();
        }
    }

    /** Returns why a restore cannot create {@code table} as it is. */
    Optional<String> findRejection(TableDefinition table) {
        ClusterSchema.Builder keyspace = ClusterSchema.newBuilder();
        schema.findKeyspace(table.getKeyspace()).ifPresent(keyspace::addKeyspaces);
        return ViewFilter.findAmbiguity(keyspace.build(), table)
                .map(ambiguity -> ambiguity
                        + (table.getView().getWhereClauseEscaped()
                                ? "; create the view again"
                                : "; upgrade the agents and their plugins"))
                .or(() -> Optional.ofNullable(rejections.get(table.getId()))
                        .map(reason -> "Cassandra rejects the statements that create it: " + reason));
    }

    /** Stands in when no node could provide its metadata. Its placement history is incomplete. */
    static CapturedMetadata createUnknown(List<ClusterMember> members) {
        return new CapturedMetadata(
                ClusterSchema.getDefaultInstance(),
                CaptureSchemaResponse.newBuilder().addAllMembers(members).build());
    }

    CapturedMetadata withRejections(Map<ByteString, String> newRejections) {
        return new CapturedMetadata(schema, response, newRejections, counts);
    }

    /** Returns false if no node could provide its metadata. */
    boolean hasSchema() {
        return schema.countTables() > 0;
    }

    /** Returns whether the response names every table that a restore had marked at {@code epoch} or later. */
    boolean hasFillHistory(Epoch epoch) {
        return response.getFillHistoryFromEpoch() <= epoch.value();
    }

    /** Returns the table if a backup of {@code selection} holds it. */
    Optional<TableDefinition> findTable(ByteString id, TableSelection selection) {
        return schema.findTable(id).filter(table -> isSaved(table, selection));
    }

    /** Like {@link #findTable}, but empty for a system table. */
    Optional<TableDefinition> findUserTable(ByteString id, TableSelection selection) {
        return schema.findTable(id).filter(table -> isUserTable(table, selection));
    }

    /** Lazily visits all tables, in no defined order, and returns those that a backup of {@code selection} holds. */
    Stream<TableDefinition> streamTables(TableSelection selection) {
        return schema.streamTables().filter(table -> isSaved(table, selection));
    }

    /** Returns the sorted keyspaces of the tables that a backup of {@code selection} holds. */
    List<String> listKeyspaces(TableSelection selection) {
        return counts.countKeys(schema, new KeyspacesQuery(selection)).elementSet().stream()
                .sorted()
                .toList();
    }

    /** Counts the tables and views outside the system keyspaces that a backup of {@code selection} holds. */
    int countUserTables(TableSelection selection) {
        Multiset<String> keyspaces = counts.countKeys(schema, new KeyspacesQuery(selection));
        return keyspaces.elementSet().stream()
                .filter(keyspace -> !SystemKeyspaces.contains(keyspace))
                .mapToInt(keyspaces::count)
                .sum();
    }

    /** Returns the tables of a backup of {@code selection} that have a restore's mark. */
    List<TableDefinition> listFillingTables(TableSelection selection) {
        return counts.countKeys(schema, new FillingTablesQuery()).stream()
                .filter(table -> isSaved(table, selection))
                .sorted(SchemaLayers.TABLE_ORDER)
                .toList();
    }

    /**
     * Throws {@link IllegalArgumentException} if {@code selection}, or one of its include globs, matches no table, or an exclude
     * glob has the wrong case. With exclude globs, it visits all tables.
     */
    void checkSelection(TableSelection selection) {
        List<String> unmatched = findUnmatchedIncludes(selection);
        if (!unmatched.isEmpty()) {
            throw new InvalidInputException(
                    unmatched.stream().map(this::describeUnmatchedInclude).collect(Collectors.joining("; ")));
        }
        checkAnyTableMatches(selection);
        if (!selection.excludes().isEmpty()) {
            selection.checkExcludeCase(schema.streamTables()
                    .map(CapturedMetadata::getQualifiedName)
                    .toList());
        }
    }

    /** Throws {@link IllegalArgumentException} if {@code selection} matches no table. */
    void checkAnyTableMatches(TableSelection selection) {
        if (!selection.isWholeCluster()
                && !counts.countKeys(schema, new MatchQuery(selection)).contains(true)) {
            throw new InvalidInputException("The include globs " + selection.includes() + " and the exclude globs "
                    + selection.excludes() + " leave no table");
        }
    }

    /** Returns a problem for each selected table that the nodes omit because of {@link TableSelection#findExcludeInOtherCase}. */
    List<TableProblem> findTablesExcludedInOtherCase(TableSelection selection) {
        return selection.listParts().stream().allMatch(part -> part.excludes().isEmpty())
                ? List.of()
                : counts.countKeys(schema, new OtherCaseQuery(selection)).stream()
                        .sorted(Comparator.comparing(TableProblem::getKeyspace).thenComparing(TableProblem::getTable))
                        .toList();
    }

    List<String> findUnmatchedIncludes(TableSelection selection) {
        if (selection.includes().isEmpty()) {
            return List.of();
        }
        Multiset<String> matched = counts.countKeys(schema, new MatchedIncludesQuery(selection));
        return selection.includes().stream()
                .filter(glob -> !matched.contains(glob))
                .toList();
    }

    String describeUnmatchedInclude(String glob) {
        TableSelection selection = new TableSelection(List.of(glob), List.of());
        boolean matchesView =
                schema.listViews().stream().anyMatch(view -> selection.matches(view.getKeyspace(), view.getName()));
        return "No table matches the include glob " + glob
                + (matchesView ? ": a view is saved only with its base table" : "");
    }

    /** Roles and grants are in every backup. */
    private static boolean isSaved(TableDefinition table, TableSelection selection) {
        return selection.matchesDefinition(table) || table.getKeyspace().equals(SystemKeyspaces.AUTH);
    }

    private static boolean isUserTable(TableDefinition table, TableSelection selection) {
        return !SystemKeyspaces.contains(table.getKeyspace()) && selection.matchesDefinition(table);
    }

    private static TableProblem describeOmission(TableDefinition table, String glob) {
        return TableProblem.newBuilder()
                .setTableId(table.getId())
                .setKeyspace(table.getKeyspace())
                .setTable(table.getName())
                .setKind(TableProblem.Kind.OMITTED_FROM_POINT)
                .setPreventsRestore(true)
                .setDetail(
                        "it is not saved, because the exclude glob " + glob
                                + " matches in another case. Correct the glob"
                                + " (Cassandra stores unquoted names in lower case), or add the exact name to the include globs")
                .build();
    }

    private static String getQualifiedName(TableDefinition table) {
        return table.getKeyspace() + "." + table.getName();
    }
}
