package io.schemafence.plugin.fill;

import org.apache.cassandra.batchlog.BatchlogManager;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.view.View;
import org.apache.cassandra.utils.TimeUUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Controls Cassandra's own builds of a table's materialized views on this node. */
final class ViewBuilds {
    private static final Logger LOGGER = LoggerFactory.getLogger(ViewBuilds.class);
    private static final long REPLAY_MARGIN_MILLIS = 5_000;
    private static final long POLL_INTERVAL_MILLIS = 500;

    private ViewBuilds() {}

    /**
     * Waits until the batches that this node has stored so far are delivered, or at most until their replay is overdue.
     * Unacknowledged view rows are among them, and a batch of a dropped table or view fails every later replay of the batchlog.
     */
    static void drainBatchlog() throws InterruptedException {
        TimeUUID newestId = TimeUUID.Generator.nextTimeUUID();
        String query = "SELECT id FROM system.batches WHERE token(id) <= token(?) LIMIT 1";
        for (long remainingMillis = BatchlogManager.getBatchlogTimeout() + REPLAY_MARGIN_MILLIS;
                remainingMillis > 0
                        && !QueryProcessor.executeInternal(query, newestId).isEmpty();
                remainingMillis -= POLL_INTERVAL_MILLIS) {
            var unused = BatchlogManager.instance.startBatchlogReplay();
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    /**
     * A failed build throws its exception from the first call that stops it. If that is the drop of the view, the node
     * does not apply the metadata log entry.
     */
    static void stopBuilds(ColumnFamilyStore base) {
        for (int remainingCount = base.viewManager.size(); remainingCount > 0; remainingCount--) {
            try {
                base.viewManager.stopBuild();
                return;
            } catch (RuntimeException | AssertionError e) {
                LOGGER.debug("Cassandra's build of a view of {} had failed", base.metadata, e);
            }
        }
    }

    /** Continues each unfinished build from its checkpoint. */
    static void resumeBuilds(ColumnFamilyStore base) {
        stopBuilds(base);
        base.viewManager.build();
    }

    /** Keeps Cassandra from building {@code view} again, and has it publish the build status. */
    static void markBuilt(View view) {
        SystemKeyspace.finishViewBuildStatus(view.getDefinition().keyspace(), view.name);
        view.build();
    }

    /** Starts the builds from the first token, for base rows that have bypassed the write path. */
    static void restartBuilds(ColumnFamilyStore base) {
        stopBuilds(base);
        for (View view : base.viewManager) {
            SystemKeyspace.setViewRemoved(base.getKeyspaceName(), view.name);
            view.build();
        }
    }
}
