package io.schemafence.manager.backup;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One immutable cluster metadata. By itself it proves nothing about freshness: see {@link ProvenSchema}.
 *
 * @param schema the whole schema, of which {@code response} may hold only a delta
 * @param rejections by table ID, why Cassandra would not create the table or view
 */
record CapturedMetadata(ClusterSchema schema, CaptureSchemaResponse response, Map<ByteString, String> rejections) {
    CapturedMetadata(ClusterSchema schema, CaptureSchemaResponse response) {
        this(schema, response, Map.of());
    }

    /** Stands in when no node could provide its metadata. Its placement history is incomplete. */
    static CapturedMetadata createUnknown(List<ClusterMember> members) {
        return new CapturedMetadata(
                ClusterSchema.getDefaultInstance(),
                CaptureSchemaResponse.newBuilder().addAllMembers(members).build());
    }

    /** Returns whether the response names every table that a restore had marked at {@code epoch} or later. */
    boolean hasFillHistory(Epoch epoch) {
        return response.getFillHistoryFromEpoch() <= epoch.value();
    }

    /** Returns the tables that a backup of {@code selection} holds. Roles and grants are always among them. */
    Stream<TableDefinition> streamTables(TableSelection selection) {
        return schema.getTablesList().stream()
                .filter(table -> selection.matchesDefinition(table)
                        || table.getKeyspace().equals(SystemKeyspaces.AUTH));
    }

    /** Returns {@code selection} without the tables that none of {@code scheduled} has, as far as the limit on globs allows. */
    TableSelection excludeUnscheduledTables(TableSelection selection, List<TableSelection> scheduled) {
        Stream<String> names = schema.getTablesList().stream()
                .filter(table -> !SystemKeyspaces.contains(table.getKeyspace()) && selection.matchesDefinition(table))
                .filter(table -> scheduled.stream().noneMatch(other -> other.matchesDefinition(table)))
                .map(table -> table.getKeyspace() + "." + table.getName());
        return new TableSelection(
                selection.includes(),
                Stream.concat(selection.excludes().stream(), names)
                        .limit(TableSelection.MAX_GLOB_COUNT)
                        .toList());
    }

    /** Throws {@link IllegalArgumentException} if {@code selection}, or one of its include globs, matches no table, or an exclude glob has the wrong case. */
    void checkSelection(TableSelection selection) {
        List<String> unmatched = findUnmatchedIncludes(selection);
        if (!unmatched.isEmpty()) {
            throw new InvalidInputException(
                    unmatched.stream().map(this::describeUnmatchedInclude).collect(Collectors.joining("; ")));
        }
        checkAnyTableMatches(selection);
        if (!selection.excludes().isEmpty()) {
            selection.checkExcludeCase(listQualifiedNames(table -> true));
        }
    }

    /** Throws {@link IllegalArgumentException} if {@code selection} matches no table. */
    void checkAnyTableMatches(TableSelection selection) {
        if (!selection.isWholeCluster() && schema.getTablesList().stream().noneMatch(selection::matchesDefinition)) {
            throw new InvalidInputException("The include globs " + selection.includes() + " and the exclude globs "
                    + selection.excludes() + " leave no table");
        }
    }

    /** Returns a problem for each selected table that the nodes omit because of {@link TableSelection#findExcludeInOtherCase}. */
    List<TableProblem> findTablesExcludedInOtherCase(TableSelection selection) {
        return streamTables(selection)
                .filter(table -> !SystemKeyspaces.contains(table.getKeyspace()))
                .flatMap(table -> selection
                        .findExcludeInOtherCase(table.getKeyspace(), table.getName())
                        .or(() -> table.hasView()
                                ? selection.findExcludeInOtherCase(
                                        table.getKeyspace(), table.getView().getBaseTableName())
                                : Optional.empty())
                        .map(glob -> describeOmission(table, glob))
                        .stream())
                .toList();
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

    /** A view whose base table is not selected is not saved, so it matches no glob. */
    List<String> findUnmatchedIncludes(TableSelection selection) {
        return selection.includes().isEmpty()
                ? List.of()
                : selection.findUnmatchedIncludes(listQualifiedNames(table -> !table.hasView()
                        || selection.matches(
                                table.getKeyspace(), table.getView().getBaseTableName())));
    }

    String describeUnmatchedInclude(String glob) {
        boolean matchesView = new TableSelection(List.of(glob), List.of())
                .findUnmatchedIncludes(listQualifiedNames(TableDefinition::hasView))
                .isEmpty();
        return "No table matches the include glob " + glob
                + (matchesView ? ": a view is saved only with its base table" : "");
    }

    private List<String> listQualifiedNames(Predicate<TableDefinition> filter) {
        return schema.getTablesList().stream()
                .filter(filter)
                .map(table -> table.getKeyspace() + "." + table.getName())
                .toList();
    }
}
