package io.schemafence.plugin.snapshot;

import static org.apache.cassandra.utils.MonotonicClock.Global.approxTime;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.cassandra.concurrent.Stage;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.listeners.ChangeListener;
import org.apache.cassandra.utils.concurrent.OpOrder;
import org.jspecify.annotations.Nullable;

/**
 * Waits for the running writes that a new base must hold, because the log after its position will lack them: those that
 * are logged already, and those that have read {@code durable_writes = false}. See journal/cut.md. Thread-safe.
 */
final class WriteBarrier implements ChangeListener, AutoCloseable {
    /** The keyspaces that were seen without durable writes. Until {@link #hasDrained}, any other may have been so too. */
    private final Set<String> observedNonDurableKeyspaces = ConcurrentHashMap.newKeySet();

    private volatile boolean hasDrained;
    private volatile long lastEnablingEpoch = Long.MIN_VALUE;
    private @Nullable DurablePeriod period;
    private boolean closed;

    @FunctionalInterface
    interface Waiter {
        /** Returns false after a timeout. */
        boolean waitUntil(BooleanSupplier condition);
    }

    /** A period in which no keyspace has become durable. {@code isDrained} once the unlogged writes from before it have ended. */
    private record DurablePeriod(
            long startEpoch, long startNanos, Set<String> nonDurableKeyspaces, AtomicBoolean isDrained) {}

    /** Returns whether those writes to the keyspaces that were durable before the call have reached their memtables. */
    boolean awaitWrites(Waiter waiter) {
        DurablePeriod current = getPeriod();
        if (!current.isDrained().get() && !awaitUnorderedWrites(current, waiter)) {
            return false;
        }
        OpOrder.Barrier barrier = Keyspace.writeOrder.newBarrier();
        barrier.issue();
        if (!waiter.waitUntil(() -> barrier.getSyncPoint().isFinished())) {
            return false;
        }
        current.isDrained().set(true);
        hasDrained = true;
        return true;
    }

    /**
     * Until a write enters {@code Keyspace.writeOrder}, it is on a thread's stack or in the mutation stage's queue. It returns
     * to that queue whenever a view's lock is held, until Cassandra's clock shows that it has timed out.
     */
    private boolean awaitUnorderedWrites(DurablePeriod period, Waiter waiter) {
        long expiryNanos = period.startNanos() + DatabaseDescriptor.getWriteRpcTimeout(TimeUnit.NANOSECONDS);
        while (true) {
            ClusterMetadata metadata = ClusterMetadata.current();
            boolean mayDefer = metadata.schema.getKeyspaces().stream()
                    .filter(keyspace -> !hasDrained || observedNonDurableKeyspaces.contains(keyspace.name))
                    .anyMatch(keyspace -> !keyspace.views.isEmpty());
            if (mayDefer && !waiter.waitUntil(() -> approxTime.isAfter(expiryNanos))) {
                return false;
            }
            boolean hasExpired = approxTime.isAfter(expiryNanos);
            if (!waiter.waitUntil(new WriterThreads()::pollCompletion)
                    || !waiter.waitUntil(CompletableFuture.runAsync(() -> {}, Stage.MUTATION.executor())::isDone)
                    || !waiter.waitUntil(new WriterThreads()::pollCompletion)) {
                return false;
            }
            if (hasExpired || ClusterMetadata.current().epoch.equals(metadata.epoch)) {
                return true;
            }
        }
    }

    /** The comparison of keyspaces covers an epoch that was being applied when the listener was added. */
    private synchronized DurablePeriod getPeriod() {
        if (period == null && !closed) {
            ClusterMetadataService.instance().log().addListener(this);
        }
        ClusterMetadata metadata = ClusterMetadata.current();
        Set<String> nonDurableKeyspaces = listNonDurableKeyspaces(metadata);
        observedNonDurableKeyspaces.addAll(nonDurableKeyspaces);
        if (period == null
                || period.startEpoch() < lastEnablingEpoch
                || !nonDurableKeyspaces.containsAll(period.nonDurableKeyspaces())) {
            period = new DurablePeriod(
                    metadata.epoch.getEpoch(), approxTime.now(), nonDurableKeyspaces, new AtomicBoolean());
        }
        return period;
    }

    @Override
    public void notifyPreCommit(ClusterMetadata previous, ClusterMetadata next, boolean fromSnapshot) {
        Set<String> previousKeyspaces = listNonDurableKeyspaces(previous);
        if (!listNonDurableKeyspaces(next).containsAll(previousKeyspaces)) {
            observedNonDurableKeyspaces.addAll(previousKeyspaces);
            lastEnablingEpoch = next.epoch.getEpoch();
        }
    }

    private static Set<String> listNonDurableKeyspaces(ClusterMetadata metadata) {
        return metadata.schema.getKeyspaces().stream()
                .filter(keyspace -> !keyspace.params.durableWrites)
                .map(keyspace -> keyspace.name)
                .collect(Collectors.toSet());
    }

    @Override
    public synchronized void close() {
        closed = true;
        if (period != null) {
            ClusterMetadataService.instance().log().removeListener(this);
        }
    }
}
