package io.schemafence.manager.restore;

import com.google.protobuf.ByteString;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.data.DataLoader;
import io.schemafence.manager.restore.data.LoadRequests;
import io.schemafence.manager.restore.data.ViewLoader;
import io.schemafence.manager.restore.fill.FillRecordFormat;
import io.schemafence.manager.restore.fill.PendingNodeFiller;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.plan.TablePlans;
import io.schemafence.manager.restore.plan.TargetChangedException;
import io.schemafence.manager.restore.ring.Ring;
import io.schemafence.manager.restore.schema.SchemaClient;
import io.schemafence.manager.restore.schema.TargetSchema;
import io.schemafence.protocol.fill.FillRecord;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.Refusal;
import io.schemafence.repository.catalog.RestorePhase;
import io.schemafence.repository.catalog.RestoreProgress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** Carries out a restore plan, from the phase that its log records. Every step can be repeated. It uses only its caller's thread. */
final class RestoreProcedure {
    private static final Duration RANGE_MOVEMENT_POLL_INTERVAL = Duration.ofSeconds(2);

    private final RestoreDependencies dependencies;
    private final RestoreLog log;
    private final RestoreId id;
    private final RestorePlan plan;
    private final TargetNodes nodes;
    private final EventLoop loop;
    private final SchemaClient schemaClient;
    private final TargetSchema schema;
    private final RestoreGrants grants;
    private final DataLoader data;
    private final ViewLoader views;
    private final TruncationBaseline truncations;
    private final ProgressTracker progress;
    private final DropGuard dropGuard;

    /** Reads the target's ring. {@code listener} gets the progress several times a second. */
    RestoreProcedure(
            RestoreDependencies dependencies,
            RestoreLog log,
            TargetNodes nodes,
            BiConsumer<RestoreProgress, TransferProgress> listener)
            throws InterruptedException {

        this.dependencies = dependencies;
        this.log = log;
        this.nodes = nodes;
        id = log.getEntry().id();
        plan = log.getEntry().decodePlan();
        loop = nodes.getLoop();
        nodes.requireProtocolVersion();
        schemaClient = new SchemaClient(nodes);
        schema = new TargetSchema(id, plan, nodes, schemaClient, this::requireOwnership);
        grants = new RestoreGrants(plan, nodes, schemaClient);
        LoadRequests requests = new LoadRequests(id, plan);
        nodes.watchKeyspaces(requests.listKeyspaces(), new Epoch(plan.getEpoch()));
        data = new DataLoader(
                nodes, requests, () -> dependencies.getRateLimit(log.getEntry().cluster()));
        views = new ViewLoader(nodes, data, id);
        truncations = new TruncationBaseline(plan, log.getEntry().progress().nodes());
        progress = new ProgressTracker(log, plan, nodes, schemaClient, data, truncations, listener);
        dropGuard = new DropGuard(dependencies, id, nodes, schema, progress, this::requireOwnership);
    }

    /** Returns the progress with which the restore completes. */
    RestoreProgress runRemainingPhases() throws InterruptedException {
        try {
            return runPhases();
        } catch (TargetChangedException e) {
            boolean mayHaveRejectedDrop = RestoreFailures.mayHaveDroppedTables(log.getEntry())
                    && !schema.getFailedTables().listTables().isEmpty();
            throw mayHaveRejectedDrop ? new TargetChangedException(e, schema.listUndroppedTables()) : e;
        } finally {
            progress.logTimelines();
        }
    }

    private RestoreProgress runPhases() throws InterruptedException {
        progress.trackProgress();
        if (isBefore(RestorePhase.FINISHING)) {
            data.startLoading();
            if (isBefore(RestorePhase.CREATING_SCHEMA)) {
                prepareReplacement();
                progress.enterPhase(RestorePhase.CREATING_SCHEMA, grants.planGuard());
            }
            if (isBefore(RestorePhase.IMPORTING)) {
                createTables();
                progress.enterPhase(RestorePhase.IMPORTING, grants.confirmFirstGrants(log.getEntry()));
            } else {
                schema.resumeTables(data::permitImport);
            }
            if (isBefore(RestorePhase.BUILDING)) {
                schema.remarkFailedTables();
            }
            data.skipImports(schema.getFailedTables().listTables());
            grants.removeGuardAfterDrops(log.getEntry());
            fillReachableReplicas();
            views.getFailedTables().forEach(table -> schema.getFailedTables().addTable(table, views.createFailure()));
            RestoreRecords.recordTables(
                    nodes, plan, log, Set.copyOf(schema.getFailedTables().listTables()));
            if (!schema.getFailedTables().listTables().isEmpty()) {
                schema.unmarkTables();
                throw schema.getFailedTables().createFailure();
            }
            progress.enterPhase(RestorePhase.FINISHING, ByteString.EMPTY);
        }
        schema.unmarkTables();
        schema.createViewsOfKeptTables();
        DropSnapshots.deleteSnapshots(dependencies, nodes, log.getEntry(), plan).ifPresent(progress::addWarning);
        RestoreRelease.endStaging(nodes, id, "");
        return progress.publishProgress(RestorePhase.FINISHED);
    }

    List<String> getDamagedObjectKeys() {
        return data.getReport().getDamagedObjectKeys();
    }

