package io.schemafence.manager.restore;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.fill.FillRecordFormat;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.SchemaIndex;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.plan.TablePlans;
import io.schemafence.manager.restore.plan.TargetChangedException;
import io.schemafence.manager.restore.schema.GrantClient;
import io.schemafence.manager.restore.schema.GrantTargets;
import io.schemafence.manager.restore.schema.GrantTargets.State;
import io.schemafence.manager.restore.schema.SchemaClient;
import io.schemafence.protocol.fill.FillRecord;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.schema.GrantGuard;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.repository.catalog.RestoreEntry;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The steps of one restore that concern grants and roles. A replaced table's grants are never written: a
 * {@link GrantGuard} keeps the drop from revoking them. Saved grants are written with a timestamp that the restore's log
 * holds, so a repeated write loses to any later {@code REVOKE}.
 */
final class RestoreGrants {
    private static final int MAX_ROLE_NAME_COUNT = 100;

    private final RestorePlan plan;
    private final TargetNodes nodes;
    private final SchemaClient schema;
    private final GrantClient client;
    private final Grants.Builder unretractedGrants = Grants.newBuilder();
    private boolean hasWrittenFirstGrants;
    private Grants unwrittenGrants = Grants.getDefaultInstance();

    RestoreGrants(RestorePlan plan, TargetNodes nodes, SchemaClient schema) {
        this.plan = plan;
        this.nodes = nodes;
        this.schema = schema;
        client = new GrantClient(nodes, schema);
    }

    /** Returns the compressed guard of the replaced tables and the saved grants, or no bytes. The log must record it before it is written. */
    ByteString planGuard() throws InterruptedException {
        List<TablePlan> replaced = TablePlans.filterByAction(plan, TablePlan.Action.REPLACE);
        Grants current = client.readGrants(replaced);
        if (current.getGrantsCount() > 0 && !current.hasGuard()) {
            throw new TargetChangedException(
                    "Upgrade every agent to this manager's version: an older one loses the grants of a replaced table");
        }
        GrantGuard.Builder guard = current.getGuard().toBuilder();
        GrantClient.listResources(replaced).forEach(resource -> guard.putResources(resource, ByteString.EMPTY));
        return encodeGuard(addSavedResources(guard.build()));
    }

    /** Precedes the creation of the schema, because Cassandra ignores a {@code REVOKE} of a permission that is not written yet. */
    void writeFirstGrants(RestoreEntry restore) throws InterruptedException {
        GrantGuard guard = ResumptionCodec.decodeGrants(restore).getGuard();
        if (guard.getResourcesCount() == 0) {
            return;
        }
        watchDrops(guard);
        GrantGuard.Builder replacementGuard = guard.toBuilder().clearResources();
        GrantClient.listResources(TablePlans.filterByAction(plan, TablePlan.Action.REPLACE))
                .forEach(resource -> replacementGuard.putResources(resource, ByteString.EMPTY));
        if (replacementGuard.getResourcesCount() > 0) {
            client.writeGrants(Grants.newBuilder().setGuard(replacementGuard).build());
        }
        List<Grants.Grant> grants = selectGrants(Set.of(State.ABSENT, State.PENDING_VIEW, State.PRESENT));
        hasWrittenFirstGrants = grants.isEmpty()
                || client.tryWriteGrants(
                        Grants.newBuilder().setGuard(guard).addAllGrants(grants).build());
    }

    /** Retracts the grants on the names that clients have taken meanwhile, and returns what the log must record next. */
    ByteString confirmFirstGrants(RestoreEntry restore) throws InterruptedException {
        Grants recorded = ResumptionCodec.decodeGrants(restore);
        retractGrants(recorded.getGuard(), Set.of(State.OF_CLIENT));
        return hasWrittenFirstGrants
                ? ResumptionCodec.encodeMessage(
                        recorded.toBuilder().setWrittenBeforeCreation(true).build())
                : ByteString.EMPTY;
    }

    /**
     * Removes the guard if every member has applied the drops, so that a client's drop revokes the grants without the
     * plugin too. The log must have left the phase of the drops, because a removed guard cannot be written again.
     */
    void removeGuardAfterDrops(RestoreEntry restore) throws InterruptedException {
        Grants recorded = ResumptionCodec.decodeGrants(restore);
        if (recorded.getWrittenBeforeCreation()
                && nodes.getAwaitedNodes().containsAll(nodes.getMembers())
                && schema.awaitAgreement().containsAll(nodes.getMembers())) {
            var unused = client.tryRemoveGuard(recorded.getGuard());
        }
    }

