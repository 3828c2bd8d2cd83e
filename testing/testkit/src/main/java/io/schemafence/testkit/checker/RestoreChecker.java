package io.schemafence.testkit.checker;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import io.schemafence.testkit.workload.Operation;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads every row of every table that a history names, and checks it against that history. */
public record RestoreChecker(CqlSession session, ConsistencyLevel consistency) {
    public CheckReport checkRestore(List<Operation> operations, BackupWindow window) {
        return checkRestore(operations, window, "");
    }

    /** Checks a restore that renamed each keyspace by prepending {@code keyspacePrefix}. */
    public CheckReport checkRestore(List<Operation> operations, BackupWindow window, String keyspacePrefix) {
        Set<String> existingTables = new HashSet<>();
        session.execute("SELECT keyspace_name, table_name FROM system_schema.tables")
                .forEach(row -> existingTables.add(row.getString(0) + "." + row.getString(1)));
        List<CheckReport> reports =
                operations.stream().collect(Collectors.groupingBy(Operation::table)).entrySet().parallelStream()
                        .map(entry -> {
                            String table = keyspacePrefix + entry.getKey();
                            Optional<TableContent> content = Optional.of(table)
                                    .filter(existingTables::contains)
                                    .map(name -> TableContent.readTable(session, name, consistency));
                            return new CheckReport(
                                    content.isPresent() ? 1 : 0,
                                    content.map(value -> value.rows().size()).orElse(0),
                                    TableChecker.checkTable(table, entry.getValue(), window, content));
                        })
                        .toList();
        return new CheckReport(
                reports.stream().mapToInt(CheckReport::tableCount).sum(),
                reports.stream().mapToLong(CheckReport::rowCount).sum(),
                reports.stream().flatMap(report -> report.violations().stream()).toList());
    }
}
