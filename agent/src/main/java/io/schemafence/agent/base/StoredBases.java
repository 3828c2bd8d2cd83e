package io.schemafence.agent.base;

import com.google.common.collect.Lists;
import io.schemafence.agent.log.RunObjects;
import io.schemafence.agent.log.StoredLog;
import io.schemafence.agent.reuse.SavedObjects;
import io.schemafence.agent.reuse.UsableObjects;
import io.schemafence.protocol.log.LogPosition;
import io.schemafence.protocol.log.SizedSeries;
import io.schemafence.repository.manifest.ReferencedObjects;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds the current {@link SavedState}, and drops the runs that neither a base nor a running snapshot needs. Thread-safe. */
final class StoredBases {
    private final StoredLog log;
    private final BaseCheckpoint checkpoint;
    private final Set<Lease> leases = new HashSet<>();
    private @Nullable SavedState state;

    StoredBases(StoredLog log, BaseCheckpoint checkpoint) {
        this.log = log;
        this.checkpoint = checkpoint;
    }

    /** Until it is closed, the runs are kept that a base needs which is pinned after the lease began. */
    final class Lease implements AutoCloseable {
        private final Optional<StoredLog.RunLease> runs;
        private final SavedState initialState;

        private Lease(Optional<StoredLog.RunLease> runs, SavedState initialState) {
            this.runs = runs;
            this.initialState = initialState;
        }

        /** Returns the runs of {@link #getState}'s log, or empty if no log is being stored. */
        Optional<StoredLog.RunLease> findRuns() {
            return runs;
        }

        /** Returns the state when the lease began. */
        SavedState getState() {
            return initialState;
        }

        SavedObjects listObjects() {
            List<SizedSeries> runObjects = runs.stream()
                    .flatMap(lease -> lease.listRuns().stream())
                    .flatMap(run -> run.objects().stream())
                    .toList();
            return new SavedObjects(
                    initialState.entries(),
                    ReferencedObjects.ofSeries(Lists.transform(runObjects, SizedSeries::getKeys)),
                    () -> RunObjects.streamLengths(runObjects));
        }

        /** Returns {@link #getState} with only the bases whose packs and stored runs are among {@code objects}. */
        SavedState selectUsableBases(UsableObjects objects) {
            return runs.map(lease ->
                            initialState.discardUnusableBases(objects, RunRanges.findUsableStart(lease, objects)))
                    .orElseGet(initialState::discardAllBases);
        }

        /** Applies the difference between {@link #getState} and {@code changed} to the current state. */
        void saveState(SavedState changed) {
            if (!changed.equals(initialState)) {
                synchronized (StoredBases.this) {
                    setState(loadState().mergeChange(initialState, changed));
                }
            }
        }

        @Override
        public void close() {
            synchronized (StoredBases.this) {
                leases.remove(this);
                runs.ifPresent(lease -> {
                    dropUnusedRuns(lease);
                    lease.close();
                });
            }
        }
    }

    synchronized Lease leaseBases() {
        SavedState loaded = loadState();
        Optional<StoredLog.RunLease> runs = log.leaseRuns();
        runs.ifPresent(lease -> setState(loaded.switchLog(lease.getLogId())));
        Lease lease = new Lease(runs, loadState());
        leases.add(lease);
        return lease;
    }

    /** Forgets every table. */
    synchronized void clearState() {
        setState(SavedState.EMPTY);
    }

    private SavedState loadState() {
        if (state == null) {
            state = checkpoint.readState();
        }
        return state;
    }

    private void setState(SavedState next) {
        if (!next.equals(loadState())) {
            checkpoint.writeState(next);
            state = next;
        }
    }

    private void dropUnusedRuns(StoredLog.RunLease ended) {
        SavedState current = loadState();
        if (current.logId().equals(ended.getLogId())) {
            Stream<LogPosition> earliestNewBases = Stream.concat(
                            Stream.of(ended), leases.stream().flatMap(lease -> lease.runs.stream()))
                    .filter(lease -> lease.getLogId().equals(current.logId()))
                    .map(RunRanges::getStoredEnd);
            Stream.concat(earliestNewBases, current.findEarliestReplayPosition().stream())
                    .min(Comparator.naturalOrder())
                    .ifPresent(position -> log.dropRunsBefore(current.logId(), position));
        }
    }
}
