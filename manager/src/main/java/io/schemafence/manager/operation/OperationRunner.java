package io.schemafence.manager.operation;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.OperationId;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ControlEvents;
import io.schemafence.repository.catalog.Lease;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/** Runs this manager's operations, each on its own thread, for as long as it holds their leases. Thread-safe. */
public final class OperationRunner implements AutoCloseable {
    /** How often {@link #pollLeases} must be called. */
    public static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** A lease is taken over after this many polls without a heartbeat from its holder. */
    static final int LEASE_POLL_COUNT = 5;

    /** Replaces that for the first holder of a continuous backup, which costs about a second to repeat. */
    private static final int CONTINUOUS_LEASE_POLL_COUNT = 3;

    private static final int MAX_TIMEOUT_DOUBLING_COUNT = 5;
    private static final Logger LOGGER = LoggerFactory.getLogger(OperationRunner.class);
    private static final Duration REMOTE_END_POLL_INTERVAL = Duration.ofMillis(250);

    /** The work of an operation that has no lease. */
    @FunctionalInterface
    public interface Task {
        void run() throws InterruptedException;
    }

    private record LocalRun(@Nullable Lease lease, Thread thread, AtomicBoolean interrupted) {}

    private final Map<OperationId, LocalRun> localRuns = new ConcurrentHashMap<>();
    private final Map<Lease, Integer> pollCountsByLease = new HashMap<>();
    private final Map<OperationId, Set<Lease>> observedLeases = new HashMap<>();
    private final List<OperationResumer> resumers = new CopyOnWriteArrayList<>();
    private final AtomicLong catalogReadCount = new AtomicLong();
    private final Catalog catalog;
    private final ManagerLiveness liveness;

    public OperationRunner(Catalog catalog, ManagerLiveness liveness) {
        this.catalog = catalog;
        this.liveness = liveness;
    }

    /** Returns the ID under which this process holds leases. */
    public String getManagerId() {
        return liveness.getManagerId();
    }

    /** Returns how many of this manager's heartbeats the store has accepted. */
    public long getHeartbeatCount() {
        return liveness.getHeartbeatCount();
    }

    /** Returns how often {@link #pollLeases} has read the catalog. */
    public long getCatalogReadCount() {
        return catalogReadCount.get();
    }

    public void addResumer(OperationResumer resumer) {
        resumers.add(resumer);
    }

    /** Starts {@code operation} under the lease that this manager's start record granted, unless it already runs. */
    public void startOperation(OperationId id, Lease lease, Operation operation) {
        startThread(id, lease, () -> operation.run(lease));
    }

    /** Starts an operation that the catalog does not know, unless it already runs. No manager resumes it. */
    public void startWithoutLease(OperationId id, Task task) {
        startThread(id, null, task);
    }

    /** Gives an operation of {@link #startWithoutLease} the lease of its start record, so that it ends with that lease. */
    public void assignLease(OperationId id, Lease lease) {
        localRuns.computeIfPresent(
                id, (key, run) -> run.lease() == null ? new LocalRun(lease, run.thread(), run.interrupted()) : run);
    }

    private void startThread(OperationId id, @Nullable Lease lease, Task task) {
        Thread thread = new Thread(() -> runOperation(id, task), id.value());
        thread.setDaemon(true);
        if (localRuns.putIfAbsent(id, new LocalRun(lease, thread, new AtomicBoolean())) == null) {
            thread.start();
        }
    }

    /** Interrupts the operation, once, if it runs on this manager. */
    public void interruptOperation(OperationId id) {
        LocalRun run = localRuns.get(id);
        if (run != null && run.thread().isAlive() && run.interrupted().compareAndSet(false, true)) {
            run.thread().interrupt();
        }
    }

    public boolean runsOperation(OperationId id) {
        return localRuns.containsKey(id);
    }

    public boolean hasRunningOperations() {
        return !localRuns.isEmpty();
    }

