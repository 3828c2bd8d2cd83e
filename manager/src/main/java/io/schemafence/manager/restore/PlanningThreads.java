package io.schemafence.manager.restore;

import io.schemafence.protocol.id.RestoreId;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.Refusal;
import java.time.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Runs each {@link Planning} of this manager once, on its own thread, however often its request is repeated. Thread-safe. */
final class PlanningThreads {
    /** A client repeats its request as soon as it has the answer. */
    static final Duration ABANDONMENT_TIMEOUT = Duration.ofSeconds(15);

    private final Map<RestoreId, Planning> plannings = new HashMap<>();
    private final Clock clock;
    private final Executor abandonmentTimer;

    PlanningThreads(Clock clock) {
        this(
                clock,
                CompletableFuture.delayedExecutor(ABANDONMENT_TIMEOUT.toSeconds(), TimeUnit.SECONDS, Runnable::run));
    }

    PlanningThreads(Clock clock, Executor abandonmentTimer) {
        this.clock = clock;
        this.abandonmentTimer = abandonmentTimer;
    }

    /**
     * Waits up to {@code timeout} for the planning with {@code id}, or without one for that of an equal request. Starts {@code
     * work} if there is none.
     */
    PlanningOutcome followPlanning(
            @Nullable RestoreId id, String requestSha256, boolean dryRun, Duration timeout, Planning.Work work)
            throws InterruptedException {
        Planning planning = joinPlanning(id, requestSha256, dryRun, work);
        boolean isAnswered = true;
        try {
            return planning.awaitResult(timeout)
                    .<PlanningOutcome>map(PlanningOutcome.Planned::new)
                    .orElse(new PlanningOutcome.Started(planning.getId()));
        } catch (TimeoutException e) {
            isAnswered = false;
            return planning.describeProgress();
        } finally {
            leavePlanning(planning, isAnswered && planning.isDone());
        }
    }

    private synchronized Planning joinPlanning(
            @Nullable RestoreId id, String requestSha256, boolean dryRun, Planning.Work work) {
        Planning planning = id != null
                ? plannings.get(id)
                : plannings.values().stream()
                        .filter(other -> !other.isDone() && other.hasRequest(requestSha256, dryRun))
                        .findFirst()
                        .orElse(null);
        if (planning == null) {
            planning = new Planning(
                    Objects.requireNonNullElseGet(id, RestoreId::generate),
                    requestSha256,
                    dryRun,
                    clock.instant(),
                    work);
            plannings.put(planning.getId(), planning);
            Thread thread = new Thread(planning::runWork, "planning-" + planning.getId());
            thread.setDaemon(true);
            thread.start();
        } else if (!planning.hasRequest(requestSha256, dryRun)) {
            throw new CatalogRefusalException(
                    Refusal.DUPLICATE_ID, "Restore " + id + " is being planned for another request. Choose a new id");
        }
        planning.addFollower();
        return planning;
    }

    private synchronized void leavePlanning(Planning planning, boolean isAnswered) {
        long visitCount = planning.removeFollower();
        if (isAnswered) {
            plannings.remove(planning.getId(), planning);
        } else {
            abandonmentTimer.execute(() -> removeIfAbandoned(planning, visitCount));
        }
    }

    private synchronized void removeIfAbandoned(Planning planning, long visitCount) {
        if (planning.abandonIfUnvisited(visitCount)) {
            plannings.remove(planning.getId(), planning);
        }
    }
}
