package io.schemafence.manager.restore;

import static io.schemafence.manager.restore.plan.TablePlans.filterByAction;
import static io.schemafence.manager.restore.plan.TablePlans.getKeyspaceNames;
import static io.schemafence.manager.restore.plan.TablePlans.getTargetIds;
import static io.schemafence.manager.restore.plan.TablePlans.splitIntoBatches;

import com.google.common.collect.Lists;
import io.schemafence.manager.operation.ConcurrentTasks;
import io.schemafence.manager.restore.data.DataLoader;
import io.schemafence.manager.restore.plan.SchemaIndex;
import io.schemafence.manager.restore.plan.SchemaSteps;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.plan.TablePlans;
import io.schemafence.manager.restore.plan.TargetChangedException;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.format.TablePlan.Action;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.protocol.schema.SchemaChange;
import io.schemafence.protocol.schema.SchemaDescription;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out a restore plan, from the phase that its log records. Every step can be repeated. */
final class RestoreProcedure {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestoreProcedure.class);
    private static final Duration NODE_OUTAGE_TIMEOUT = Duration.ofMinutes(15);
    /** The committing node parses one batch while it applies another. */
    private static final int CONCURRENT_BATCH_COUNT = 2;

    private static final int SHARED_CLUSTER_BATCH_SIZE = 100;

    private final RestoreId id;
    private final RestoreLog log;
    private final RestorePlan plan;
    private final TargetCluster cluster;
    private final SchemaClient schema;
    private final DataLoader data;
    private final List<TablePlan> userTables;
    /** The grants that a drop may have revoked, and that are not yet written back. */
    private Grants grants = Grants.getDefaultInstance();

    RestoreProcedure(RestoreLog log, TargetCluster cluster) {
        this.log = log;
        this.cluster = cluster;
        id = log.getEntry().id();
        plan = log.getState().decodePlan();
        schema = cluster.createSchemaClient(
                plan.getNodesList().stream().map(cluster::getEndpoint).toList(), NODE_OUTAGE_TIMEOUT);
        data = cluster.createDataLoader(id, plan);
        userTables = filterByAction(plan, Action.CREATE, Action.FILL, Action.REPLACE);
    }

    void runRemainingPhases() throws InterruptedException {
        if (log.getState().getPhase() != RestorePhase.BUILDING) {
            data.startStaging();
            if (log.getState().getPhase() == RestorePhase.PREPARING) {
                enterPhase(prepareReplacement(), RestorePhase.CREATING_SCHEMA);
            }
            if (log.getState().getPhase() == RestorePhase.CREATING_SCHEMA) {
                grants = log.getState().decodeGrants();
            }
            createSchema();
            enterPhase(getState(), RestorePhase.IMPORTING);
            data.awaitImported();
            requireSamePlacement();
            enterPhase(getState(), RestorePhase.BUILDING);
        }
        schema.awaitAgreement();
        buildIndexesAndViews();
        unmarkTables();
    }

    /** Returns the recorded state with the nodes' current progress. */
    RestoreState getState() {
        return log.getState().withProgress(data.getProgress());
    }

    /** Runs after the restore has ended, however it did. Grants are kept even for a table that is now absent. */
    void releaseResources() throws InterruptedException {
        data.endRestore();
        reinstateGrants();
    }

    private void enterPhase(RestoreState state, RestorePhase phase) {
        log.updateState(state.withPhase(phase));
        LOGGER.info("{} is in phase {}", id, phase);
    }

    /** The safety backup follows the download, so that it misses as few writes as possible. */
    private RestoreState prepareReplacement() throws InterruptedException {
        List<TablePlan> replaced = filterByAction(plan, Action.REPLACE);
        if (replaced.isEmpty()) {
            return getState();
        }
        data.awaitStaged();
        RestoreState state = getState();
        if (plan.getSafetyBackup()) {
            state = state.withSafetyBackup(cluster.backUpTables(
                    replaced.stream()
                            .map(table -> TableName.of(table.getTarget()))
                            .toList(),
                    id));
        }
        return state.withGrants(schema.readGrants(replaced.stream()
                .flatMap(table -> Stream.concat(Stream.of(table.getTarget()), table.getViewsList().stream()))
                .map(table -> "data/" + table.getKeyspace() + "/" + table.getName())
                .toList()));
    }

    private void createSchema() throws InterruptedException {
        schema.reserveTableCapacity(userTables.size());
        schema.awaitAgreement();
        Epoch epoch = runStep(getPlannedKeyspaceNames(), plan.getKeyspacesList(), SchemaSteps::createKeyspace);
        releaseTables(filterByAction(plan, Action.MERGE), epoch);
        boolean isClusterShared = hasOtherTables();
        for (List<TablePlan> tables : TablePlans.splitByBulkEligibility(userTables)) {
            if (isClusterShared) {
                createTablesInSharedCluster(tables);
            } else {
                ConcurrentTasks.runForEach(splitIntoBatches(tables), CONCURRENT_BATCH_COUNT, this::createTables);
            }
        }
        reinstateGrants();
    }

    private void reinstateGrants() throws InterruptedException {
        if (grants.getGrantsCount() == 0) {
            return;
        }
        try {
            // Each node revokes a table's grants when it applies the drop.
            schema.awaitAgreement();
        } finally {
            schema.writeGrants(grants);
        }
        LOGGER.info("{} has reinstated {} grants", id, grants.getGrantsCount());
        grants = Grants.getDefaultInstance();
    }

    /** Returns whether the target has tables that this restore does not concern, and so may have other clients. */
    private boolean hasOtherTables() throws InterruptedException {
        SchemaDescription description = schema.describeSchema(getPlannedKeyspaceNames());
        SchemaIndex current = new SchemaIndex(description.getSchema());
        return description.getUserTableCount()
                > userTables.stream()
                        .filter(table -> current.findTable(TableName.of(table.getTarget()))
                                .isPresent())
                        .count();
    }

    /** Other clients' schema changes time out behind a large batch, or behind an unbroken series of batches. */
    private void createTablesInSharedCluster(List<TablePlan> tables) throws InterruptedException {
        List<List<TablePlan>> batches = Lists.partition(tables, SHARED_CLUSTER_BATCH_SIZE);
        for (int index = 0; index < batches.size(); index++) {
            if (index > 0) {
                schema.awaitAgreement();
            }
            createTables(batches.get(index));
        }
    }

    private void createTables(List<TablePlan> batch) throws InterruptedException {
        if (batch.stream().anyMatch(table -> table.getAction() == Action.REPLACE)) {
            runStep(getKeyspaceNames(batch), batch, SchemaSteps::dropReplacedTable);
        }
        releaseTables(batch, runStep(getKeyspaceNames(batch), batch, SchemaSteps::createTable));
    }

    private synchronized void releaseTables(List<TablePlan> tables, Epoch epoch) throws InterruptedException {
        data.releaseTables(getTargetIds(tables), epoch);
    }

    /** The nodes staged the ranges that they had when the restore was planned. */
    private void requireSamePlacement() throws InterruptedException {
        if (plan.getSchemaOnly()) {
            return;
        }
        SchemaDescription description = schema.describeSchema(getPlannedKeyspaceNames());
        if (description.getRangesMoving() || !description.getRingList().equals(plan.getNodesList())) {
            throw new TargetChangedException("The target's nodes or tokens changed during the restore");
        }
        SchemaIndex current = new SchemaIndex(description.getSchema());
        for (KeyspaceDefinition planned : plan.getKeyspacesList()) {
            if (current.findKeyspace(planned.getName())
                    .filter(keyspace -> keyspace.getReplicationMap().equals(planned.getReplicationMap()))
                    .isEmpty()) {
                throw new TargetChangedException(
                        "The replication of keyspace " + planned.getName() + " changed during the restore");
            }
        }
    }

    private void buildIndexesAndViews() throws InterruptedException {

        List<TablePlan> tables = userTables.stream()
                .filter(table -> table.getAction() == Action.FILL
                        || table.getViewsCount()
                                        + table.getTarget().getIndexesCount()
                                        + table.getTarget().getTriggersCount()
                                > 0)
                .toList();
        if (!tables.isEmpty() && !plan.getSchemaOnly()) {
            // A view that already exists has seen none of the imported rows.
            schema.rebuildViews(getTargetIds(tables));
        }
        for (List<TablePlan> batch : splitIntoBatches(tables)) {
            schema.awaitBuilds(
                    getTargetIds(batch), runStep(getKeyspaceNames(batch), batch, SchemaSteps::createIndexesAndViews));
        }
    }

    private void unmarkTables() throws InterruptedException {
        ConcurrentTasks.runForEach(
                TablePlans.splitIntoLargestBatches(userTables),
                CONCURRENT_BATCH_COUNT,
                batch -> runStep(getKeyspaceNames(batch), batch, SchemaSteps::unmarkTable));
        schema.awaitAgreement();
    }

    private <T> Epoch runStep(
            Collection<String> keyspaces, List<T> subjects, BiFunction<SchemaSteps, T, Optional<SchemaChange>> step)
            throws InterruptedException {
        return schema.reconcileSchema(keyspaces, current -> {
            SchemaSteps steps = new SchemaSteps(id, current);
            List<SchemaChange> changes = subjects.stream()
                    .flatMap(subject -> step.apply(steps, subject).stream())
                    .toList();
            if (!changes.isEmpty() && !log.isOwned()) {
                throw new CancellationException("Restore " + id + " was cancelled or taken over");
            }
            return changes;
        });
    }

    private List<String> getPlannedKeyspaceNames() {
        return plan.getKeyspacesList().stream().map(KeyspaceDefinition::getName).toList();
    }
}
