package io.schemafence.agent.base;

import com.google.common.base.Ticker;
import io.schemafence.agent.log.StoredLog;
import io.schemafence.agent.rate.RateGovernor;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.reuse.ReuseIndex;
import io.schemafence.agent.reuse.ReuseScope;
import io.schemafence.agent.source.SnapshotClient;
import io.schemafence.agent.source.SnapshotSource;
import io.schemafence.agent.upload.BaseEntries;
import io.schemafence.agent.upload.UploadCounters;
import io.schemafence.agent.upload.UploadResult;
import io.schemafence.agent.upload.Uploader;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.StoreException;
import java.io.IOException;
import java.util.concurrent.ExecutorService;

/** What the cuts and refreshes of an agent share. */
record BaseContext(
        StoredLog log,
        StoredBases bases,
        BaseRegistry registry,
        SnapshotClient snapshots,
        Uploader uploader,
        RateGovernor governor,
        ExecutorService executor,
        Ticker ticker) {
    /** Like {@link Uploader#uploadSnapshot}. A saved segment that is lost, also locally, would fail every later call, so it clears the state. */
    UploadResult uploadSnapshot(
            ReuseScope scope,
            ReuseIndex reuseIndex,
            SnapshotSource source,
            BaseEntries entries,
            Throttle throttle,
            UploadCounters counters)
            throws IOException, InterruptedException {
        try {
            return uploader.uploadSnapshot(scope, reuseIndex, source, entries, throttle, counters);
        } catch (StoreException e) {
            if (MetadataCopies.isDamage(e)) {
                bases.clearState();
                throw new AgentException(AgentException.Kind.FAILED, "the bases are discarded: " + e.getMessage(), e);
            }
            throw e;
        }
    }
}
