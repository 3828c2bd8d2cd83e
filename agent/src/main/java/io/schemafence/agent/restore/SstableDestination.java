package io.schemafence.agent.restore;

import io.schemafence.agent.restore.plan.BuildTask;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.ReplicaEntry;
import io.schemafence.agent.restore.plan.UnreadableReplicaException;
import io.schemafence.protocol.plugin.BuildResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Receives the output of a {@link StagingPipeline}. Its methods are called from many threads. */
public interface SstableDestination {
    /** Builds a task's SSTables in an empty directory. */
    interface SstableFactory {
        BuildResult buildSstables(Path directory) throws IOException, InterruptedException;
    }

    /** Returns whether the tasks read {@code entry}. */
    default boolean acceptsEntry(ReplicaEntry entry) {
        return true;
    }

    /** Returns the task's SSTables, either from {@code factory} or from an earlier attempt. */
    BuildResult obtainSstables(PlannedTable table, BuildTask task, SstableFactory factory)
            throws IOException, InterruptedException;

    /**
     * Returns what to stage in place of {@code table}.
     *
     * @throws RuntimeException if the table cannot do without the replica
     */
    PlannedTable skipReplica(PlannedTable table, UnreadableReplicaException failure);

    /** Returns whether the task runs again without the one file that is unreadable. Otherwise {@link #skipReplica} is called. */
    default boolean tryOmitInput(PlannedTable table, UnreadableReplicaException failure) {
        return false;
    }

    /** Returns whether the other tables continue after this failure. The table is then never completed. */
    default boolean tryFailTable(PlannedTable table, TableRestoreException failure) {
        return false;
    }

    /** Called once for each table, when all of its SSTables are built. */
    void completeTable(PlannedTable table, List<BuildResult> results);
}
