package io.schemafence.agent.backup;

import com.google.common.base.Stopwatch;
import io.schemafence.agent.rate.RateGovernor;
import io.schemafence.agent.upload.Uploader;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;

/**
 * What all attempts of an agent share.
 *
 * @param previousSnapshotAge started with the newest snapshot of the whole node that was uploaded, if there is one
 * @param storeRequestCount the requests of all backups since the agent started
 */
record AttemptContext(
        SnapshotClient snapshots,
        Uploader uploader,
        RateGovernor governor,
        ExecutorService executor,
        AtomicReference<Stopwatch> previousSnapshotAge,
        LongSupplier storeRequestCount) {}
