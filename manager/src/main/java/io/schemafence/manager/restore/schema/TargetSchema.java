package io.schemafence.manager.restore.schema;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.InitialPlan;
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
import io.schemafence.protocol.schema.ReserveTableCapacityRequest;
import io.schemafence.protocol.schema.SchemaChange;
import io.schemafence.protocol.schema.SchemaDescription;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the target's schema through the steps of one restore plan. Every method can be repeated. */
public final class TargetSchema {
    private static final Logger LOGGER = LoggerFactory.getLogger(TargetSchema.class);

    /** The committing node parses one batch while it applies another. */
    private static final int CONCURRENT_BATCH_COUNT = 2;

    private static final int SHARED_CLUSTER_BATCH_SIZE = 100;
    private static final int MAX_DROP_ATTEMPT_COUNT = 30;
    private static final Duration REVOCATION_BASE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration REVOCATION_TIMEOUT_PER_TABLE = Duration.ofSeconds(1);

    /** Runs directly before each drop of a restore that takes a safety backup. */
    @FunctionalInterface
    public interface DropCheck {
        /** Returns once {@code tables} may be dropped, or throws {@link TargetChangedException} if no further table may be. */
        void confirmDrops(List<TablePlan> tables) throws InterruptedException;
    }

    private final RestoreId id;
    private final RestorePlan plan;
    private final TargetNodes nodes;
    private final EventLoop loop;
    private final SchemaClient schema;
    private final Runnable ownershipCheck;
    private final List<TablePlan> userTables;
    private final FailedTables failedTables;
    private boolean usesBulkEntries;
    private boolean revokesGrantsOnDrop;
    private @Nullable Epoch blockEpoch;

    /** Creates the steps. {@code ownershipCheck} runs before each change, and throws if this manager must not make it. */
    public TargetSchema(
            RestoreId id, RestorePlan plan, TargetNodes nodes, SchemaClient schema, Runnable ownershipCheck) {
        this.id = id;
        this.plan = plan;
        this.nodes = nodes;
        this.schema = schema;
        this.ownershipCheck = ownershipCheck;
        loop = nodes.getLoop();
        userTables = TablePlans.filterByAction(plan, Action.CREATE, Action.FILL, Action.REPLACE);
        failedTables = new FailedTables(plan.getTablesList());
    }

    public boolean usesBulkEntries() {
        return usesBulkEntries;
    }

    /** Returns the tables that later steps skip. */
    public FailedTables getFailedTables() {
        return failedTables;
    }

    /** Throws unless the target, as it is now, accepts every statement of a restore that has changed nothing yet. */
    public void validateStatements() throws InterruptedException {
        List<String> rejections = StatementValidation.findRejections(loop, schema, plan, createSteps(describeSchema()));
        if (!rejections.isEmpty()) {
            throw new TargetChangedException(String.join("; ", rejections));
        }
    }

    /** Returns whether a keyspace must be created while ranges are moving, which Cassandra may put off for hours. */
    public boolean mayDelayKeyspaceCreation() throws InterruptedException {
        SchemaDescription description = describeSchema();
        return description.getRangesMoving() && description.getSchema().getKeyspacesCount() < plan.getKeyspacesCount();
    }

    /** Returns an epoch at which each table that {@code replaced} replace has this restore's write block. */
    public Epoch blockWrites(List<TablePlan> replaced) throws InterruptedException {
        return LoopFutures.awaitResult(loop, runTableStep(replaced, SchemaSteps::blockWrites));
    }

    /** Makes the target reject the drop of a table that was altered after {@code epoch}, as by the removal of its write block. */
    public void guardDrops(Epoch epoch) {
        blockEpoch = epoch;
    }

    /** Sets whether the target has authorization, so that each node reads system_auth for each table or view that is dropped. */
    public void setRevokesGrantsOnDrop(boolean revokesGrantsOnDrop) {
        this.revokesGrantsOnDrop = revokesGrantsOnDrop;
    }

