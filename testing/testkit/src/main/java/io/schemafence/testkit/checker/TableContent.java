package io.schemafence.testkit.checker;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** The regular columns and all rows of one table, as a client read them. A row maps columns to non-null values. */
record TableContent(Set<String> columns, Map<RowKey, Map<String, Object>> rows) {
    record RowKey(int partitionKey, int clusteringKey) {}

    static TableContent readTable(CqlSession session, String table, ConsistencyLevel consistency) {
        ResultSet result = session.execute(SimpleStatement.newInstance("SELECT * FROM " + table)
                .setConsistencyLevel(consistency)
                .setPageSize(1000)
                .setIdempotent(true));
        Set<String> columns = new TreeSet<>();
        result.getColumnDefinitions()
                .forEach(column -> columns.add(column.getName().asInternal()));
        columns.removeAll(Set.of("pk", "ck"));
        Map<RowKey, Map<String, Object>> rows = new HashMap<>();
        for (Row row : result) {
            Map<String, Object> values = new HashMap<>();
            columns.forEach(
                    column -> Optional.ofNullable(row.getObject(column)).ifPresent(value -> values.put(column, value)));
            rows.put(new RowKey(row.getInt("pk"), row.getInt("ck")), values);
        }
        return new TableContent(columns, rows);
    }
}
