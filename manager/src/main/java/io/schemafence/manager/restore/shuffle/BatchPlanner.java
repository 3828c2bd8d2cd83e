package io.schemafence.manager.restore.shuffle;

import com.google.common.math.LongMath;
import io.schemafence.protocol.format.RestoreBatch;
import io.schemafence.protocol.id.TableId;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/** Divides a restore into the batches that readers build and delete one after the other. */
public final class BatchPlanner {
    static final int MAX_TABLE_COUNT = 512;
    static final long MIN_BATCH_BYTES = 32L << 20;

    private static final int BATCHES_PER_NODE = 256;

    private BatchPlanner() {}

    /**
     * Returns batches in the order of table IDs, which is that of manifests and packs.
     *
     * @param tableBytes by source table ID, the most bytes that one saved node has of the table
     * @param nodeBytes the bytes of all these tables on the largest saved node
     * @param maxSliceBytes the size above which a table is divided by token, which makes readers read some extents twice
     */
    public static List<RestoreBatch> planBatches(
            NavigableMap<TableId, Long> tableBytes, long nodeBytes, long maxSliceBytes) {
        long maxBatchBytes = Math.min(maxSliceBytes, Math.max(MIN_BATCH_BYTES, nodeBytes / BATCHES_PER_NODE));
        List<RestoreBatch.Builder> batches = new ArrayList<>();
        int tableCount = 0;
        for (Map.Entry<TableId, Long> table : tableBytes.entrySet()) {
            long bytes = table.getValue();
            int sliceCount = Math.toIntExact(Math.max(1, LongMath.divide(bytes, maxSliceBytes, RoundingMode.UP)));
            RestoreBatch.Builder last = batches.isEmpty() ? null : batches.get(batches.size() - 1);
            if (last != null
                    && last.getSliceCount() == 1
                    && tableCount < MAX_TABLE_COUNT
                    && last.getNodeBytes() + bytes <= maxBatchBytes) {
                last.setLastTableId(table.getKey().toBytes()).setNodeBytes(last.getNodeBytes() + bytes);
                tableCount++;
                continue;
            }
            for (int sliceIndex = 0; sliceIndex < sliceCount; sliceIndex++) {
                batches.add(RestoreBatch.newBuilder()
                        .setLastTableId(table.getKey().toBytes())
                        .setSliceIndex(sliceIndex)
                        .setSliceCount(sliceCount)
                        .setNodeBytes(bytes / sliceCount));
            }
            tableCount = 1;
        }
        return batches.stream().map(RestoreBatch.Builder::build).toList();
    }
}
