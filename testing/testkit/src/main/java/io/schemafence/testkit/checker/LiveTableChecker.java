package io.schemafence.testkit.checker;

import com.datastax.oss.driver.api.core.cql.Row;
import io.schemafence.testkit.checker.TableContent.RowKey;
import io.schemafence.testkit.workload.Operation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Checks rows that the caller has read, for a table without added columns to which no client writes any more. */
public final class LiveTableChecker {
    /** Requires every operation that a quorum acknowledged, and permits all others. */
    public static final BackupWindow WHOLE_HISTORY = new BackupWindow(Long.MAX_VALUE, Long.MAX_VALUE, false);

    private static final Set<String> COLUMNS = Set.of("version", "payload");

    private LiveTableChecker() {}

    public static CheckReport checkRows(String table, List<Operation> operations, List<Row> rows) {
        Map<RowKey, Map<String, Object>> valuesByKey = new HashMap<>();
        for (Row row : rows) {
            Map<String, Object> values = new HashMap<>();
            COLUMNS.forEach(column -> values.compute(column, (name, absent) -> row.getObject(name)));
            valuesByKey.put(new RowKey(row.getInt("pk"), row.getInt("ck")), values);
        }
        return new CheckReport(
                1,
                rows.size(),
                TableChecker.checkTable(
                        table, operations, WHOLE_HISTORY, Optional.of(new TableContent(COLUMNS, valuesByKey))));
    }
}
