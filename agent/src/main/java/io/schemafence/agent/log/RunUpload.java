package io.schemafence.agent.log;

import com.google.common.collect.Comparators;
import io.schemafence.agent.rate.RunPacer;
import io.schemafence.protocol.log.RetainedRun;
import io.schemafence.store.StoreException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Encodes one run, and writes it until it is stored or cancelled. Thread-safe. */
final class RunUpload {
    /** Compression is most of the time of a large tail. Any other run takes one core, so that it disturbs clients least. */
    private static final int CUT_THREAD_COUNT = 4;

    private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(250);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(8);

    private final LogContext context;
    private final RunQueue queue;
    private final RunBuffer buffer;
    private final Duration readDuration;
    private final CompletableFuture<Boolean> expedited = new CompletableFuture<>();
    private final Semaphore retrySignal = new Semaphore(0);
    private final FutureTask<Boolean> task = new FutureTask<>(this::uploadRun, true);
    private volatile @Nullable StoreException lastFailure;

    /** Takes ownership of {@code buffer}, which was filled over {@code readDuration}. */
    RunUpload(LogContext context, RunQueue queue, RunBuffer buffer, Duration readDuration) {
        this.context = context;
        this.queue = queue;
        this.buffer = buffer;
        this.readDuration = readDuration;
    }

    void startUpload() {
        context.executor().execute(task);
    }

    /** Ends the pacing and the delay before a retry, because a cut waits for this run. */
    void expediteUpload() {
        expedited.complete(true);
        retrySignal.release();
    }

    void cancelUpload() {
        task.cancel(true);
    }

    /** Returns the failure of the last write, unless a later one has succeeded. */
    Optional<StoreException> findFailure() {
        return Optional.ofNullable(lastFailure);
    }

    private void uploadRun() {
        long recordBytes = buffer.getByteCount();
        try (EncodedRun run = buffer.encodeRun(context.executor(), expedited.isDone() ? CUT_THREAD_COUNT : 1)) {
            queue.recordCompression(run.extents().getLength(), recordBytes);
            RunPacer pacer = context.governor().createRunPacer(run.extents().getLength(), readDuration);
            var unused = expedited.thenRun(pacer::expediteWrites);
            Duration delay = FIRST_RETRY_DELAY;
            while (!tryStoreRun(run, pacer)) {
                if (retrySignal.tryAcquire(delay.toMillis(), TimeUnit.MILLISECONDS)) {
                    retrySignal.drainPermits();
                }
                delay = Comparators.min(delay.multipliedBy(2), MAX_RETRY_DELAY);
            }
        } catch (InterruptedException | IOException | RuntimeException | Error e) {
            // No later run could follow this one.
            queue.endLog("The agent cannot store the run that ends at position " + buffer.getEnd() + ": " + e);
        }
    }

    private boolean tryStoreRun(EncodedRun run, RunPacer pacer) throws InterruptedException, IOException {
        queue.checkNotEnded();
        try (LogSessions.Write write = context.sessions().startWrite()) {
            RetainedRun stored = context.writer().writeRun(run, write, pacer);
            lastFailure = null;
            queue.awaitEarlierRuns(this);
            write.checkOpen();
            queue.appendRun(stored);
            return true;
        } catch (StoreException e) {
            lastFailure = e;
            queue.failCuts(e);
            return false;
        }
    }
}