    /** Returns a reason for which the target would now reject a drop that is guarded by {@code epoch}. */
    public Optional<String> findDropRejection(List<TablePlan> replaced, Epoch epoch) throws InterruptedException {
        SchemaSteps steps = createSteps(describeSchema());
        List<SchemaChange> drops = replaced.stream()
                .flatMap(table -> steps.dropBlockedTable(table, epoch).stream())
                .toList();
        if (drops.size() < replaced.size()) {
            return Optional.of("A table that is to be replaced was dropped during the safety backup");
        }
        return LoopFutures.awaitResult(loop, schema.validateChanges(drops)).stream()
                .findFirst();
    }

    /** Returns the plans whose replaced table still exists, and that have not failed. */
    public List<TablePlan> listPendingDrops() throws InterruptedException {
        SchemaSteps steps = createSteps(describeSchema());
        return removeFailedTables(getReplacedTables()).stream()
                .filter(steps::hasReplacedTable)
                .toList();
    }

    /** Returns the tables that are to be replaced and still exist. */
    public List<TableName> listUndroppedTables() throws InterruptedException {
        SchemaSteps steps = createSteps(describeSchema());
        return getReplacedTables().stream()
                .filter(steps::hasReplacedTable)
                .map(table -> TableName.of(table.getTarget()))
                .toList();
    }

    /**
     * Creates and marks the tables, and passes each batch to {@code listener} with an epoch at which it exists. What can
     * be rejected without loss comes before the first drop.
     */
    public void createTables(DropCheck dropCheck, BiConsumer<List<TablePlan>, Epoch> listener)
            throws InterruptedException {
        ReserveTableCapacityRequest reservation = ReserveTableCapacityRequest.newBuilder()
                .setTableCount(userTables.size())
                .build();
        LoopFutures.awaitResult(
                loop,
                nodes.callAwaitedNodes(endpoint -> nodes.getAgents().reserveTableCapacity(endpoint, reservation)));
        SchemaDescription description = describeSchema();
        chooseCommitMode(description);
        LoopFutures.awaitResult(
                loop, schema.awaitEpoch(new Epoch(description.getSchema().getEpoch())));
        createInitialSchema(dropCheck);
        Epoch epoch = LoopFutures.awaitResult(
                loop, runStep(getKeyspaceNames(), plan.getKeyspacesList(), SchemaSteps::createKeyspace));
        listener.accept(TablePlans.filterByAction(plan, Action.MERGE), epoch);
        createBatches(TablePlans.filterByAction(plan, Action.FILL), dropCheck, listener);
        if (!failedTables.listTables().isEmpty()) {
            throw new TargetChangedException(failedTables.describeReasons());
        }
        for (List<TablePlan> tables :
                TablePlans.splitByBulkEligibility(TablePlans.filterByAction(plan, Action.CREATE, Action.REPLACE))) {
            createBatches(tables, dropCheck, listener);
        }
    }

    /** A table that is left out here could never be created, so any conflict fails the restore. */
    private void createInitialSchema(DropCheck dropCheck) throws InterruptedException {
        InitialPlan initial = InitialPlan.derivePlan(plan);
        if (!initial.tables().isEmpty()) {
            LoopFutures.awaitResult(
                    loop, runStep(getKeyspaceNames(), initial.keyspaces(), SchemaSteps::createKeyspace));
            createBatches(initial.tables(), dropCheck, (tables, epoch) -> {});
            if (!failedTables.listTables().isEmpty()) {
                throw new TargetChangedException(failedTables.describeReasons());
            }
            LoopFutures.awaitResult(loop, runTableStep(initial.tables(), SchemaSteps::createIndexesAndViews));
        }
    }

    /** Replaces {@link #createTables} in a restore that resumes after it. It creates no table that a client has dropped. */
    public void resumeTables(BiConsumer<List<TablePlan>, Epoch> listener) throws InterruptedException {
        Epoch epoch = checkTables(SchemaSteps::requireCreatedTable);
        listener.accept(removeFailedTables(plan.getTablesList()), epoch);
    }

