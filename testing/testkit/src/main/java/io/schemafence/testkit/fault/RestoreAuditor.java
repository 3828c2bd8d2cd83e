package io.schemafence.testkit.fault;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Streams;
import com.google.common.io.Files;
import dev.failsafe.Failsafe;
import dev.failsafe.FailsafeExecutor;
import dev.failsafe.RetryPolicy;
import io.schemafence.testkit.checker.CheckReport;
import io.schemafence.testkit.checker.LiveTableChecker;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.CqlSessions;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.process.ManagedProcess;
import io.schemafence.testkit.workload.Operation;
import java.io.File;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Reads restored tables through a chosen node. Each check returns a description of every deviation. */
public final class RestoreAuditor {
    /** Repeats a read that Cassandra failed, as it does until it has marked a faulty node down. A wrong row is never retried. */
    private static final FailsafeExecutor<Object> RETRY = Failsafe.with(List.of(RetryPolicy.builder()
            .handle(DriverException.class)
            .withDelay(Duration.ofSeconds(1))
            .withMaxAttempts(60)
            .build()));

    private final LocalCluster cluster;
    private final CqlSession session;
    private final NavigableSet<Long> rangeEnds = new TreeSet<>(List.of(Long.MAX_VALUE));
    private long rowCount;

    /** The nodes of {@code cluster} must be running, with {@code dynamic_snitch: false}. */
    public RestoreAuditor(LocalCluster cluster, CqlSession session) {
        this.cluster = cluster;
        this.session = session;
        for (CassandraNode node : cluster.getNodes()) {
            requireNonNull(readLocalRows(node, "SELECT tokens FROM system.local")
                            .get(0)
                            .getSet(0, String.class))
                    .forEach(token -> rangeEnds.add(Long.parseLong(token)));
        }
    }

    long getRowCount() {
        return rowCount;
    }

    /** Checks {@code keyspace.items}. At ONE, {@code node} answers from its own replica wherever it has one. */
    public List<String> checkItems(
            String keyspace, List<Operation> operations, CassandraNode node, ConsistencyLevel consistency) {
        CheckReport report =
                LiveTableChecker.checkRows(keyspace + ".items", operations, readItems(keyspace, node, consistency));
        rowCount += report.rowCount();
        return report.violations().isEmpty() ? List.of() : List.of(node + " at " + consistency + ": " + report);
    }

    /** Checks the counter table, the indexed table and its index. */
    public List<String> checkValues(
            String keyspace, Map<Integer, Long> valuesByKey, CassandraNode node, ConsistencyLevel consistency) {
        return checkSources(
                List.of("counters WHERE", "indexed WHERE", "indexed WHERE value > 0 AND"),
                keyspace,
                valuesByKey,
                node,
                consistency);
    }

    public List<String> checkView(
            String keyspace, Map<Integer, Long> valuesByKey, CassandraNode node, ConsistencyLevel consistency) {
        return checkSources(List.of("by_value WHERE"), keyspace, valuesByKey, node, consistency);
    }

    private List<String> checkSources(
            List<String> sources,
            String keyspace,
            Map<Integer, Long> valuesByKey,
            CassandraNode node,
            ConsistencyLevel consistency) {
        Multiset<Map.Entry<Integer, Long>> expected = HashMultiset.create(valuesByKey.entrySet());
        List<String> deviations = new ArrayList<>();
        for (String source : sources) {
            String query = "SELECT pk, value FROM " + keyspace + "." + source;
            Multiset<Map.Entry<Integer, Long>> actual = HashMultiset.create();
            scanRanges(query, source.startsWith("by_value") ? "value" : "pk", node, consistency)
                    .forEach(row -> actual.add(Map.entry(row.getInt(0), row.getLong(1))));
            rowCount += actual.size();
            if (!actual.equals(expected)) {
                deviations.add(node + " at " + consistency + ": " + query + " ... returned " + actual.size()
                        + " rows of " + expected.size()
                        + ", without " + Iterables.limit(Multisets.difference(expected, actual), 10)
                        + " and with " + Iterables.limit(Multisets.difference(actual, expected), 10));
            }
        }
        return deviations;
    }