    /** Returns the catalog's state once the operation has ended on any manager, or after {@code timeout}. */
    public CatalogState awaitEnd(OperationId id, Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        CatalogState state = catalog.getCachedState();
        if (state.findLease(id).isEmpty() && !runsWithoutLease(id)) {
            state = catalog.read();
        }
        while ((state.findLease(id).isPresent() || runsWithoutLease(id)) && deadlineNanos - System.nanoTime() > 0) {
            long remainingNanos = deadlineNanos - System.nanoTime();
            LocalRun run = localRuns.get(id);
            if (run == null) {
                TimeUnit.NANOSECONDS.sleep(Math.min(remainingNanos, REMOTE_END_POLL_INTERVAL.toNanos()));
                state = catalog.read();
            } else {
                TimeUnit.NANOSECONDS.timedJoin(run.thread(), remainingNanos);
                state = catalog.getCachedState();
            }
        }
        return state;
    }

    /** Interrupts the local operations that have lost their lease, and takes over those that no manager runs. */
    public synchronized void pollLeases() {
        // A run that starts after this copy may have a lease that the state does not show yet.
        Map<OperationId, LocalRun> earlierRuns = Map.copyOf(localRuns);
        CatalogState state = catalog.read();
        catalogReadCount.incrementAndGet();
        earlierRuns.forEach((id, run) -> {
            if (run.lease() != null && !run.lease().equals(state.leases().get(id))) {

                interruptOperation(id);
            }
        });
        Map<OperationId, Lease> otherLeases = new LinkedHashMap<>(state.leases());
        otherLeases.keySet().removeAll(localRuns.keySet());
        liveness.observeHeartbeats(!otherLeases.isEmpty());
        observedLeases.keySet().retainAll(state.leases().keySet());
        state.leases()
                .forEach((id, lease) -> observedLeases
                        .computeIfAbsent(id, key -> new HashSet<>())
                        .add(lease));
        pollCountsByLease.keySet().retainAll(otherLeases.values());
        otherLeases.forEach((id, lease) -> {
            int pollCount = pollCountsByLease.merge(lease, 1, Integer::sum);
            int timeoutPollCount = computeTimeoutPollCount(id, state);
            if (liveness.isPredecessor(lease.managerId())
                    || (pollCount > timeoutPollCount
                            && !liveness.isOtherManagerActive(lease.managerId(), timeoutPollCount))) {
                takeOverOperation(id, lease, state);
            }
        });
    }

    /** Stops the local operations without ending them, so that another manager takes them over. */
    @Override
    public void close() {
        localRuns.keySet().forEach(this::interruptOperation);
    }

    /**
     * Doubles from the third takeover on. If the store delays every heartbeat, managers would otherwise take an operation
     * from each other without end.
     */
    private int computeTimeoutPollCount(OperationId id, CatalogState state) {
        int leaseCount = observedLeases.getOrDefault(id, Set.of()).size();
        if (leaseCount == 1
                && id instanceof BackupId backupId
                && !state.getPinnedSessions(backupId).isEmpty()) {
            return CONTINUOUS_LEASE_POLL_COUNT;
        }
        return LEASE_POLL_COUNT << Math.min(Math.max(0, leaseCount - 2), MAX_TIMEOUT_DOUBLING_COUNT);
    }

    private void takeOverOperation(OperationId id, Lease lease, CatalogState state) {
        try {
            resumers.stream()
                    .flatMap(resumer -> resumer.prepareOperation(id, state).stream())
                    .findFirst()
                    .ifPresent(operation -> {
                        CatalogState acquired = catalog.append(
                                getManagerId(),
                                new ControlEvents.LeaseAcquired(id, getManagerId(), lease.generation()));
                        LOGGER.info("Taking over {} from manager {}", id, lease.managerId());
                        startOperation(id, acquired.findLease(id).orElseThrow(), operation);
                    });
        } catch (RuntimeException e) {
            LOGGER.info("Did not take over {}: {}", id, e.getMessage());
        }
    }

    private boolean runsWithoutLease(OperationId id) {
        LocalRun run = localRuns.get(id);
        return run != null && run.lease() == null;
    }

    private void runOperation(OperationId id, Task task) {
        MDC.put(id instanceof BackupId ? "backup" : "restore", id.value());
        try {
            task.run();
        } catch (InterruptedException e) {
            LOGGER.info("Stopped running {}", id);
        } catch (RuntimeException e) {
            LOGGER.error("{} stopped without recording its end", id, e);
        } finally {
            localRuns.remove(id);
        }
    }
}
