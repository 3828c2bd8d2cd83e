package io.schemafence.acceptance;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.cluster.CqlSessions;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Unchecked;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A cluster of an {@link AcceptanceFixture}, with a shared CQL session and shortcuts for the command line. */
public final class TestCluster extends LocalCluster {
    private final ClusterSettings.Builder settings;
    private final ImplicitLog implicitLog = new ImplicitLog(this);
    private final AutoCloseable admission;
    private CqlSession session;
    private volatile boolean isRateLimited;
    private volatile boolean isSchedulePaused;

    TestCluster(Path directory, ClusterSettings.Builder settings, AutoCloseable admission) {
        super(initializeDirectory(directory, settings.build()));
        this.settings = settings;
        this.admission = admission;
    }

    /** Runs {@code schemafence arguments} against this cluster, whatever the exit code. */
    public CommandResult runCli(String... arguments) {
        recordCommand(arguments);
        return getCli().run(arguments);
    }

    /** Runs {@code schemafence arguments --json}, requires exit code 0, and returns the document. */
    public JsonNode runJson(String... arguments) {
        recordCommand(arguments);
        return getCli().runJson(arguments);
    }

    /** Ends the limit that a test has set through {@link #runCli} or {@link #runJson}, if any. */
    void removeRateLimit() {
        if (isRateLimited) {
            runJson("rate-limit", "unlimited");
        }
    }

    /** Returns whether a test has run {@code schedule pause}, which also stops the renewal of bases. */
    boolean isSchedulePaused() {
        return isSchedulePaused;
    }

    private void recordCommand(String... arguments) {
        if (arguments.length > 1 && arguments[0].equals("rate-limit") && !arguments[1].startsWith("--")) {
            isRateLimited = !arguments[1].equals("unlimited");
        } else if (arguments.length > 1 && arguments[0].equals("schedule") && arguments[1].matches("pause|resume")) {
            isSchedulePaused = arguments[1].equals("pause");
        }
    }

    /** Returns the whole audit log, without the sessions and series that managers open and close on their own. */
    public List<JsonNode> readOperationAudit() {
        return runJson("audit", "--limit", "10000")
                .valueStream()
                .filter(entry -> !entry.path("action").asText().matches("(session|point_series)_.*"))
                .toList();
    }

    /** Returns the shared session: QUORUM, no schema metadata, no wait for schema agreement. */
    public synchronized CqlSession getSession() {
        if (session == null) {
            session = openSession();
        }
        return session;
    }

    synchronized boolean hasSession() {
        return session != null;
    }

    public ResultSet executeCql(String query, Object... values) {
        return getSession().execute(query, values);
    }

    /** Executes {@code query} with node {@code number} as the coordinator. */
    public ResultSet executeOnNode(int number, ConsistencyLevel consistency, String query, Object... values) {
        Node coordinator = CqlSessions.awaitNode(getSession(), getNode(number).getAddress());
        return getSession()
                .execute(SimpleStatement.newInstance(query, values)
                        .setNode(coordinator)
                        .setConsistencyLevel(consistency));
    }

    /** Executes schema changes through the first running node, and waits until every running node has applied them. */
    public void executeDdl(String... statements) {
        Node coordinator =
                CqlSessions.awaitNode(getSession(), getRunningAddresses().get(0));
        for (String statement : statements) {
            getSession().execute(SimpleStatement.newInstance(statement).setNode(coordinator));
        }
        awaitSchemaAgreement();
        if (hasImplicitLog() && Stream.of(statements).anyMatch(statement -> statement.contains("CREATE TABLE"))) {
            implicitLog.awaitBases();
        }
    }

    /** Returns whether only the fixture's default has turned the log on. Otherwise the next four methods do nothing. */
    public boolean hasImplicitLog() {
        return settings.isImplicitlyContinuous();
    }

    /** Makes the next backup hold the current files of {@code tables}, in bases. */
    public void renewBases(String... tables) {
        if (hasImplicitLog()) {
            implicitLog.invalidateBases(tables);
            implicitLog.awaitBases();
        }
    }

    /** From now on, only backups upload files. The first backup of a new table takes its snapshot, which becomes its base. */
    public void pauseRenewals() {
        if (hasImplicitLog()) {
            implicitLog.awaitBases();
            implicitLog.pauseRenewals();
        }
    }

    /** After {@link #pauseRenewals}, makes the next backup take a snapshot of {@code tables}. It flushes them. */
    public void invalidateBases(String... tables) {
        if (hasImplicitLog()) {
            implicitLog.invalidateBases(tables);
        }
    }

    /** Lets the next cleanup delete the stored log and bases that no backup needs. */
    public void closeSessions() {
        if (hasImplicitLog()) {
            implicitLog.closeSessions();
        }
    }

    /** After a node's restart, waits until the nodes see each other and the shared session reaches each of them. */
    public void awaitConnectivity() {
        awaitAllNodesLive();
        getRunningAddresses().forEach(address -> CqlSessions.awaitNode(getSession(), address));
    }

    /** Returns settings like the other nodes' for the address {@code SUBNET.number}, to pass to {@link #addNode}. */
    public NodeSettings.Builder describeNode(int number) {
        return settings.describeNode(number);
    }

    @Override
    public synchronized void close() {
        if (session != null) {
            session.close();
        }
        super.close();
        Unchecked.run(admission::close);
        implicitLog.printUsage();
    }
}