    /** Returns the tables and views that any node has marked as incomplete, does not compact, or blocks writes to. */
    public List<String> findMarkedTables() {
        List<String> deviations = new ArrayList<>();
        for (CassandraNode node : cluster.getNodes()) {
            for (String kind : List.of("table", "view")) {
                readLocalRows(
                                node,
                                "SELECT keyspace_name, " + kind + "_name, comment, compaction FROM system_schema."
                                        + kind + "s")
                        .stream()
                        .filter(row -> requireNonNull(row.getString(2)).contains("[incomplete")
                                || "false"
                                        .equals(requireNonNull(row.getMap(3, String.class, String.class))
                                                .get("enabled")))
                        .forEach(row -> deviations.add(node + " has " + row.getFormattedContents()));
            }
            readLocalRows(node, "SELECT * FROM system_schema.triggers")
                    .forEach(row -> deviations.add(node + " has the trigger " + row.getFormattedContents()));
        }
        return deviations;
    }

    /** Returns the files in the staging directories, except the small records that prevent a second import, and the one
     * set of files that each node keeps for the repetition of a failed restore. */
    public List<String> findStagedFiles() {
        return cluster.getNodes().stream()
                .map(node ->
                        node.getDataDirectory().resolve(".schemafence-restore").toFile())
                .flatMap(directory -> Streams.stream(Files.fileTraverser().breadthFirst(directory)))
                .filter(file -> file.isFile() && !file.getName().matches("journal|.*\\.ended"))
                .map(File::toString)
                .filter(path -> !path.contains("/.schemafence-restore/kept/backups/"))
                .toList();
    }

    /** Returns the end of the log of each of {@code processes} that is not running. */
    public static List<String> findExits(List<? extends ManagedProcess> processes) {
        return processes.stream()
                .filter(process -> !process.isRunning())
                .map(process -> process + " has exited: " + process.readLogTail())
                .toList();
    }

    /** A returning node can have the newest epoch while its response threads still wait for a fetch of the log. */
    void awaitCoordinator(CassandraNode node) {
        readRows(SimpleStatement.newInstance("SELECT pk FROM " + FaultCampaign.KEYSPACE + ".table0 WHERE pk = -1")
                .setNode(CqlSessions.awaitNode(session, node.getAddress()))
                .setConsistencyLevel(ConsistencyLevel.QUORUM));
    }

    List<Row> readItems(String keyspace, CassandraNode node, ConsistencyLevel consistency) {
        return scanRanges("SELECT * FROM " + keyspace + ".items WHERE", "pk", node, consistency);
    }

    /** Reads each token range separately, because Cassandra sends a scan of adjacent ranges to a replica that has them all. */
    private List<Row> scanRanges(
            String queryPrefix, String partitionKey, CassandraNode node, ConsistencyLevel consistency) {
        Node coordinator = CqlSessions.awaitNode(session, node.getAddress());
        String query = queryPrefix + " token(" + partitionKey + ") > ? AND token(" + partitionKey + ") <= ?";
        return List.copyOf(rangeEnds).parallelStream()
                .map(end -> SimpleStatement.newInstance(
                        query, requireNonNullElse(rangeEnds.lower(end), Long.MIN_VALUE), end))
                .flatMap(scan -> readRows(scan.setNode(coordinator).setConsistencyLevel(consistency)).stream())
                .toList();
    }

    private List<Row> readLocalRows(CassandraNode node, String query) {
        return readRows(SimpleStatement.newInstance(query).setNode(CqlSessions.awaitNode(session, node.getAddress())));
    }

    private List<Row> readRows(SimpleStatement statement) {
        return RETRY.get(() -> session.execute(statement).all());
    }
}
