package io.schemafence.manager.restore.schema;

import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.plan.InitialPlan;
import io.schemafence.manager.restore.plan.SchemaSteps;
import io.schemafence.manager.restore.plan.TablePlans;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.schema.SchemaChange;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Lets Cassandra itself find what it would reject: disabled features, missing classes, names that are taken. */
public final class StatementValidation {
    /** Two for each of three CMS members. */
    private static final int CONCURRENT_BATCH_COUNT = 6;

    private StatementValidation() {}

    /** Returns the reasons for which the target would reject the statements of a restore that has changed nothing yet. */
    public static List<String> findRejections(EventLoop loop, SchemaClient schema, RestorePlan plan, SchemaSteps steps)
            throws InterruptedException {
        InitialPlan initial = InitialPlan.derivePlan(plan);
        List<SchemaChange> keyspaceChanges = new ArrayList<>();
        initial.keyspaces().forEach(keyspace -> steps.createKeyspace(keyspace).ifPresent(keyspaceChanges::add));
        initial.tables().forEach(table -> keyspaceChanges.addAll(steps.listAllChanges(table)));
        plan.getKeyspacesList()
                .forEach(keyspace -> initial.findKeyspace(keyspace.getName())
                        .map(reduced -> steps.completeKeyspace(keyspace, reduced))
                        .orElseGet(() -> steps.createKeyspace(keyspace))
                        .ifPresent(keyspaceChanges::add));
        Set<String> rejections =
                new LinkedHashSet<>(LoopFutures.awaitResult(loop, schema.validateChanges(keyspaceChanges)));
        List<List<TablePlan>> batches = TablePlans.splitIntoBatches(plan.getTablesList(), CONCURRENT_BATCH_COUNT);
        LoopFutures.runForEach(
                loop, IntStream.range(0, batches.size()).boxed().toList(), CONCURRENT_BATCH_COUNT, batchIndex -> {
                    List<TablePlan> batch = batches.get(batchIndex);
                    Set<String> keyspaces = Set.copyOf(TablePlans.getKeyspaceNames(batch));
                    List<SchemaChange> changes = new ArrayList<>();
                    keyspaceChanges.stream()
                            .filter(change -> keyspaces.contains(change.getKeyspace()))
                            .forEach(changes::add);
                    batch.forEach(table -> initial.findTable(table)
                            .ifPresentOrElse(
                                    reduced ->
                                            steps.completeTable(table, reduced).ifPresent(changes::add),
                                    () -> changes.addAll(steps.listAllChanges(table))));
                    return schema.validateOnMember(changes, batchIndex).thenApply(rejections::addAll);
                });
        return List.copyOf(rejections);
    }
}
