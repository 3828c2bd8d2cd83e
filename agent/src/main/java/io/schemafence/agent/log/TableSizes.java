package io.schemafence.agent.log;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.LogPosition;
import io.schemafence.protocol.log.RetainedRun;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The uncompressed bytes of each table in runs. */
final class TableSizes {
    /** Keeps a run's summary at 5 KB with any number of tables. An omitted table has at most 0.4% of the run. */
    static final int MAX_TABLE_COUNT = 256;

    private static final int ID_BYTES = 16;

    private TableSizes() {}

    /** Records the largest of {@code sizes} in {@code run}. */
    static void recordSizes(RetainedRun.Builder run, Map<TableId, Long> sizes) {
        ByteArrayOutputStream ids = new ByteArrayOutputStream();
        for (Map.Entry<TableId, Long> table : sizes.entrySet().stream()
                .collect(Comparators.greatest(MAX_TABLE_COUNT, Map.Entry.<TableId, Long>comparingByValue()))) {
            ids.writeBytes(table.getKey().toBytes().toByteArray());
            run.addTableSizes(table.getValue());
        }
        run.setTableIds(ByteString.copyFrom(ids.toByteArray()));
    }

    /** Sums each table's recorded sizes over the {@code runs} that end after its position. */
    static Map<TableId, Long> sumSizes(List<RetainedRun> runs, Map<TableId, LogPosition> positions) {
        Map<TableId, Long> sums = new HashMap<>();
        for (RetainedRun run : runs) {
            for (int i = 0; i < run.getTableSizesCount(); i++) {
                TableId tableId = TableId.fromBytes(run.getTableIds().substring(i * ID_BYTES, (i + 1) * ID_BYTES));
                LogPosition position = positions.get(tableId);
                if (position != null && run.getRun().getEnd() > position.value()) {
                    sums.merge(tableId, run.getTableSizes(i), Long::sum);
                }
            }
        }
        return sums;
    }
}