    /** Like {@link #planGuard}, if system_auth was unavailable at first, so that a late drop has met no guard. */
    ByteString planFinalGuard(RestoreEntry restore) throws InterruptedException {
        Grants recorded = ResumptionCodec.decodeGrants(restore);
        return plan.getSavedGrants().getGrantsCount() == 0 || recorded.getWrittenBeforeCreation()
                ? ByteString.EMPTY
                : encodeGuard(addSavedResources(recorded.getGuard()));
    }

    /** Writes what {@link #writeFirstGrants} could not, as for imported roles. Leaves it to the fill record if system_auth is unavailable. */
    void writeSavedGrants(RestoreEntry restore) throws InterruptedException {
        Grants recorded = ResumptionCodec.decodeGrants(restore);
        Grants.Builder builder = plan.getSavedGrants().toBuilder().clearRoles().clearGrants();
        if (!recorded.getWrittenBeforeCreation() || restoresRoles()) {
            builder.addAllGrants(selectGrants(Set.of(State.PENDING_VIEW, State.PRESENT)));
        }
        Grants saved = builder.build();
        boolean isWritten = saved.equals(Grants.getDefaultInstance())
                || client.tryWriteGrants(builder.mergeFrom(recorded).build());
        unwrittenGrants = isWritten ? Grants.getDefaultInstance() : saved;
    }

    /** After the import of {@code --roles}, has the nodes load the CIDR groups. One that misses this loads them at its next refresh. */
    void reloadCidrGroups() throws InterruptedException {
        if (restoresRoles()) {
            client.broadcastRequest(
                    Grants.newBuilder().setReloadCidrGroups(true).build());
        }
    }

    /**
     * After the import of {@code --roles}, returns a warning that names the saved roles that a later deletion hides. It
     * also removes the guards that only the backup held.
     */
    Optional<String> checkImportedRoles() throws InterruptedException {
        if (plan.getSavedGrants().getRolesCount() == 0) {
            return Optional.empty();
        }
        Grants current = client.readRoles();
        // A guard that was written after the plan has a higher timestamp, and stays.
        GrantGuard.Builder imported = current.getGuard().toBuilder()
                .setTimestampMicros(plan.getOtherGuards().getTimestampMicros());
        plan.getOtherGuards().getResourcesMap().keySet().forEach(imported::removeResources);
        if (imported.getResourcesCount() > 0) {
            client.removeGuard(imported.build());
        }
        Set<String> absentRoles = new TreeSet<>(plan.getSavedGrants().getRolesList());
        current.getRolesList().forEach(absentRoles::remove);
        return absentRoles.isEmpty()
                ? Optional.empty()
                : Optional.of(absentRoles.size() + " of the saved roles stay absent, with their grants and memberships,"
                        + " because the target dropped them later; create them again: "
                        + absentRoles.stream().limit(MAX_ROLE_NAME_COUNT).collect(joining(", ")));
    }

    /** Retracts the grants on what was not created, removes the guard if every member has applied {@code epoch}, and returns a record of what is left to do. */
    FillRecord.Builder finishGrants(RestoreEntry restore, Epoch epoch) throws InterruptedException {
        FillRecord.Builder record = FillRecordFormat.createRecord(restore.id(), epoch);
        GrantGuard recorded = ResumptionCodec.decodeGrants(restore).getGuard();
        retractGrants(recorded, Set.of(State.ABSENT, State.PENDING_VIEW, State.OF_CLIENT));
        if (unretractedGrants.getGrantsCount() > 0) {
            unwrittenGrants =
                    unwrittenGrants.toBuilder().setRetracted(unretractedGrants).build();
        }
        boolean isUnwritten = !unwrittenGrants.equals(Grants.getDefaultInstance());
        if (isUnwritten) {
            record.setGrants(unwrittenGrants).setGrantsUnwritten(true);
        }
        GrantGuard.Builder guard = (isUnwritten ? client.renewTimestamp(recorded) : recorded).toBuilder();
        if (guard.getResourcesCount() == 0) {
            return record;
        }
        Set<HostId> caughtUp = LoopFutures.awaitResult(nodes.getLoop(), schema.awaitEpoch(epoch));
        Set<HostId> lagging = Sets.difference(nodes.getMembers(), caughtUp).immutableCopy();
        if (isUnwritten || !lagging.isEmpty() || !client.tryRemoveGuard(guard.build())) {
            addTableIds(guard);
            record.addAllLaggingHostIds(FillRecordFormat.encodeHostIds(lagging))
                    .getGrantsBuilder()
                    .setGuard(guard);
        }
        return record;
    }

