package io.schemafence.manager.backup;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.util.List;
import java.util.Map;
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

    /** Throws {@link IllegalArgumentException} if {@code selection}, or one of its include globs, matches no table. */
    void checkSelection(TableSelection selection) {
        List<String> unmatched = findUnmatchedIncludes(selection);
        if (!unmatched.isEmpty()) {
            throw new InvalidInputException("No table matches the include glob " + String.join(", ", unmatched));
        }
        checkAnyTableMatches(selection);
    }

    /** Throws {@link IllegalArgumentException} if {@code selection} matches no table, or an exclude glob has the wrong case. */
    void checkAnyTableMatches(TableSelection selection) {
        if (!selection.isWholeCluster() && schema.getTablesList().stream().noneMatch(selection::matchesDefinition)) {
            throw new InvalidInputException("The include globs " + selection.includes() + " and the exclude globs "
                    + selection.excludes() + " leave no table");
        }
        List<String> wrongCaseGlobs =
                selection.excludes().isEmpty() ? List.of() : selection.findExcludesWithWrongCase(listQualifiedNames());
        if (!wrongCaseGlobs.isEmpty()) {
            throw new InvalidInputException("No table matches the exclude glob " + String.join(", ", wrongCaseGlobs)
                    + ". Write it in lower case, as Cassandra stores unquoted names");
        }
    }

    List<String> findUnmatchedIncludes(TableSelection selection) {
        return selection.includes().isEmpty() ? List.of() : selection.findUnmatchedIncludes(listQualifiedNames());
    }

    private List<String> listQualifiedNames() {
        return schema.getTablesList().stream()
                .map(table -> table.getKeyspace() + "." + table.getName())
                .toList();
    }
}
