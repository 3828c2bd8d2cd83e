package io.schemafence.plugin.ddl;

import io.schemafence.protocol.schema.Grants;
import io.schemafence.protocol.schema.ReadGrantsRequest;
import java.util.Set;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.UntypedResultSet;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.db.marshal.UTF8Type;

/** Saves and reinstates the grants that Cassandra revokes when a table is dropped. */
final class TableGrants {
    private TableGrants() {}

    static Grants readGrants(ReadGrantsRequest request) {
        Grants.Builder grants = Grants.newBuilder();
        for (String resource : request.getResourcesList()) {
            for (UntypedResultSet.Row grantee : executeQuery(
                    "SELECT role FROM system_auth.resource_role_permissons_index WHERE resource = ?", resource)) {
                String role = grantee.getString("role");
                for (UntypedResultSet.Row row : executeQuery(
                        "SELECT permissions FROM system_auth.role_permissions WHERE role = ? AND resource = ?",
                        role,
                        resource)) {
                    if (row.has("permissions")) {
                        grants.addGrantsBuilder()
                                .setRole(role)
                                .setResource(resource)
                                .addAllPermissions(row.getSet("permissions", UTF8Type.instance));
                    }
                }
            }
        }
        return grants.build();
    }

    static void writeGrants(Grants grants) {
        for (Grants.Grant grant : grants.getGrantsList()) {
            executeQuery(
                    "UPDATE system_auth.role_permissions SET permissions = permissions + ? WHERE role = ? AND resource = ?",
                    Set.copyOf(grant.getPermissionsList()),
                    grant.getRole(),
                    grant.getResource());
            executeQuery(
                    "INSERT INTO system_auth.resource_role_permissons_index (resource, role) VALUES (?, ?)",
                    grant.getResource(),
                    grant.getRole());
        }
    }

    private static UntypedResultSet executeQuery(String query, Object... values) {
        return QueryProcessor.execute(query, ConsistencyLevel.QUORUM, values);
    }
}
