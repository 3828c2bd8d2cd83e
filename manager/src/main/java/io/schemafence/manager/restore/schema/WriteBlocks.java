package io.schemafence.manager.restore.schema;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.plan.SchemaSteps;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.protocol.fill.UnfinishedRestores;
import io.schemafence.protocol.format.WriteBlock;
import io.schemafence.protocol.id.RestoreId;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/** Removes the {@link WriteBlock} of a restore that has ended before it replaced a table. */
public final class WriteBlocks {
    private WriteBlocks() {}

    /** Returns once none of {@code tables} has the block of restore {@code id}. */
    public static void unblockWrites(EventLoop loop, SchemaClient schema, RestoreId id, List<TableName> tables)
            throws InterruptedException {
        String triggerName = WriteBlock.getTriggerName(id);
        LoopFutures.awaitResult(
                loop,
                schema.reconcileSchema(
                        tables.stream().map(TableName::keyspace).distinct().toList(),
                        current -> tables.stream()
                                .flatMap(name -> current.findTable(name).stream())
                                .filter(table -> table.containsTriggers(triggerName))
                                .map(table -> SchemaSteps.dropTrigger(table, triggerName))
                                .toList()));
    }

    /** Removes the blocks that {@code listings} name, of each restore that {@code filter} accepts. */
    public static void unblockListedTables(
            EventLoop loop, SchemaClient schema, Collection<UnfinishedRestores> listings, Predicate<RestoreId> filter)
            throws InterruptedException {
        SetMultimap<RestoreId, TableName> tables = LinkedHashMultimap.create();
        listings.stream()
                .map(UnfinishedRestores::getBlockedTablesList)
                .distinct()
                .flatMap(List::stream)
                .forEach(table -> tables.put(
                        RestoreId.parse(table.getRestoreId()), new TableName(table.getKeyspace(), table.getName())));
        for (RestoreId id : tables.keySet()) {
            if (filter.test(id)) {
                unblockWrites(loop, schema, id, List.copyOf(tables.get(id)));
            }
        }
    }
}