    /** Marks the failed tables again, which stay without rows, if a client has removed their marks. */
    public void remarkFailedTables() throws InterruptedException {
        if (!failedTables.listTables().isEmpty()) {
            LoopFutures.awaitResult(loop, runTableStep(failedTables.listTables(), SchemaSteps::remarkTable));
        }
    }

    /** Returns the newest epoch. A table that then lacks this restore's mark has failed. */
    @CanIgnoreReturnValue
    public Epoch checkMarks() throws InterruptedException {
        return checkTables(SchemaSteps::requireMark);
    }

    private Epoch checkTables(BiConsumer<SchemaSteps, TablePlan> requirement) throws InterruptedException {
        SchemaDescription description = describeSchema();
        SchemaSteps steps = createSteps(description);
        for (TablePlan table : userTables) {
            try {
                requirement.accept(steps, table);
            } catch (TargetChangedException e) {
                failedTables.addTable(table, e);
            }
        }
        return new Epoch(description.getSchema().getEpoch());
    }

    /**
     * Creates the indexes and views, and waits until the awaited nodes have built the indexes.
     *
     * @return the tables that have a view, whoever has created it
     */
    public List<TablePlan> createIndexesAndViews() throws InterruptedException {
        SchemaDescription description = describeSchema();
        chooseCommitMode(description);
        LoopFutures.awaitResult(
                loop, schema.awaitEpoch(new Epoch(description.getSchema().getEpoch())));
        for (List<TablePlan> batch : TablePlans.splitIntoBatches(removeFailedTables(userTables).stream()
                .filter(TargetSchema::mayHaveDependents)
                .toList())) {
            LoopFutures.awaitResult(
                    loop,
                    failedTables.isolateConflicts(
                            batch,
                            part -> runTableStep(part, SchemaSteps::createIndexesAndViews)
                                    .thenCompose(epoch -> schema.awaitBuilds(TablePlans.getTargetIds(part), epoch))
                                    .thenAccept(hostIds -> {})));
        }
        SchemaIndex before = new SchemaIndex(description.getSchema());
        return removeFailedTables(userTables).stream()
                .filter(table -> table.getViewsCount() > 0
                        || !before.getViews(TableName.of(table.getTarget())).isEmpty())
                .toList();
    }

    /** Sets the saved transactional modes, and then removes the marks, which turns compaction on. */
    public void unmarkTables() throws InterruptedException {
        chooseCommitMode(describeSchema());
        LoopFutures.runForEach(
                loop,
                TablePlans.splitIntoLargestBatches(removeFailedTables(userTables)),
                CONCURRENT_BATCH_COUNT,
                batch -> runTableStep(
                        batch,
                        (steps, table) -> steps.resetTransactionalMode(table).or(() -> steps.unmarkTable(table))));
        unmarkCopies();
        schema.awaitAgreementOfLiveNodes();
    }

    /** Removes the mark from the tables outside the plan, to which {@code CREATE TABLE ... LIKE} has copied it. */
    public void unmarkCopies() throws InterruptedException {
        Set<TableName> copies = new HashSet<>(schema.listMarkedTables(id));
        userTables.forEach(table -> copies.remove(TableName.of(table.getTarget())));
        for (TableName copy : copies) {
            LoopFutures.awaitResult(loop, runStep(List.of(copy.keyspace()), List.of(copy), SchemaSteps::unmarkCopy));
        }
    }

    /** Creates the views that the kept tables of an undo lack, and waits until Cassandra has built them. */
    public void createViewsOfKeptTables() throws InterruptedException {
        List<TablePlan> tables = plan.getKeptTablesList();
        if (!tables.isEmpty()) {
            Epoch epoch = LoopFutures.awaitResult(loop, runTableStep(tables, SchemaSteps::createIndexesAndViews));
            LoopFutures.awaitResult(loop, schema.awaitViewBuilds(TablePlans.getTargetIds(tables), epoch));
        }
    }

