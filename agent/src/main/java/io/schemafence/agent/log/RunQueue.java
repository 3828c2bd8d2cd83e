package io.schemafence.agent.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.schemafence.protocol.log.RetainedRun;
import io.schemafence.store.StoreException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The stored runs of one log, and the uploads that follow them. Uploads overlap, and their runs are appended in order. Thread-safe. */
final class RunQueue {
    /** The compression ratio of a smaller run does not predict that of a full one. */
    private static final long MIN_SAMPLE_BYTES = 64 << 10;

    private final Deque<PendingRun> pendingRuns = new ArrayDeque<>();
    private final Set<List<RetainedRun>> subscribers = Sets.newIdentityHashSet();
    private RunList runs;
    private long storedNanos;
    private double compressionRatio = 1;
    private int cutCount;
    private long failureCount;
    private @Nullable StoreException lastFailure;
    private @Nullable String endCause;

    /** {@code completeNanos} is the newest time up to which this run and the earlier ones hold all of the log. */
    private record PendingRun(RunUpload upload, long completeNanos) {}

    /** Expedites every upload until it is closed. Its waits fail if the log ends, or if a write fails after it began. */
    final class Cut implements AutoCloseable {
        private final long initialFailureCount = failureCount;

        void awaitPendingCountBelow(int count) throws IOException, InterruptedException {
            waitUntil(() -> pendingRuns.size() < count);
        }

        void awaitPosition(long position) throws IOException, InterruptedException {
            waitUntil(() -> runs.getEnd() >= position);
        }

        private void waitUntil(BooleanSupplier condition) throws IOException, InterruptedException {
            synchronized (RunQueue.this) {
                while (!condition.getAsBoolean()) {
                    checkNotEnded();
                    if (failureCount != initialFailureCount) {
                        throw createFailure(requireNonNull(lastFailure));
                    }
                    RunQueue.this.wait();
                }
            }
        }

        @Override
        public void close() {
            synchronized (RunQueue.this) {
                cutCount--;
            }
        }
    }

    RunQueue(RunList runs, long storedNanos) {
        this.runs = runs;
        this.storedNanos = storedNanos;
    }

    synchronized RunList getRuns() {
        return runs;
    }

    /** {@code change} must keep the end position. */
    synchronized void updateRuns(UnaryOperator<RunList> change) {
        runs = change.apply(runs);
    }

    /** Returns the current runs, and adds each later one to {@code laterRuns} until {@link #removeSubscriber}. */
    synchronized RunList addSubscriber(List<RetainedRun> laterRuns) {
        subscribers.add(laterRuns);
        return runs;
    }

    synchronized void removeSubscriber(List<RetainedRun> laterRuns) {
        subscribers.remove(laterRuns);
    }

    synchronized void startUpload(RunUpload upload, long completeNanos) {
        pendingRuns.add(new PendingRun(upload, completeNanos));
        if (cutCount > 0) {
            upload.expediteUpload();
        }
        upload.startUpload();
    }

    synchronized Cut startCut() {
        cutCount++;
        pendingRuns.forEach(pending -> pending.upload().expediteUpload());
        return new Cut();
    }

    synchronized void awaitEarlierRuns(RunUpload upload) throws IOException, InterruptedException {
        while (!pendingRuns.getFirst().upload().equals(upload)) {
            checkNotEnded();
            wait();
        }
    }

    /** Completes the oldest upload. */
    synchronized void appendRun(RetainedRun run) {
        runs = runs.appendRun(run);
        storedNanos = pendingRuns.removeFirst().completeNanos();
        // A refresh can subscribe for hours, and the table sizes can be most of a run's memory.
        RetainedRun withoutSizes =
                run.toBuilder().clearTableIds().clearTableSizes().build();
        subscribers.forEach(laterRuns -> laterRuns.add(withoutSizes));
        notifyAll();
    }

    /** Records that the log had no record after the last run at {@code completeNanos}. */
    synchronized void recordIdleTime(long completeNanos) {
        if (pendingRuns.isEmpty()) {
            storedNanos = completeNanos;
        }
    }

    /** Returns the newest time up to which every record is stored. */
    synchronized long getStoredNanos() {
        return storedNanos;
    }

    synchronized int getPendingCount() {
        return pendingRuns.size();
    }

    synchronized void recordCompression(long storedBytes, long uncompressedBytes) {
        if (uncompressedBytes >= MIN_SAMPLE_BYTES) {
            compressionRatio = (double) storedBytes / (double) uncompressedBytes;
        }
    }

    synchronized double getCompressionRatio() {
        return compressionRatio;
    }

    synchronized void failCuts(StoreException failure) {
        lastFailure = failure;
        failureCount++;
        notifyAll();
    }

    /** Throws {@link StoreException} while an upload is being retried. */
    synchronized void checkUploads() {
        findUploadFailure().ifPresent(failure -> {
            throw createFailure(failure);
        });
    }

    synchronized Optional<StoreException> findUploadFailure() {
        return pendingRuns.stream()
                .flatMap(pending -> pending.upload().findFailure().stream())
                .findFirst();
    }

    /** Cancels the uploads. Keeps the first cause. */
    synchronized void endLog(String cause) {
        if (endCause == null) {
            endCause = cause;
            pendingRuns.forEach(pending -> pending.upload().cancelUpload());
            notifyAll();
        }
    }

    synchronized Optional<String> findEndCause() {
        return Optional.ofNullable(endCause);
    }

    synchronized void checkNotEnded() throws IOException {
        if (endCause != null) {
            throw new IOException("Log " + runs.logId() + " has ended: " + endCause);
        }
    }

    private static StoreException createFailure(StoreException cause) {
        return new StoreException(cause.getKind(), "Cannot store the log", cause);
    }
}
