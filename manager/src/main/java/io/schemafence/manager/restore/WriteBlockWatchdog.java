package io.schemafence.manager.restore;

import io.schemafence.manager.operation.OperationRunner;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.schema.SchemaClient;
import io.schemafence.manager.restore.schema.WriteBlocks;
import io.schemafence.protocol.fill.UnfinishedRestores;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.RestoreEntry;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the write block of a restore that can neither go on nor record its end, and sends no request to the store. That is
 * safe at any time, because the target rejects the drop of a table whose block was removed after its safety backup started.
 * Time is counted in polls, so a pause of this process expires no timeout.
 */
final class WriteBlockWatchdog {
    private static final Logger LOGGER = LoggerFactory.getLogger(WriteBlockWatchdog.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);
    private static final int OUTAGE_POLL_COUNT = 60;
    private static final int CANCELLATION_POLL_COUNT = 5;

    /** The age, in polls, of each cancellation that the catalog has not recorded. */
    private final Map<RestoreId, Integer> pendingCancellations = new ConcurrentHashMap<>();

    private final RestoreDependencies dependencies;
    private final OperationRunner runner;
    private long lastHeartbeatCount;
    private int outagePollCount;
    private long lastCatalogReadCount;
    private int unreadablePollCount;

    WriteBlockWatchdog(RestoreDependencies dependencies, OperationRunner runner) {
        this.dependencies = dependencies;
        this.runner = runner;
    }

    /** Runs {@code cancellation}, on any thread. If the store delays or fails it, a later poll removes the block. */
    void watchCancellation(RestoreId id, Runnable cancellation) {
        pendingCancellations.putIfAbsent(id, 0);
        try {
            cancellation.run();
            pendingCancellations.remove(id);
        } catch (CatalogRefusalException e) {
            pendingCancellations.remove(id);
            throw e;
        }
    }

    /** Returns the delay before the next poll. Only one thread calls this. */
    Duration pollWriteBlocks() throws InterruptedException {
        long heartbeatCount = runner.getHeartbeatCount();
        outagePollCount = heartbeatCount == lastHeartbeatCount ? outagePollCount + 1 : 0;
        lastHeartbeatCount = heartbeatCount;
        CatalogState state = dependencies.catalog().getCachedState();
        if (state.restores().values().stream().noneMatch(restore -> holdsLease(state, restore))) {
            // Without a lease, the manager of another cluster than the owner sends no heartbeats.
            outagePollCount = 0;
        }
        pendingCancellations.replaceAll((id, pollCount) -> pollCount + 1);
        for (RestoreEntry restore : state.restores().values()) {
            boolean isDue = (outagePollCount >= OUTAGE_POLL_COUNT && holdsLease(state, restore))
                    || pendingCancellations.getOrDefault(restore.id(), 0) >= CANCELLATION_POLL_COUNT;
            if (isDue
                    && !restore.isReleased()
                    && !restore.scope().replacedTables().isEmpty()
                    && (holdsLease(state, restore) || dependencies.catalog().writesFor(restore.cluster()))) {
                LOGGER.warn("Removing any write block of {}, because the store accepts no writes", restore.id());
                RestoreRelease.removeWriteBlock(dependencies.discoverNodes(RETRY_TIMEOUT), restore);
            }
        }
        pendingCancellations.values().removeIf(pollCount -> pollCount >= CANCELLATION_POLL_COUNT);
        outagePollCount %= OUTAGE_POLL_COUNT;

        long catalogReadCount = runner.getCatalogReadCount();
        unreadablePollCount = catalogReadCount == lastCatalogReadCount ? unreadablePollCount + 1 : 0;
        lastCatalogReadCount = catalogReadCount;
        if (unreadablePollCount >= OUTAGE_POLL_COUNT) {
            removeAbandonedBlocks();
            unreadablePollCount = 0;
        }
        return POLL_INTERVAL;
    }

    /** Without the catalog, no manager can take over a restore whose own manager has stopped, or even knows of it. */
    private void removeAbandonedBlocks() throws InterruptedException {
        TargetNodes nodes = dependencies.discoverNodes(RETRY_TIMEOUT);
        Collection<UnfinishedRestores> listings = nodes.tryNodes(
                        nodes.getAvailableNodes(),
                        (hostId, endpoint) -> nodes.getAgents().listUnfinishedRestores(endpoint))
                .values();
        WriteBlocks.unblockListedTables(
                nodes.getLoop(),
                new SchemaClient(nodes),
                listings,
                id -> listings.stream()
                        .noneMatch(listing -> listing.getPolledRestoreIdsList().contains(id.value())));
    }

    private boolean holdsLease(CatalogState state, RestoreEntry restore) {
        return state.findLease(restore.id())
                .filter(lease -> lease.managerId().equals(runner.getManagerId()))
                .isPresent();
    }
}