    /** Creates each replaced table that is absent, empty and marked, unless the target rejects it. */
    public void createDroppedTables() throws InterruptedException {
        SchemaDescription description = describeSchema();
        chooseCommitMode(description);
        SchemaIndex current = new SchemaIndex(description.getSchema());
        List<TablePlan> dropped = getReplacedTables().stream()
                .filter(table ->
                        current.findTable(TableName.of(table.getTarget())).isEmpty())
                .toList();
        try {
            for (List<TablePlan> batch : TablePlans.splitIntoBatches(dropped)) {
                LoopFutures.awaitResult(loop, createBatch(batch, (tables, epoch) -> {}));
            }
        } catch (TargetChangedException e) {
            LOGGER.warn("{} cannot create the tables that it has dropped: {}", id, e.getMessage());
        }
    }

    private List<TablePlan> removeFailedTables(List<TablePlan> tables) {
        return tables.stream()
                .filter(table -> !failedTables.containsTable(table))
                .toList();
    }

    private static boolean mayHaveDependents(TablePlan table) {
        return table.getAction() == Action.FILL
                || table.getViewsCount()
                                + table.getTarget().getIndexesCount()
                                + table.getTarget().getTriggersCount()
                        > 0;
    }

    /** A bulk entry rewrites the definition of every table, so only a target without other tables gets one. */
    private void chooseCommitMode(SchemaDescription description) {
        SchemaIndex current = new SchemaIndex(description.getSchema());
        long ownTableCount = userTables.stream()
                .filter(table ->
                        current.findTable(TableName.of(table.getTarget())).isPresent())
                .count();
        usesBulkEntries = !plan.getNoBulkSchema() && description.getUserTableCount() == ownTableCount;
        schema.setBulkTableIds(
                usesBulkEntries
                        ? userTables.stream()
                                .flatMap(table -> Stream.of(table.getTarget().getId(), table.getReplacedId()))
                                .filter(tableId -> !tableId.isEmpty())
                                .toList()
                        : List.of());
    }

    /** Without bulk entries, the nodes catch up after each batch, so that other clients' schema changes do not time out. */
    private void createBatches(List<TablePlan> tables, DropCheck dropCheck, BiConsumer<List<TablePlan>, Epoch> listener)
            throws InterruptedException {
        if (usesBulkEntries) {
            dropReplacedTables(tables, dropCheck);
            LoopFutures.runForEach(
                    loop,
                    TablePlans.splitIntoBatches(removeFailedTables(tables)),
                    CONCURRENT_BATCH_COUNT,
                    batch -> createBatch(batch, listener));
            return;
        }
        List<List<TablePlan>> batches = Lists.partition(tables, SHARED_CLUSTER_BATCH_SIZE);
        for (int index = 0; index < batches.size(); index++) {
            if (index > 0) {
                schema.awaitAgreement();
            }
            dropReplacedTables(batches.get(index), dropCheck);
            LoopFutures.awaitResult(loop, createBatch(removeFailedTables(batches.get(index)), listener));
        }
    }

    private CompletableFuture<Void> createBatch(List<TablePlan> batch, BiConsumer<List<TablePlan>, Epoch> listener) {
        return failedTables.isolateConflicts(
                batch,
                part -> runTableStep(part, SchemaSteps::createTable).thenAccept(epoch -> listener.accept(part, epoch)));
    }

    /** Without bulk entries a drop takes about a second, so each one gets its own {@code dropCheck}. */
    private void dropReplacedTables(List<TablePlan> tables, DropCheck dropCheck) throws InterruptedException {
        if (tables.stream().noneMatch(table -> table.getAction() == Action.REPLACE)) {
            return;
        }
        List<TablePlan> undropped = removeFailedTables(tables).stream()
                .filter(createSteps(describeSchema())::hasReplacedTable)
                .toList();
        List<List<TablePlan>> batches =
                usesBulkEntries ? TablePlans.splitIntoBatches(undropped) : Lists.partition(undropped, 1);
        for (int index = 0; index < batches.size(); index++) {
            if (index > 0) {
                schema.awaitAgreement();
            }
            Optional<RuntimeException> failure = dropBatch(batches.get(index), dropCheck);
            if (failure.isPresent()) {
                // The tables that have been dropped are still restored.
                listPendingDrops().forEach(table -> failedTables.addTable(table, failure.get()));
                return;
            }
        }
        if (revokesGrantsOnDrop && !batches.isEmpty()) {
            awaitRevocations(batches.get(batches.size() - 1));
        }
    }

