package io.schemafence.manager.restore;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.fill.FillRecordFormat;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.plan.TablePlans;
import io.schemafence.manager.restore.plan.TargetChangedException;
import io.schemafence.manager.restore.schema.GrantClient;
import io.schemafence.manager.restore.schema.SchemaClient;
import io.schemafence.protocol.fill.FillRecord;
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
    private Grants unwrittenGrants = Grants.getDefaultInstance();
    private Set<String> importedGuardResources = Set.of();

    RestoreGrants(RestorePlan plan, TargetNodes nodes, SchemaClient schema) {
        this.plan = plan;
        this.nodes = nodes;
        this.schema = schema;
        client = new GrantClient(nodes, schema);
    }

    /** Returns the compressed guard of {@code replaced}, or no bytes. The log must record it before it is written. */
    ByteString planReplacementGuard(List<TablePlan> replaced) throws InterruptedException {
        Grants current = client.readGrants(replaced);
        if (current.getGrantsCount() > 0 && !current.hasGuard()) {
            throw new TargetChangedException(
                    "Upgrade every agent to this manager's version: an older one loses the grants of a replaced table");
        }
        return encodeGuard(current.getGuard().toBuilder(), GrantClient.listResources(replaced));
    }

    void writeGuard(RestoreEntry restore) throws InterruptedException {
        client.writeGrants(ResumptionCodec.decodeGrants(restore));
    }

    /** Like {@link #planReplacementGuard}, but also for the saved grants, and later than the awaited nodes' drops. */
    ByteString planFinalGuard(RestoreEntry restore) throws InterruptedException {
        if (plan.getSavedGrants().getGrantsCount() == 0) {
            return ByteString.EMPTY;
        }
        schema.awaitAgreement();
        return encodeGuard(
                client.renewTimestamp(ResumptionCodec.decodeGrants(restore).getGuard()).toBuilder(),
                plan.getSavedGrants().getGrantsList().stream()
                        .map(Grants.Grant::getResource)
                        .toList());
    }

    /** Leaves them to the fill record if system_auth is unavailable. The name of one of {@code failedTables} may be a client's. */
    void writeSavedGrants(RestoreEntry restore, List<TablePlan> failedTables) throws InterruptedException {
        Set<String> failedResources = Set.copyOf(GrantClient.listResources(failedTables));
        Grants saved = plan.getSavedGrants().toBuilder()
                .clearRoles()
                .clearGrants()
                .addAllGrants(plan.getSavedGrants().getGrantsList().stream()
                        .filter(grant -> !failedResources.contains(grant.getResource()))
                        .toList())
                .build();
        boolean isWritten = saved.equals(Grants.getDefaultInstance())
                || client.tryWriteGrants(saved.toBuilder()
                        .mergeFrom(ResumptionCodec.decodeGrants(restore))
                        .build());
        unwrittenGrants = isWritten ? Grants.getDefaultInstance() : saved;
    }

    /**
     * After the import of {@code --roles}, returns a warning that names the saved roles that a later deletion hides. It
     * also finds the guards that the backup held, which this restore then removes with its own.
     */
    Optional<String> checkImportedRoles() throws InterruptedException {
        if (plan.getSavedGrants().getRolesCount() == 0) {
            return Optional.empty();
        }
        Grants current = client.readRoles();
        importedGuardResources = current.getGuard().getResourcesMap().keySet();
        Set<String> absentRoles = new TreeSet<>(plan.getSavedGrants().getRolesList());
        current.getRolesList().forEach(absentRoles::remove);
        return absentRoles.isEmpty()
                ? Optional.empty()
                : Optional.of(absentRoles.size() + " of the saved roles stay absent, with their grants and memberships,"
                        + " because the target dropped them later; create them again: "
                        + absentRoles.stream().limit(MAX_ROLE_NAME_COUNT).collect(joining(", ")));
    }

    /** Removes the guard if every member has applied {@code epoch}, and returns a record of what is left to do. */
    FillRecord.Builder finishGrants(RestoreEntry restore, Epoch epoch) throws InterruptedException {
        FillRecord.Builder record = FillRecordFormat.createRecord(restore.id(), epoch);
        boolean isUnwritten = !unwrittenGrants.equals(Grants.getDefaultInstance());
        if (isUnwritten) {
            record.setGrants(unwrittenGrants).setGrantsUnwritten(true);
        }
        GrantGuard recorded = ResumptionCodec.decodeGrants(restore).getGuard();
        GrantGuard.Builder guard = (isUnwritten || !importedGuardResources.isEmpty()
                        ? client.renewTimestamp(recorded)
                        : recorded)
                .toBuilder();
        importedGuardResources.forEach(resource -> guard.putResources(resource, ByteString.EMPTY));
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

    private static ByteString encodeGuard(GrantGuard.Builder guard, List<String> resources) {
        resources.forEach(resource -> guard.putResources(resource, ByteString.EMPTY));
        return guard.getTimestampMicros() == 0
                ? ByteString.EMPTY
                : ResumptionCodec.encodeMessage(
                        Grants.newBuilder().setGuard(guard).build());
    }
}