    /**
     * Returns once nothing that is known prevents the replacement from finishing, and no acknowledged write would be
     * lost by it. Writes are blocked only after the download, for as short a time as possible.
     */
    private void prepareReplacement() throws InterruptedException {
        List<TablePlan> replaced = TablePlans.filterByAction(plan, TablePlan.Action.REPLACE);
        if (replaced.isEmpty()) {
            return;
        }
        awaitStaged(() -> false);
        if (plan.getSafetyBackup()) {
            dropGuard.takeSafetyBackup(replaced, () -> {
                requireOwnership();
                Duration startTime = loop.getTime();
                awaitStaged(() -> loop.hasElapsed(BlockedNodes.QUORUM_TIMEOUT, startTime));
            });
        }
        schema.validateStatements();
    }

    /** Returns once the rows are staged for the newest ring and replication. */
    private void awaitStaged(BooleanSupplier isTimedOut) throws InterruptedException {
        while (true) {
            loop.runUntil(() -> data.isStaged() || isTimedOut.getAsBoolean());
            if (isTimedOut.getAsBoolean()) {
                throw new TargetChangedException(nodes.describeMissingQuorum()
                        .orElse("The target's ring or replication changed during the safety backup"));
            }
            nodes.refreshRing(schemaClient.readLatestEpoch());
            nodes.refreshStates();
            if (schema.mayDelayKeyspaceCreation()) {
                LoopFutures.awaitDelay(loop, RANGE_MOVEMENT_POLL_INTERVAL);
            } else if (data.isStaged()) {
                return;
            }
        }
    }

    private void createTables() throws InterruptedException {
        views.prepareDrops(TablePlans.filterByAction(plan, TablePlan.Action.REPLACE));
        grants.writeFirstGrants(log.getEntry());
        schema.setRevokesGrantsOnDrop(
                ResumptionCodec.decodeGrants(log.getEntry()).hasGuard());
        data.yieldToTableCreation(schema::usesBulkEntries);
        schema.createTables(dropGuard::confirmDrops, data::permitImport);
    }

    /** Repeats its steps if a node returns or gains ranges meanwhile. When it returns, no node loads any more. */
    private void fillReachableReplicas() throws InterruptedException {
        boolean isFinished = false;
        while (!isFinished) {
            loop.runUntil(data::isImported);
            failRejectedImports();
            progress.enterPhase(RestorePhase.BUILDING, grants.planFinalGuard(log.getEntry()));
            grants.checkImportedRoles().ifPresent(progress::addWarning);
            grants.reloadCidrGroups();
            grants.writeSavedGrants(log.getEntry());
            long importCount = data.getReport().getImportCount();
            String ringVersion = nodes.getRing().getVersion();
            List<TablePlan> baseTables = schema.createIndexesAndViews();
            if (!baseTables.isEmpty() && !plan.getSchemaOnly()) {
                views.loadViews(baseTables, schemaClient.readLatestEpoch());
            }
            Epoch epoch = schema.checkMarks();
            FillRecord.Builder record = grants.finishGrants(log.getEntry(), epoch);
            nodes.refreshRing(epoch);
            Map<HostId, NodeState> states = nodes.refreshStates();
            states.values()
                    .forEach(state ->
                            truncations.findTruncatedTables(state).forEach(schema.getFailedTables()::addTable));
            isFinished = data.isImported()
                    && nodes.getRing().getVersion().equals(ringVersion)
                    && data.getReport().getImportCount() == importCount
                    && storeFillRecord(record, states.keySet());
        }
        data.stopLoading();
    }

    /** Precedes the next phase, from which on the release of a failed restore marks no table again. */
    private void failRejectedImports() throws InterruptedException {
        for (TablePlan table : plan.getTablesList()) {
            data.getReport()
                    .findImportRejection(TableId.fromBytes(table.getTarget().getId()))
                    .map(reason -> new TargetChangedException(
                            "Table " + TableName.of(table.getTarget()) + " was not imported: " + reason))
                    .ifPresent(failure -> schema.getFailedTables().addTable(table, failure));
        }
        schema.remarkFailedTables();
    }

    /**
     * Hands what is left over to {@link PendingNodeFiller}. Returns whether a quorum of each range has stored that, so that
     * every backup with a quorum learns of it, and the ring has not changed meanwhile.
     */
    private boolean storeFillRecord(FillRecord.Builder builder, Set<HostId> confirmedNodes)
            throws InterruptedException {
        Ring ring = data.getFilledRanges().getRing();
        FillRecordFormat.setFilledRanges(
                builder, data.getFilledRanges(), FillRecordFormat.groupTables(plan.getTablesList()), confirmedNodes);
        FillRecord record =
                builder.setReplicasDiffer(plan.getOnlySourcesCount() > 0).build();
        if (FillRecordFormat.isSettled(record)) {
            return true;
        }
        Set<HostId> holders = LoopFutures.awaitResult(
                        loop,
                        nodes.callAwaitedNodes(endpoint -> nodes.getAgents().storeFillRecord(endpoint, record)))
                .keySet();
        return ring.findKeyspacesWithoutQuorum(holders).isEmpty()
                && ring.getVersion().equals(nodes.getRing().getVersion());
    }

    private boolean isBefore(RestorePhase phase) {
        return log.getEntry().progress().phase().isBefore(phase);
    }

    private void requireOwnership() {
        if (!log.isOwned()) {
            throw new CatalogRefusalException(Refusal.LEASE_LOST, "Another manager has taken over " + id);
        }
        log.getEntry().checkRunning();
    }
}
