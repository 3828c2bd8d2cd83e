package io.schemafence.agent.log;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.LogPosition;
import io.schemafence.protocol.log.RetainedRun;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The uncompressed bytes of each table in runs. */
final class TableSizes {
    /** Keeps a run's summary at 5 KB with any number of tables. An omitted table has at most 0.4% of the run. */
    static final int MAX_TABLE_COUNT = 256;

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
        // A long log has hundreds of runs with mostly the same tables, and a lookup in positions can search several
        // segments.
        Map<TableId, Sum> sums = new HashMap<>();
        for (RetainedRun run : runs) {
            ByteBuffer ids = run.getTableIds().asReadOnlyByteBuffer();
            for (int i = 0; i < run.getTableSizesCount(); i++) {
                Sum sum = sums.computeIfAbsent(
                        new TableId(new UUID(ids.getLong(), ids.getLong())),
                        tableId -> new Sum(positions.get(tableId)));
                sum.byteCount += run.getRun().getEnd() > sum.start ? run.getTableSizes(i) : 0;
            }
        }
        return Map.copyOf(
                Maps.transformValues(Maps.filterValues(sums, sum -> sum.byteCount > 0), sum -> sum.byteCount));
    }

    private static final class Sum {
        final long start;
        long byteCount;

        Sum(@Nullable LogPosition position) {
            start = position == null ? Long.MAX_VALUE : position.value();
        }
    }
}
