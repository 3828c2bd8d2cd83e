package io.schemafence.manager.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.grpc.Context;
import io.schemafence.protocol.id.RestoreId;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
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

    private final RestoreId id;
    private final String requestSha256;
    private final boolean dryRun;
    private final Instant startTime;
    private final FutureTask<Optional<RestorePreview>> task;
    private volatile PlanningView.Step step = PlanningView.Step.WAITING;
    private volatile int savedNodeCount;
    private volatile int describedNodeCount;
    private int followerCount;
    private long visitCount;
    private boolean starting;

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
        if (task.isCancelled()) {
            calls.close();
            LOGGER.info("Stopped planning {}, because no client follows it", id);
        }
    }

    void enterStep(PlanningView.Step newStep) {
        step = newStep;
    }

    void setNodeCounts(int describedCount, int savedCount) {
        describedNodeCount = describedCount;
        savedNodeCount = savedCount;
    }

    PlanningView describeProgress() {
        return new PlanningView(id, PlanningView.STATUS, step, startTime, savedNodeCount, describedNodeCount);
    }

    /** Returns once a client waits for the result, so that no restore starts that nobody learns of. Then it cannot be abandoned. */
    synchronized void awaitFollower() throws InterruptedException {
        while (followerCount == 0) {
            wait();
        }
        if (task.isCancelled()) {
            throw new InterruptedException(id + " was abandoned");
        }
        starting = true;
        step = PlanningView.Step.STARTING;
    }

    synchronized void addFollower() {
        followerCount++;
        visitCount++;
        notifyAll();
    }

    /** Returns the argument for {@link #abandonIfUnvisited}. */
    synchronized long removeFollower() {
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

    /** Returns the result of the work, or throws its exception. */
    Optional<RestorePreview> awaitResult(Duration timeout) throws InterruptedException, TimeoutException {
        try {
            return task.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw new IllegalStateException(e.getCause());
        }
    }
}
