package io.schemafence.manager.restore.schema;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.schema.Grants;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Intersects saved grants with those of later backups. Each resource is decided by the first backup that is passed and still
 * has it. A table or view is identified by its ID, and a keyspace by the ID of any of its tables. A function has no identity,
 * and keeps its saved grants, as does a resource that may have been dropped and created with the same ID.
 */
public final class GrantSets {
    private final SetMultimap<String, ByteString> tableIdsByUndecidedResource;
    private List<Grants.Grant> grants;
    private int omittedCount;

    public GrantSets(List<Grants.Grant> saved, ClusterSchema savedSchema) {
        grants = saved;
        tableIdsByUndecidedResource = indexTableIds(savedSchema);
        tableIdsByUndecidedResource
                .keySet()
                .retainAll(saved.stream().map(Grants.Grant::getResource).collect(Collectors.toSet()));
    }

    /** Returns the IDs of the tables by which a later backup shows that it has an undecided resource. */
    public Set<ByteString> getUndecidedTableIds() {
        return Set.copyOf(tableIdsByUndecidedResource.values());
    }

    public Set<String> getUndecidedKeyspaces() {
        return tableIdsByUndecidedResource.keySet().stream()
                .map(resource -> Splitter.on('/').splitToList(resource).get(1))
                .collect(Collectors.toSet());
    }

    /** On the undecided resources that {@code schema} has, keeps only the permissions that {@code later} has too, with their timestamps there. */
    public void retainGrants(Grants later, ClusterSchema schema) {
        SetMultimap<String, ByteString> laterIds = indexTableIds(schema);
        Set<String> decided = tableIdsByUndecidedResource.keySet().stream()
                .filter(resource ->
                        !Collections.disjoint(tableIdsByUndecidedResource.get(resource), laterIds.get(resource)))
                .collect(Collectors.toSet());
        tableIdsByUndecidedResource.keySet().removeAll(decided);
        Map<List<String>, Grants.Grant> laterGrants = Maps.uniqueIndex(later.getGrantsList(), GrantSets::getKey);
        decided.retainAll(grants.stream()
                .filter(grant -> hasSurvivingPermission(grant, laterGrants.get(getKey(grant))))
                .map(Grants.Grant::getResource)
                .collect(Collectors.toSet()));
        List<Grants.Grant> retained = new ArrayList<>();
        for (Grants.Grant grant : grants) {
            Grants.Grant current = decided.contains(grant.getResource())
                    ? laterGrants.getOrDefault(getKey(grant), Grants.Grant.getDefaultInstance())
                    : grant;
            List<String> permissions = grant.getPermissionsList().stream()
                    .filter(current.getPermissionsList()::contains)
                    .toList();
            omittedCount += grant.getPermissionsCount() - permissions.size();
            if (!permissions.isEmpty()) {
                retained.add(current.toBuilder()
                        .clearPermissions()
                        .addAllPermissions(permissions)
                        .build());
            }
        }
        grants = retained;
    }

    public Grants getGrants() {
        return Grants.newBuilder().addAllGrants(grants).build();
    }

    /** Returns the number of saved permissions that a later backup lacks. */
    public int getOmittedCount() {
        return omittedCount;
    }

    /** A drop revokes every permission, so one with its saved timestamp proves that the ID was not used again. The creator's usually has it. */
    private static boolean hasSurvivingPermission(Grants.Grant saved, Grants.@Nullable Grant later) {
        return later != null
                && !Collections.disjoint(
                        saved.getPermissionTimestampsMicrosMap().entrySet(),
                        later.getPermissionTimestampsMicrosMap().entrySet());
    }

    private static List<String> getKey(Grants.Grant grant) {
        return List.of(grant.getRole(), grant.getResource());
    }

    private static SetMultimap<String, ByteString> indexTableIds(ClusterSchema schema) {
        SetMultimap<String, ByteString> ids = HashMultimap.create();
        schema.getTablesList()
                .forEach(table -> List.of(
                                GrantClient.formatResource(TableName.of(table)),
                                "data/" + table.getKeyspace(),
                                "data/" + table.getKeyspace() + "/*",
                                "functions/" + table.getKeyspace())
                        .forEach(resource -> ids.put(resource, table.getId())));
        return ids;
    }
}
