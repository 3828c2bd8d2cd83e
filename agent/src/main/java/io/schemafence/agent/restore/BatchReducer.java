package io.schemafence.agent.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.schemafence.agent.restore.peer.PeerException;
import io.schemafence.agent.restore.plan.BatchListings;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.RangeCache;
import io.schemafence.agent.restore.plan.ReducePlanner;
import io.schemafence.agent.restore.plan.ReduceTask;
import io.schemafence.agent.restore.plan.UnreadableReplicaException;
import io.schemafence.protocol.plugin.BuildResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** One attempt at one batch on a target. It holds neither memory nor the worker while it waits for a reader's build. */
final class BatchReducer {
    /** The limit on the fragments that wait in the heap, for all restores of a node. */
    static final int PREFETCH_BYTES = 36 << 20;

    /** The inputs of smaller tasks are read together with those of other tables, in one call for each reader and MiB. */
    private static final int MAX_PREFETCHED_TASK_BYTES = 4 << 20;

    private static final int MAX_GROUP_BYTES = PREFETCH_BYTES / 3;

    private final Semaphore prefetchPermits;
    private final ReduceRunner runner;
    private final TableStager stager;
    private final Executor merges;
    private final List<PendingTask> group = new ArrayList<>();
    private final AtomicReference<RuntimeException> firstFailure = new AtomicReference<>();

    /** The permits that this attempt holds. A task that is never run would not return its own. */
    private final AtomicInteger heldPermitCount = new AtomicInteger();

    private int groupBytes;

    private record PendingTask(PlannedTable part, ReduceTask task, CompletableFuture<BuildResult> result) {}

    BatchReducer(RestoreServices services, ReduceRunner runner, TableStager stager, Executor merges) {
        prefetchPermits = services.prefetchPermits();
        this.runner = runner;
        this.stager = stager;
        this.merges = merges;
    }

    /**
     * Stages the batch's remaining parts. Unless it is interrupted, no task runs any more when this ends.
     *
     * @throws PeerException if a reader has failed. The finished tasks are kept for the next attempt
     * @throws CancellationException if the attempt was cancelled
     */
    void reduceBatch(PendingBatch batch) throws InterruptedException {
        RangeCache cache = new RangeCache();
        BatchListings listings = new BatchListings(runner.awaitListings(batch.createListingRequest()), cache);
        ReducePlanner planner = new ReducePlanner(batch.getBatch(), cache);
        List<CompletableFuture<?>> outcomes = new ArrayList<>();
        try {
            for (PlannedTable part : batch.listParts()) {
                if (firstFailure.get() == null) {
                    outcomes.add(startPart(batch, part, listings, planner).exceptionally(failure -> {
                        handleFailure(batch, part, failure);
                        return null;
                    }));
                }
            }
            startGroup();
            CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
                    .get();
        } catch (ExecutionException e) {
            throw new IllegalStateException(e);
        } finally {
            releasePermits(Integer.MAX_VALUE);
        }
        RuntimeException failure = firstFailure.get();
        if (failure != null) {
            throw failure;
        }
    }

    private CompletableFuture<Void> startPart(
            PendingBatch batch, PlannedTable part, BatchListings listings, ReducePlanner planner)
            throws InterruptedException {
        List<UnreadableReplicaException> damage;
        List<ReduceTask> tasks;
        try {
            damage = listings.findFailures(part);
            PlannedTable readable = part;
            ImmutableRangeSet<Long> lost = stager.acceptLoss(part, damage);
            for (UnreadableReplicaException failure : damage) {
                if (!lost.enclosesAll(failure.getRanges())) {
                    readable = stager.skipReplica(
                            readable, failure.selectRanges(failure.getRanges().difference(lost)));
                }
            }
            tasks = planner.planTasks(readable, listings.listInputs(readable, lost), lost);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
        List<CompletableFuture<BuildResult>> results = new ArrayList<>();
        for (ReduceTask task : tasks) {
            results.add(startTask(part, task));
        }
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> {
                    // Without a record, the next job finds the damage again, and so repeats the warning.
                    if (damage.isEmpty()) {
                        stager.recordPart(part, Lists.transform(tasks, ReduceTask::name));
                    }
                    batch.completePart(
                            part, results.stream().map(CompletableFuture::join).toList());
                });
    }

    private CompletableFuture<BuildResult> startTask(PlannedTable part, ReduceTask task) throws InterruptedException {
        Optional<BuildResult> earlier = stager.findResult(part, task.name());
        if (earlier.isPresent()) {
            return CompletableFuture.completedFuture(earlier.get());
        }
        PendingTask pending = new PendingTask(part, task, new CompletableFuture<>());
        long inputBytes = task.sumInputBytes();
        if (inputBytes > MAX_PREFETCHED_TASK_BYTES) {
            merges.execute(() -> runTask(pending, Optional.empty()));
        } else {
            if (groupBytes + inputBytes > MAX_GROUP_BYTES) {
                startGroup();
            }
            group.add(pending);
            groupBytes += (int) inputBytes;
        }
        return pending.result();
    }

    private void startGroup() throws InterruptedException {
        List<PendingTask> tasks = List.copyOf(group);
        prefetchPermits.acquire(groupBytes);
        heldPermitCount.addAndGet(groupBytes);
        group.clear();
        groupBytes = 0;
        List<List<ByteString>> contents;
        try {
            contents = runner.readInputs(Lists.transform(tasks, PendingTask::task));
        } catch (RuntimeException e) {
            for (PendingTask pending : tasks) {
                releasePermits((int) pending.task().sumInputBytes());
                pending.result().completeExceptionally(e);
            }
            return;
        }
        for (int index = 0; index < tasks.size(); index++) {
            PendingTask pending = tasks.get(index);
            List<ByteString> inputs = contents.get(index);
            merges.execute(() -> {
                runTask(pending, Optional.of(inputs));
                releasePermits((int) pending.task().sumInputBytes());
            });
        }
    }

    private void runTask(PendingTask pending, Optional<List<ByteString>> contents) {
        ReduceTask task = pending.task();
        try {
            runner.checkOpen();
            pending.result()
                    .complete(stager.buildResult(
                            pending.part(),
                            task.name(),
                            task.directoryIndex(),
                            task.expectedBytes(),
                            directory -> runner.runTask(pending.part(), task, contents, directory)));
        } catch (IOException | InterruptedException | RuntimeException | OutOfMemoryError e) {
            if (e instanceof PeerException failure) {
                failAttempt(failure);
            }
            pending.result().completeExceptionally(e);
        }
    }

    private void handleFailure(PendingBatch batch, PlannedTable part, Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure;
        if (cause instanceof PeerException || cause instanceof CancellationException) {
            failAttempt((RuntimeException) cause);
            return;
        }
        TableRestoreException exception = new TableRestoreException(part.getQualifiedName(), cause);
        if (stager.tryFailTable(part, exception)) {
            batch.removePart(part);
        } else {
            failAttempt(exception);
        }
    }

    /** Cancels the reads, which ends the other tasks. */
    private void failAttempt(RuntimeException failure) {
        firstFailure.compareAndSet(null, failure);
        runner.cancelReads();
    }

    private void releasePermits(int count) {
        int heldCount = heldPermitCount.getAndUpdate(held -> held - Math.min(held, count));
        prefetchPermits.release(Math.min(heldCount, count));
    }
}