    private void addTableIds(GrantGuard.Builder guard) throws InterruptedException {
        for (TableDefinition table : schema.describeSchema(TablePlans.getKeyspaceNames(plan.getTablesList()))
                .getSchema()
                .getTablesList()) {
            String resource = GrantClient.formatResource(TableName.of(table));
            if (guard.containsResources(resource)) {
                guard.putResources(resource, table.getId());
            }
        }
    }

    private boolean restoresRoles() {
        return !TablePlans.filterByAction(plan, TablePlan.Action.MERGE).isEmpty();
    }

    /** A view is created last, so the drop of its table must revoke its grants too. */
    private void watchDrops(GrantGuard guard) throws InterruptedException {
        GrantGuard.Builder watched = guard.toBuilder();
        Grants.Builder request = Grants.newBuilder();
        for (TablePlan table : plan.getTablesList()) {
            GrantClient.listResources(List.of(table)).stream()
                    .filter(guard::containsResources)
                    .forEach(resource -> {
                        watched.putResources(resource, table.getTarget().getId());
                        request.putReservedResources(resource, table.getTarget().getName());
                    });
            if (table.getAction() != TablePlan.Action.CREATE) {
                // The undo of a replacement needs the grants, even if a client has created the table again.
                request.removeReservedResources(GrantClient.formatResource(TableName.of(table.getTarget())));
            }
        }
        client.broadcastRequest(request.setWatchedGuard(watched)
                .setWatchEpoch(schema.readLatestEpoch().value())
                .build());
    }

    /** Returns the saved grants whose resources now have one of {@code states}. */
    private List<Grants.Grant> selectGrants(Set<State> states) throws InterruptedException {
        if (plan.getSavedGrants().getGrantsCount() == 0) {
            return List.of();
        }
        GrantTargets targets = new GrantTargets(
                plan.getTablesList(),
                new SchemaIndex(schema.describeSchema(plan.getKeyspacesList().stream()
                                .map(KeyspaceDefinition::getName)
                                .toList())
                        .getSchema()));
        return plan.getSavedGrants().getGrantsList().stream()
                .filter(grant -> states.contains(targets.getState(grant)))
                .toList();
    }

    /** Leaves the retraction to the fill record if system_auth is unavailable. */
    private void retractGrants(GrantGuard guard, Set<State> states) throws InterruptedException {
        if (guard.getResourcesCount() == 0) {
            return;
        }
        unretractedGrants
                .addAllGrants(selectGrants(states))
                .getGuardBuilder()
                .setTimestampMicros(guard.getTimestampMicros());
        if (unretractedGrants.getGrantsCount() > 0
                && client.tryWriteGrants(
                        Grants.newBuilder().setRetracted(unretractedGrants).build())) {
            unretractedGrants.clear();
        }
    }

    /** Adds the resources of the saved grants, with a timestamp that is later than the awaited nodes' drops. */
    private GrantGuard addSavedResources(GrantGuard guard) throws InterruptedException {
        if (plan.getSavedGrants().getGrantsCount() == 0) {
            return guard;
        }
        schema.awaitAgreement();
        GrantGuard.Builder renewed = client.renewTimestamp(guard).toBuilder();
        plan.getSavedGrants()
                .getGrantsList()
                .forEach(grant -> renewed.putResources(grant.getResource(), ByteString.EMPTY));
        return renewed.build();
    }

    private static ByteString encodeGuard(GrantGuard guard) {
        return guard.getTimestampMicros() == 0
                ? ByteString.EMPTY
                : ResumptionCodec.encodeMessage(
                        Grants.newBuilder().setGuard(guard).build());
    }
}
