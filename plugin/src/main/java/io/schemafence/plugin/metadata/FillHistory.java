package io.schemafence.plugin.metadata;

import com.google.common.collect.MapMaker;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.schema.FillMark;
import java.util.HashMap;
import java.util.Map;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Keeps the last epoch at which each existing table had a {@link FillMark}. Not thread-safe. */
final class FillHistory {
    private record LastMark(String restoreId, long epoch) {}

    private final Map<KeyspaceMetadata, Map<TableId, String>> restoreIdsByKeyspace =
            new MapMaker().weakKeys().makeMap();
    private final Map<TableId, LastMark> lastMarks = new HashMap<>();
    private long firstEpoch;
    private long lastEpoch = Long.MIN_VALUE;

    /** Takes metadata in ascending order of epochs. */
    void recordMetadata(ClusterMetadata metadata) {
        long epoch = metadata.epoch.getEpoch();
        if (epoch != lastEpoch + 1) {
            long modifiedEpoch = Math.min(epoch, metadata.schema.lastModified().getEpoch());
            firstEpoch = modifiedEpoch > lastEpoch ? modifiedEpoch : firstEpoch;
        }
        lastMarks.keySet().removeIf(tableId -> metadata.schema.getTableMetadata(tableId) == null);
        for (KeyspaceMetadata keyspace : metadata.schema.getKeyspaces()) {
            restoreIdsByKeyspace
                    .computeIfAbsent(keyspace, FillHistory::findRestoreIds)
                    .forEach((tableId, restoreId) -> lastMarks.put(tableId, new LastMark(restoreId, epoch)));
        }
        lastEpoch = epoch;
    }

    /** Adds the tables that were marked at {@code fromEpoch} or later to {@code response}. */
    CaptureSchemaResponse.Builder describeHistory(long fromEpoch, CaptureSchemaResponse.Builder response) {
        lastMarks.forEach((tableId, mark) -> {
            if (mark.epoch() >= fromEpoch) {
                response.addFillingTablesBuilder()
                        .setTableId(SchemaConverter.convertId(tableId))
                        .setRestoreId(mark.restoreId())
                        .setLastEpoch(mark.epoch());
            }
        });
        return response.setFillHistoryFromEpoch(firstEpoch);
    }

    private static Map<TableId, String> findRestoreIds(KeyspaceMetadata keyspace) {
        Map<TableId, String> restoreIds = new HashMap<>();
        keyspace.tables.forEach(
                table -> SchemaConverter.findFillingRestoreId(table).ifPresent(id -> restoreIds.put(table.id, id)));
        return restoreIds;
    }
}
