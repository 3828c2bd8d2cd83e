package io.schemafence.manager.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import io.grpc.Context;
import io.schemafence.protocol.id.RestoreId;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a restore's checks, which lasts for as long as a client follows it. It is not in the catalog, and changes nothing
 * before {@link #awaitFollower} has returned. Thread-safe.
 */
final class Planning {
    private static final Logger LOGGER = LoggerFactory.getLogger(Planning.class);

    /** The checks, and for a restore that is no dry run its start. */
    @FunctionalInterface
    interface Work {
        /** Returns the plan of a dry run. */
        Optional<RestorePreview> runChecks(Planning planning) throws InterruptedException;
    }

    private final Stopwatch stopwatch = Stopwatch.createStarted();
    private final RestoreId id;
    private final String requestSha256;
    private final boolean dryRun;
    private final Instant startTime;
    private final FutureTask<Optional<RestorePreview>> task;
    private volatile PlanningView.Step step = PlanningView.Step.WAITING;
    private volatile int savedNodeCount;
    private volatile int describedNodeCount;
    private int followerCount;
    private int blockingFollowerCount;
    private long visitCount;
    private boolean awaitingRequest;
    private boolean starting;
    private volatile @Nullable String cancellingActor;

    Planning(RestoreId id, String requestSha256, boolean dryRun, Instant startTime, Work work) {
        this.id = id;
        this.requestSha256 = requestSha256;
        this.dryRun = dryRun;
        this.startTime = startTime;
        task = new FutureTask<>(() -> work.runChecks(this));
    }

    RestoreId getId() {
        return id;
    }

    boolean hasRequest(String otherSha256, boolean otherDryRun) {
        return requestSha256.equals(otherSha256) && dryRun == otherDryRun;
    }

    boolean isDone() {
        return task.isDone();
    }

    /** Does the work. If it is abandoned meanwhile, this cancels the calls that it has made to agents. */
    void runWork() {
        Context.CancellableContext calls = Context.ROOT.withCancellation();
        calls.run(task);
        synchronized (this) {
            notifyAll();
        }
        if (task.isCancelled()) {
            calls.close();
            LOGGER.info(
                    "Stopped planning {}, because {}",
                    id,
                    cancellingActor == null ? "no client follows it" : "it was cancelled");
        }
    }

    void enterStep(PlanningView.Step newStep) {
        step = newStep;
        LOGGER.info(
                "Planning of {} is in step {} after {} ms",
                id,
                newStep,
                stopwatch.elapsed().toMillis());
    }

    void setNodeCounts(int describedCount, int savedCount) {
        describedNodeCount = describedCount;
        savedNodeCount = savedCount;
        if (describedCount == savedCount) {
            LOGGER.info(
                    "Planning of {} has described {} saved nodes after {} ms",
                    id,
                    savedCount,
                    stopwatch.elapsed().toMillis());
        }
    }

    PlanningView describeProgress() {
        return new PlanningView(
                id,
                cancellingActor == null ? PlanningView.STATUS : PlanningView.CANCELLED_STATUS,
                step,
                startTime,
                savedNodeCount,
                describedNodeCount);
    }

    /**
     * Returns once a client still follows, so that no restore starts that nobody learns of. Then it cannot be abandoned. The request
     * of a client that polls outlives that client, so such a one gets an answer now, and must ask once more.
     */
    synchronized void awaitFollower() throws InterruptedException {
        enterStep(PlanningView.Step.STARTING);
        awaitingRequest = blockingFollowerCount == 0;
        notifyAll();
        while (awaitingRequest) {
            wait();
        }
        if (task.isCancelled()) {
            throw new InterruptedException(id + " was abandoned");
        }
        starting = true;
    }

    synchronized void addFollower(boolean isBlocking) {
        blockingFollowerCount += isBlocking ? 1 : 0;
        awaitingRequest = false;
        followerCount++;
        visitCount++;
        notifyAll();
    }

    /** Returns the argument for {@link #abandonIfUnvisited}. */
    synchronized long removeFollower(boolean isBlocking) {
        blockingFollowerCount -= isBlocking ? 1 : 0;
        followerCount--;
        return visitCount;
    }

    /** Interrupts the work and returns true, unless a client has followed it since {@code lastVisitCount} was returned. */
    synchronized boolean abandonIfUnvisited(long lastVisitCount) {
        boolean isAbandoned = followerCount == 0 && visitCount == lastVisitCount;
        if (isAbandoned && !starting) {
            task.cancel(true);
        }
        return isAbandoned;
    }

    /** Returns true if the work is stopped, and nothing starts. Otherwise it has ended when this returns, and may have started the restore. */
    synchronized boolean cancelWork(String actor) throws InterruptedException {
        while (starting && !task.isDone()) {
            wait();
        }
        if (!task.isDone()) {
            cancellingActor = actor;
            task.cancel(true);
            notifyAll();
        }
        return cancellingActor != null && task.isCancelled();
    }

    /** Returns the result of the work, or throws its exception. A null {@code timeout} waits for as long as that takes. */
    Optional<RestorePreview> awaitResult(@Nullable Duration timeout) throws InterruptedException, TimeoutException {
        try {
            if (timeout == null) {
                return task.get();
            }
            awaitAnswer(timeout);
            return task.get(0, TimeUnit.MILLISECONDS);
        } catch (CancellationException e) {
            throw new RestoreRefusedException("Token " + cancellingActor + " has cancelled the planning of " + id);
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw new IllegalStateException(e.getCause());
        }
    }

    private synchronized void awaitAnswer(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!task.isDone() && !awaitingRequest && deadlineNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
    }
}
