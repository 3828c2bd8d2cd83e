package io.schemafence.plugin.worker;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.cassandra.db.ClockAndCount;
import org.apache.cassandra.db.context.CounterContext.ContextState;
import org.apache.cassandra.db.rows.Cell;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.transform.Transformation;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.CounterId;

/**
 * Gives every counter shard an ID that no node has. A shard's ID is its node's host ID, and host IDs repeat across
 * clusters, so an update on the target would otherwise replace a restored shard instead of adding to it. All replicas
 * derive the same IDs from one salt, so their values still reconcile, and importing twice changes nothing.
 */
final class CounterShardRenaming extends Transformation<UnfilteredRowIterator> {
    private final String salt;
    private final Map<CounterId, CounterId> newIds = new HashMap<>();

    CounterShardRenaming(String salt) {
        this.salt = salt;
    }

    @Override
    protected Row applyToStatic(Row row) {
        return row.isEmpty() ? row : applyToRow(row);
    }

    @Override
    protected Row applyToRow(Row row) {
        return row.transformAndFilter(
                data -> data instanceof Cell<?> cell && cell.isCounterCell() && cell.valueSize() > 0
                        ? cell.withUpdatedValue(renameShards(cell.buffer()))
                        : data);
    }

    private ByteBuffer renameShards(ByteBuffer context) {
        SortedMap<CounterId, ClockAndCount> shards = new TreeMap<>();
        for (ContextState shard = ContextState.wrap(context); shard.hasRemaining(); shard.moveToNext()) {
            shards.put(
                    newIds.computeIfAbsent(shard.getCounterId(), this::deriveId),
                    ClockAndCount.create(shard.getClock(), shard.getCount()));
        }
        ContextState renamed = ContextState.allocate(shards.size(), 0, 0);
        shards.forEach((id, value) -> renamed.writeGlobal(id, value.clock, value.count));
        return renamed.context;
    }

    private CounterId deriveId(CounterId oldId) {
        return CounterId.wrap(
                ByteBufferUtil.bytes(UUID.nameUUIDFromBytes((salt + oldId).getBytes(StandardCharsets.UTF_8))));
    }
}
