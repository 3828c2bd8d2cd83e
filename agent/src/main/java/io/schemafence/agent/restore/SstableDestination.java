package io.schemafence.agent.restore;

import io.schemafence.agent.restore.plan.BuildTask;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Receives the output of a {@link StagingPipeline}. Its methods are called from many threads. */
public interface SstableDestination {
    /** Builds an SSTable in a given directory. */
    interface SstableFactory {
        StagedSstable buildSstable(Path directory) throws IOException;
    }

    /** Returns the task's SSTable, either from {@code factory} or from an earlier attempt. */
    StagedSstable obtainSstable(PlannedTable table, BuildTask task, SstableFactory factory) throws IOException;

    /** Called once for each table, when all of its SSTables are built. */
    void completeTable(PlannedTable table, List<StagedSstable> sstables);
}
