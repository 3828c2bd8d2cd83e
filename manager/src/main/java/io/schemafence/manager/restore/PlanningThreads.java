package io.schemafence.manager.restore;

import io.schemafence.protocol.id.RestoreId;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.Refusal;
import java.time.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
     * Waits, up to {@code timeout} unless that is null, for the planning with {@code id}, or without one for that of an equal request. Starts {@code
     * work} if there is none.
     */
    PlanningOutcome followPlanning(
            @Nullable RestoreId id,
            String requestSha256,
            boolean dryRun,
            @Nullable Duration timeout,
            Planning.Work work)
            throws InterruptedException {
        Planning planning = joinPlanning(id, requestSha256, dryRun, timeout == null, work);
        boolean isAnswered = true;
        try {
            return planning.awaitResult(timeout)
                    .<PlanningOutcome>map(PlanningOutcome.Planned::new)
                    .orElse(new PlanningOutcome.Started(planning.getId()));
        } catch (TimeoutException e) {
            isAnswered = false;
            return planning.describeProgress();
        } finally {
            leavePlanning(planning, timeout == null, isAnswered && planning.isDone());
        }
    }

    /** Stops the planning with {@code id}, whose client then gets a refusal. Returns empty if there is none, or it has ended. */
    Optional<PlanningView> cancelPlanning(RestoreId id, String actor) throws InterruptedException {
        Planning planning;
        synchronized (this) {
            planning = plannings.get(id);
        }
        return planning != null && planning.cancelWork(actor)
                ? Optional.of(planning.describeProgress())
                : Optional.empty();
    }

    private synchronized Planning joinPlanning(
            @Nullable RestoreId id, String requestSha256, boolean dryRun, boolean isBlocking, Planning.Work work) {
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
            planning.addFollower(isBlocking);
            Thread thread = new Thread(planning::runWork, "planning-" + planning.getId());
            thread.setDaemon(true);
            thread.start();
        } else if (planning.hasRequest(requestSha256, dryRun)) {
            planning.addFollower(isBlocking);
        } else {
            throw new CatalogRefusalException(
                    Refusal.DUPLICATE_ID, "Restore " + id + " is being planned for another request. Choose a new id");
        }
        return planning;
    }

    private synchronized void leavePlanning(Planning planning, boolean isBlocking, boolean isAnswered) {
        long visitCount = planning.removeFollower(isBlocking);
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
