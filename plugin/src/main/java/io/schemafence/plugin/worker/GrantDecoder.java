package io.schemafence.plugin.worker;

import com.google.common.base.Splitter;
import io.schemafence.plugin.ddl.PasswordVersions;
import io.schemafence.plugin.schema.TypeConverter;
import io.schemafence.protocol.format.FunctionDefinition;
import io.schemafence.protocol.plugin.DecodeGrantsRequest;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.protocol.schema.PasswordVersion;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.cassandra.db.marshal.TypeParser;
import org.apache.cassandra.db.marshal.UTF8Type;
import org.apache.cassandra.db.rows.Cell;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.RowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterators;
import org.apache.cassandra.exceptions.RequestValidationException;
import org.apache.cassandra.utils.FBUtilities;

/** Reads the grants in saved files of {@code system_auth.role_permissions}, or the names in those of {@code system_auth.roles}. */
final class GrantDecoder {
    private static final Pattern FUNCTION_RESOURCE = Pattern.compile("functions/[^/]+/(.+)\\[(.*)]", Pattern.DOTALL);

    private GrantDecoder() {}

    /** Returns the live grants on the request's keyspaces and on what they contain. */
    static Grants decodeGrants(DecodeGrantsRequest request) throws IOException {
        Set<String> keyspaces = Set.copyOf(request.getKeyspacesList());
        Grants.Builder grants = Grants.newBuilder();
        try (InputFiles files = new InputFiles("")) {
            new PartitionMerge(
                            MergeSource.openInputs(files, request.getInputsList(), new TableLayout(request.getTable())))
                    .mergePartitions(partition -> {
                        String role = UTF8Type.instance.compose(
                                partition.partitionKey().getKey());
                        RowIterator rows = UnfilteredRowIterators.filter(partition, FBUtilities.nowInSeconds());
                        if (request.getTable().getName().equals("roles")) {
                            // The merge of a later DROP ROLE deletes the target's role with its password.
                            if (!partition.partitionLevelDeletion().isLive()) {
                                grants.putPasswords(
                                        role,
                                        PasswordVersion.newBuilder()
                                                .setTimestampMicros(partition
                                                        .partitionLevelDeletion()
                                                        .markedForDeleteAt())
                                                .build());
                            }
                            rows.forEachRemaining(row -> addRole(grants, role, row));
                        }
                        while (rows.hasNext()) {
                            Grants.Grant grant = decodeRow(role, rows.next());
                            if (grant.getPermissionsCount() > 0 && isInKeyspaces(grant.getResource(), keyspaces)) {
                                grants.addGrants(grant);
                            }
                        }
                    });
        }
        return grants.build();
    }

    private static void addRole(Grants.Builder grants, String role, Row row) {
        grants.addRoles(role);
        for (Cell<?> cell : row.cells()) {
            if (cell.column().name.toString().equals("salted_hash")) {
                grants.putPasswords(role, PasswordVersions.describePassword(cell.buffer(), cell.timestamp()));
            }
        }
    }

    /** The only other column is the set of permissions, whose elements are the paths of its cells. */
    private static Grants.Grant decodeRow(String role, Row row) {
        Grants.Grant.Builder grant = Grants.Grant.newBuilder()
                .setRole(role)
                .setResource(UTF8Type.instance.compose(row.clustering().bufferAt(0)));
        for (Cell<?> cell : row.cells()) {
            grant.setTimestampMicros(
                    grant.getPermissionsCount() == 0
                            ? cell.timestamp()
                            : Math.min(cell.timestamp(), grant.getTimestampMicros()));
            String permission = UTF8Type.instance.compose(cell.path().get(0));
            grant.addPermissions(permission).putPermissionTimestampsMicros(permission, cell.timestamp());
        }
        findFunction(grant.getResource()).ifPresent(grant::setFunction);
        return grant.build();
    }

    /** Returns empty for any other resource, and for a custom argument type whose class the worker lacks. */
    private static Optional<FunctionDefinition> findFunction(String resource) {
        Matcher parts = FUNCTION_RESOURCE.matcher(resource);
        if (!parts.matches()) {
            return Optional.empty();
        }
        FunctionDefinition.Builder function = FunctionDefinition.newBuilder().setName(parts.group(1));
        try {
            for (String type : Splitter.on('^').omitEmptyStrings().split(parts.group(2))) {
                function.addArgumentTypes(TypeConverter.toDataType(TypeParser.parse(type)));
            }
            return Optional.of(function.build());
        } catch (RequestValidationException e) {
            return Optional.empty();
        }
    }

    private static boolean isInKeyspaces(String resource, Set<String> keyspaces) {
        List<String> parts = Splitter.on('/').splitToList(resource);
        return parts.size() > 1
                && Set.of("data", "functions").contains(parts.get(0))
                && keyspaces.contains(parts.get(1));
    }
}