    /**
     * Lets the nodes apply the drops of {@code batch} before the next log entry exists. That entry can block the threads
     * that a node's reads of system_auth need, so that each read times out. The wait is bounded, because the tables are
     * absent meanwhile. See journal/replace-stalls-metadata-log.md.
     */
    private void awaitRevocations(List<TablePlan> batch) throws InterruptedException {
        CompletableFuture<?> agreement = schema.awaitEpoch(schema.readLatestEpoch());
        CompletableFuture<?> timeout = LoopFutures.createTimer(
                loop,
                REVOCATION_BASE_TIMEOUT.plus(REVOCATION_TIMEOUT_PER_TABLE.multipliedBy(
                        GrantClient.listResources(batch).size())));
        loop.runUntil(() -> agreement.isDone() || timeout.isDone());
    }

    /** Repeats {@code dropCheck} whenever the target finds it too old. Returns the cause if no further table may be dropped. */
    private Optional<RuntimeException> dropBatch(List<TablePlan> batch, DropCheck dropCheck)
            throws InterruptedException {
        List<TablePlan> remaining = new ArrayList<>(batch);
        int attemptsWithoutProgress = 0;
        while (!remaining.isEmpty()) {
            try {
                if (plan.getSafetyBackup()) {
                    dropCheck.confirmDrops(remaining);
                }
            } catch (TargetChangedException e) {
                return Optional.of(e);
            }
            try {
                LoopFutures.awaitResult(
                        loop,
                        failedTables.isolateConflicts(
                                remaining,
                                part -> runTableStep(part, (steps, table) -> steps.dropBlockedTable(table, blockEpoch))
                                        .thenAccept(epoch -> {})));
                break;
            } catch (DropLeaseExpiredException e) {
                LOGGER.warn("{} checks its write block again: {}", id, e.getMessage());
                attemptsWithoutProgress =
                        remaining.retainAll(Set.copyOf(listPendingDrops())) ? 0 : attemptsWithoutProgress + 1;
                if (attemptsWithoutProgress == MAX_DROP_ATTEMPT_COUNT) {
                    return Optional.of(e);
                }
            }
        }
        return Optional.empty();
    }

    private CompletableFuture<Epoch> runTableStep(
            List<TablePlan> tables, BiFunction<SchemaSteps, TablePlan, Optional<SchemaChange>> step) {
        return runStep(TablePlans.getKeyspaceNames(tables), tables, step);
    }

    private <T> CompletableFuture<Epoch> runStep(
            Collection<String> keyspaces, List<T> subjects, BiFunction<SchemaSteps, T, Optional<SchemaChange>> step) {
        return schema.reconcileSchema(keyspaces, current -> {
            SchemaSteps steps = new SchemaSteps(id, new Epoch(plan.getEpoch()), current);
            List<SchemaChange> changes = subjects.stream()
                    .flatMap(subject -> step.apply(steps, subject).stream())
                    .toList();
            if (!changes.isEmpty()) {
                ownershipCheck.run();
            }
            return changes;
        });
    }

    private SchemaSteps createSteps(SchemaDescription description) {
        return new SchemaSteps(id, new Epoch(plan.getEpoch()), new SchemaIndex(description.getSchema()));
    }

    private SchemaDescription describeSchema() throws InterruptedException {
        return schema.describeSchema(getKeyspaceNames());
    }

    public List<TablePlan> getReplacedTables() {
        return TablePlans.filterByAction(plan, Action.REPLACE);
    }

    private List<String> getKeyspaceNames() {
        return plan.getKeyspacesList().stream().map(KeyspaceDefinition::getName).toList();
    }
}
