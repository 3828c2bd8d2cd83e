package io.schemafence.plugin.ddl;

import io.schemafence.protocol.schema.Grants;
import io.schemafence.protocol.schema.ReadGrantsRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.UntypedResultSet;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.db.marshal.UTF8Type;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Saves and reinstates the grants that Cassandra revokes when a table is dropped. */
final class TableGrants {
    private TableGrants() {}

    static Grants readGrants(ReadGrantsRequest request) {
        Grants.Builder grants = Grants.newBuilder();
        if (!isAuthorizationEnabled()) {
            return grants.build();
        }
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

    /** Skips the roles that do not exist: a role that is created later under such a name must not inherit a grant. */
    static void writeGrants(Grants grants) {
        renameDatacenters(grants.getDatacenterRenamesMap());
        if (!isAuthorizationEnabled()) {
            return;
        }
        Map<String, Boolean> existenceByRole = new HashMap<>();
        for (Grants.Grant grant : grants.getGrantsList()) {
            if (!existenceByRole.computeIfAbsent(grant.getRole(), TableGrants::hasRole)) {
                continue;
            }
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

    /** A datacenter that the cluster has keeps its name, so the cluster's own roles are unaffected and a repeat changes nothing. */
    private static void renameDatacenters(Map<String, String> allRenames) {
        Map<String, String> renames = new HashMap<>(allRenames);
        renames.keySet().removeAll(ClusterMetadata.current().directory.knownDatacenters());
        if (renames.isEmpty()) {
            return;
        }
        for (UntypedResultSet.Row row : executeQuery("SELECT role, dcs FROM system_auth.network_permissions")) {
            Set<String> datacenters = row.has("dcs") ? row.getFrozenSet("dcs", UTF8Type.instance) : Set.of();
            if (datacenters.stream().anyMatch(renames::containsKey)) {
                executeQuery(
                        "UPDATE system_auth.network_permissions SET dcs = ? WHERE role = ?",
                        datacenters.stream()
                                .map(name -> renames.getOrDefault(name, name))
                                .collect(Collectors.toSet()),
                        row.getString("role"));
            }
        }
    }

    /** Without authorization Cassandra neither revokes nor reads grants, and system_auth often has one replica. */
    private static boolean isAuthorizationEnabled() {
        return DatabaseDescriptor.getAuthorizer().requireAuthorization();
    }

    private static boolean hasRole(String role) {
        return !executeQuery("SELECT role FROM system_auth.roles WHERE role = ?", role)
                .isEmpty();
    }

    private static UntypedResultSet executeQuery(String query, Object... values) {
        return QueryProcessor.execute(query, ConsistencyLevel.QUORUM, values);
    }
}
