package io.schemafence.manager.restore;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.estimate.TableLocator;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.Findings;
import io.schemafence.manager.restore.plan.RestoreSource;
import io.schemafence.manager.restore.plan.SchemaIndex;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.schema.GrantMapping;
import io.schemafence.manager.restore.schema.GrantSets;
import io.schemafence.manager.restore.schema.SchemaClient;
import io.schemafence.protocol.agent.AssignedRanges;
import io.schemafence.protocol.agent.KeyspaceStagingPlan;
import io.schemafence.protocol.agent.ReadSavedGrantsRequest;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.agent.TableLocation;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.protocol.schema.PasswordVersion;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.store.StoreException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Has one agent read, from the backup, the grants that a restore writes and the names of the roles. */
final class SavedGrants {
    private static final TableName PERMISSIONS_TABLE = new TableName(SystemKeyspaces.AUTH, "role_permissions");
    private static final TableName ROLES_TABLE = new TableName(SystemKeyspaces.AUTH, "roles");

    /** Each costs a read of its grants, and tables that were dropped at different times have different ones. */
    private static final int MAX_LATER_SOURCE_COUNT = 4;

    private final TargetNodes nodes;
    private final SchemaClient schema;
    private final Findings findings;
    private final CompletableFuture<List<TableLocation>> locations;

    SavedGrants(
            TargetNodes nodes,
            SchemaClient schema,
            Findings findings,
            CompletableFuture<List<TableLocation>> locations) {
        this.locations = locations;
        this.nodes = nodes;
        this.schema = schema;
        this.findings = findings;
    }

    /** Returns the IDs of the saved tables that will be read. */
    static List<ByteString> listTableIds(RestoreSource source, GrantMapping mapping, boolean readsRoles) {
        SchemaIndex saved = new SchemaIndex(source.schema());
        return Stream.concat(
                        saved
                                .findTable(PERMISSIONS_TABLE)
                                .filter(table -> !mapping.getSourceKeyspaces().isEmpty())
                                .stream(),
                        saved.findTable(ROLES_TABLE).filter(table -> readsRoles).stream())
                .map(TableDefinition::getId)
                .toList();
    }

    /** Returns the grants on the keyspaces of {@code mapping}. Damage to them gives a warning, because it must not keep the rows from a restore. */
    CompletableFuture<Grants> readGrants(RestoreId id, RestoreSource source, GrantMapping mapping) {
        Optional<TableDefinition> table = new SchemaIndex(source.schema()).findTable(PERMISSIONS_TABLE);
        if (table.isEmpty() || mapping.getSourceKeyspaces().isEmpty()) {
            return CompletableFuture.completedFuture(Grants.getDefaultInstance());
        }
        if (lacksQuorum(source.root())
                || RootManifests.getOmittedTableIds(source.root())
                        .contains(TableId.fromBytes(table.get().getId()))) {
            findings.addWarning(
                    "The backup lacks a quorum of replicas of system_auth, so some grants on the restored tables may be missing");
        }
        return createRequest(id, source, table.get(), mapping.getSourceKeyspaces())
                .thenCompose(request -> nodes.retryCall(() ->
                        readOnce(request, "The tables are restored without their grants, which cannot be read: ")));
    }

    /**
     * Returns, under the target's names, those of the {@code saved} grants that the newest later source with their resource
     * still has. One that cannot be read is ignored, like the sources beyond {@link #MAX_LATER_SOURCE_COUNT}.
     */
    Grants selectUnrevokedGrants(
            RestoreId id, RestoreSource source, GrantMapping mapping, Grants saved, LaterSources laterSources)
            throws InterruptedException {
        GrantSets sets = new GrantSets(mapping.selectGrants(saved), source.schema());
        List<BackupId> laterIds = new ArrayList<>();
        try {
            while (laterIds.size() < MAX_LATER_SOURCE_COUNT
                    && !sets.getUndecidedTableIds().isEmpty()) {
                Optional<RestoreSource> later =
                        laterSources.findNewest(sets.getUndecidedTableIds(), sets.getUndecidedKeyspaces());
                if (later.isEmpty()) {
                    break;
                }
                sets.retainGrants(
                        readLaterGrants(id, later.get(), sets.getUndecidedKeyspaces()),
                        later.get().schema());
                laterIds.add(later.get().id());
            }
        } catch (AgentException | StoreException e) {
            findings.addWarning("The restore may return grants that were revoked after the backup, because those of a"
                    + " later backup or recovery point cannot be read: " + e.getMessage());
        }
        if (sets.getOmittedCount() > 0) {
            findings.addWarning(sets.getOmittedCount()
                    + " saved permissions are omitted, because they had been revoked by the time of " + laterIds);
        }
        return mapping.mapGrants(sets.getGrants());
    }

