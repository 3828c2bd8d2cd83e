package io.schemafence.agent.restore;

import io.schemafence.agent.rate.RateGovernor;
import io.schemafence.agent.restore.peer.PeerChannels;
import io.schemafence.agent.restore.peer.PeerListener;
import io.schemafence.store.MeteredObjectStore;
import java.util.concurrent.Semaphore;

/**
 * What the restores of a node share.
 *
 * @param meter the store of {@code resources}
 * @param downloads a view of it for the reads that count as progress, which leave out what each job reads to plan its work
 * @param prefetchPermits one for each byte of the fragments that wait in the heap for their merges
 */
record RestoreServices(
        StagingClient plugin,
        StagingResources resources,
        MeteredObjectStore meter,
        MeteredObjectStore downloads,
        RateGovernor governor,
        DiskReservations reservations,

        PeerListener listener,
        PeerChannels channels,
        Semaphore prefetchPermits) {
    /** Returns the services of one restore, with its own {@link #meter} and its own cap, or 0 for none. */
    RestoreServices forRestore(long bytesPerSecond) {
        MeteredObjectStore ownMeter = new MeteredObjectStore(resources.getStore());
        StagingResources metered = resources.withStore(ownMeter);
        return new RestoreServices(
                plugin,
                bytesPerSecond == 0 ? metered : metered.withRateLimit(bytesPerSecond),
                ownMeter,
                new MeteredObjectStore(ownMeter),
                governor,
                reservations,
                listener,
                channels,
                prefetchPermits);
    }
}
