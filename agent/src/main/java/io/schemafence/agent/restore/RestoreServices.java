package io.schemafence.agent.restore;

import io.schemafence.agent.rate.RateGovernor;
import io.schemafence.agent.restore.peer.PeerChannels;
import io.schemafence.agent.restore.peer.PeerListener;
import java.util.concurrent.Semaphore;

/**
 * What the restores of a node share.
 *
 * @param prefetchPermits one for each byte of the fragments that wait in the heap for their merges
 */
record RestoreServices(
        StagingClient plugin,
        StagingResources resources,
        RateGovernor governor,
        DiskReservations reservations,

        PeerListener listener,
        PeerChannels channels,
        Semaphore prefetchPermits) {
    /** Returns the services of one restore with its own cap, or 0 for none. */
    RestoreServices withRateLimit(long bytesPerSecond) {
        return bytesPerSecond == 0
                ? this
                : new RestoreServices(
                        plugin,
                        resources.withRateLimit(bytesPerSecond),
                        governor,
                        reservations,
                        listener,
                        channels,
                        prefetchPermits);
    }
}