    private Grants readLaterGrants(RestoreId id, RestoreSource later, Set<String> keyspaces)
            throws InterruptedException {
        TableDefinition table =
                new SchemaIndex(later.schema()).findTable(PERMISSIONS_TABLE).orElseThrow();
        ReadSavedGrantsRequest request = ReadSavedGrantsRequest.newBuilder()
                .addAllKeyspaces(keyspaces)
                .setPlan(planWholeTable(id, later, table))
                .addAllLocations(LoopFutures.awaitResult(
                        nodes.getLoop(), TableLocator.locateTable(nodes, id, later, table.getId())))
                .build();
        return LoopFutures.awaitResult(
                nodes.getLoop(),
                nodes.retryCall(() ->
                        schema.callCoordinator(endpoint -> nodes.getAgents().readSavedGrants(endpoint, request))));
    }

    /** Returns the names and passwords of the saved roles. */
    Grants readRoles(RestoreId id, RestoreSource source) throws InterruptedException {
        Optional<TableDefinition> table = new SchemaIndex(source.schema()).findTable(ROLES_TABLE);
        if (table.isEmpty()) {
            return Grants.getDefaultInstance();
        }
        ReadSavedGrantsRequest request =
                LoopFutures.awaitResult(nodes.getLoop(), createRequest(id, source, table.get(), List.of()));
        return LoopFutures.awaitResult(
                nodes.getLoop(),
                nodes.retryCall(() ->
                        readOnce(request, "A role that the target has dropped stays absent, and cannot be named: ")));
    }

    /** Returns the {@code current} roles whose password a merge of the {@code saved} ones replaces or deletes. Two defaults both have the time 0. */
    static List<String> findChangedPasswords(Grants saved, Grants current) {
        return current.getRolesList().stream()
                .filter(saved::containsPasswords)
                .filter(role -> {
                    PasswordVersion password = saved.getPasswordsOrThrow(role);
                    PasswordVersion present = current.getPasswordsOrDefault(role, PasswordVersion.getDefaultInstance());
                    return password.getTimestampMicros() > present.getTimestampMicros()
                            && !password.getDigest().equals(present.getDigest());
                })
                .sorted()
                .toList();
    }

    private CompletableFuture<ReadSavedGrantsRequest> createRequest(
            RestoreId id, RestoreSource source, TableDefinition table, List<String> keyspaces) {
        return locations.thenApply(found -> ReadSavedGrantsRequest.newBuilder()
                .addAllKeyspaces(keyspaces)
                .setPlan(planWholeTable(id, source, table))
                .addAllLocations(Iterables.filter(
                        found, location -> location.getTableId().equals(table.getId())))
                .build());
    }

    /** Returns the plan with which one agent stages all rows of the saved {@code table}. */
    static StagingPlan planWholeTable(RestoreId id, RestoreSource source, TableDefinition table) {
        return StagingPlan.newBuilder()
                .setRestoreId(id.value())
                .setRootManifest(source.rootReference())
                .addAssignedRanges(
                        AssignedRanges.newBuilder().addAllRanges(TokenRanges.toRanges(TokenRanges.WHOLE_RING)))
                .addKeyspaces(KeyspaceStagingPlan.newBuilder()
                        .setSourceKeyspace(table.getKeyspace())
                        .addTableDefinitions(table.toByteString()))
                .build();
    }

    private CompletableFuture<Grants> readOnce(ReadSavedGrantsRequest request, String warningPrefix) {
        return schema.callCoordinator(endpoint -> nodes.getAgents().readSavedGrants(endpoint, request))
                .exceptionallyCompose(failure -> {
                    if (!(failure.getCause() instanceof AgentException e)
                            || e.getKind().isOutage()
                            || e.getKind() == AgentException.Kind.FAILED) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    return readFromAnyNode(
                            request, List.copyOf(nodes.getAvailableNodes()).iterator(), warningPrefix + e.getMessage());
                });
    }

    /** One agent alone may lack a key or have a broken worker, so only a failure of all {@code hostIds} counts as damage. */
    private CompletableFuture<Grants> readFromAnyNode(
            ReadSavedGrantsRequest request, Iterator<HostId> hostIds, String warning) {
        if (!hostIds.hasNext()) {
            findings.addWarning(warning);
            return CompletableFuture.completedFuture(Grants.getDefaultInstance());
        }
        return nodes.callNode(hostIds.next(), endpoint -> nodes.getAgents().readSavedGrants(endpoint, request))
                .exceptionallyCompose(failure -> readFromAnyNode(request, hostIds, warning));
    }

    private static boolean lacksQuorum(RootManifest root) {
        return root.getKeyspaceCoverageList().stream()
                .anyMatch(coverage -> coverage.getKeyspacesList().contains(SystemKeyspaces.AUTH)
                        && coverage.getLevel() == CoverageLevel.COVERAGE_LEVEL_INSUFFICIENT);
    }
}
