package io.schemafence.agent.backup;

import io.schemafence.agent.base.SnapshotPlan;
import io.schemafence.agent.rate.RateGovernor;
import io.schemafence.agent.reuse.ReuseScope;
import io.schemafence.agent.source.SnapshotClient;
import io.schemafence.agent.upload.Uploader;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * What all attempts of an agent share.
 *
 * @param storeRequestCount the requests of all backups since the agent started
 */
record AttemptContext(
        SnapshotClient snapshots,
        Uploader uploader,
        Function<ReuseScope, SnapshotPlan> planner,
        RateGovernor governor,
        ExecutorService executor,

        LongSupplier storeRequestCount) {}
