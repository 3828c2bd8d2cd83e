package io.schemafence.plugin.ddl;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.protocol.schema.ReadGrantsRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.UntypedResultSet;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.db.marshal.LongType;
import org.apache.cassandra.db.marshal.UTF8Type;
import org.apache.cassandra.service.ClientState;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Reads and writes the grants of a restore in system_auth. */
final class TableGrants {
    private TableGrants() {}

    static Grants readGrants(ReadGrantsRequest request) {
        Grants.Builder grants = Grants.newBuilder();
        if (request.getListRoles()) {
            for (UntypedResultSet.Row row : executeQuery(
                    "SELECT role, salted_hash, writetime(salted_hash) AS written FROM system_auth.roles")) {
                grants.addRoles(row.getString("role"));
                if (row.has("salted_hash")) {
                    grants.putPasswords(
                            row.getString("role"),
                            PasswordVersions.describePassword(row.getBytes("salted_hash"), row.getLong("written")));
                }
            }
        }
        if (!isAuthorizationEnabled()) {
            return grants.build();
        }
        grants.getGuardBuilder().setTimestampMicros(ClientState.getTimestamp());
        if (request.getListRoles()) {
            GrantGuards.listGuardedResources()
                    .forEach(resource -> grants.getGuardBuilder().putResources(resource, ByteString.EMPTY));
        }
        for (String resource : request.getResourcesList()) {
            for (String role : listGrantees(resource)) {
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
        if (grants.getReloadCidrGroups()
                && DatabaseDescriptor.getCIDRAuthorizer().requireAuthorization()) {
            DatabaseDescriptor.getCIDRAuthorizer().loadCidrGroupsCache();
        }
        if (!isAuthorizationEnabled()) {
            return;
        }
        GrantGuards.watchGuard(grants.getWatchedGuard(), grants.getWatchEpoch());
        GrantReservations.reserveResources(grants);
        grants.getRetracted()
                .getGrantsList()
                .forEach(grant ->
                        retractGrant(grant, grants.getRetracted().getGuard().getTimestampMicros()));
        GrantGuards.writeGuard(grants.getGuard());
        ListMultimap<String, Grants.Grant> grantsByRole =
                Multimaps.index(grants.getGrantsList(), Grants.Grant::getRole);
        // With the guard, these reads need every replica that the writes need, so an outage leaves no grant written.
        Set<String> existingRoles =
                grantsByRole.keySet().stream().filter(TableGrants::hasRole).collect(Collectors.toSet());
        long timestampMicros = grants.hasGuard() ? grants.getGuard().getTimestampMicros() : ClientState.getTimestamp();
        Map<String, RevokedPermissions> revocationsByRole = new HashMap<>();
        for (Grants.Grant grant : grants.getGrantsList()) {
            if (!existingRoles.contains(grant.getRole())) {
                continue;
            }
            Set<String> permissions = new HashSet<>(grant.getPermissionsList());
            permissions.removeAll(revocationsByRole
                    .computeIfAbsent(grant.getRole(), role -> new RevokedPermissions(role, grantsByRole.get(role)))
                    .getPermissions(grant));
            if (permissions.isEmpty()) {
                continue;
            }
            executeQuery(
                    "UPDATE system_auth.role_permissions USING TIMESTAMP ? SET permissions = permissions + ? WHERE role = ? AND resource = ?",
                    timestampMicros,
                    permissions,
                    grant.getRole(),
                    grant.getResource());
            executeQuery(
                    "INSERT INTO system_auth.resource_role_permissons_index (resource, role) VALUES (?, ?)",
                    grant.getResource(),
                    grant.getRole());
            GrantReservations.revokeInheritedGrants(grant.getResource());
        }
    }

    /** Deletes each role's permissions on {@code resource} that were granted up to {@code timestampMicros}. */
    static void deleteGrants(String resource, long timestampMicros) {
        listGrantees(resource).forEach(role -> deleteGrant(role, resource, timestampMicros));
    }

    private static List<String> listGrantees(String resource) {
        return executeQuery(
                        "SELECT role FROM system_auth.resource_role_permissons_index WHERE resource = ? AND role > ''",
                        resource)
                .stream()
                .map(row -> row.getString("role"))
                .toList();
    }

    private static void deleteGrant(String role, String resource, long timestampMicros) {
        executeQuery(
                "DELETE FROM system_auth.role_permissions USING TIMESTAMP ? WHERE role = ? AND resource = ?",
                timestampMicros,
                role,
                resource);
    }

    /** Deletes the row only if it was written at {@code timestampMicros}. A cell tombstone would pass for a {@code REVOKE}. */
    private static void retractGrant(Grants.Grant grant, long timestampMicros) {
        for (UntypedResultSet.Row row : executeQuery(
                "SELECT writetime(permissions) AS times FROM system_auth.role_permissions WHERE role = ? AND resource = ?",
                grant.getRole(),
                grant.getResource())) {
            if (row.has("times") && row.getList("times", LongType.instance).contains(timestampMicros)) {
                deleteGrant(grant.getRole(), grant.getResource(), timestampMicros);
            }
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

    static UntypedResultSet executeQuery(String query, Object... values) {
        return QueryProcessor.execute(query, ConsistencyLevel.QUORUM, values);
    }
}
