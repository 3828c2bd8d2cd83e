package io.schemafence.agent.restore;

import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.restore.worker.SstableWorker;
import io.schemafence.store.ObjectStore;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/** What all pipelines of a process share. Thread-safe. */
public final class StagingResources {
    /** The buffers of this many fit in the agent's heap beside a backup. */
    private static final int MAX_PIPELINE_COUNT = 2;

    private final Semaphore pipelines;
    private final ObjectStore store;
    private final SstableWorker worker;
    private final List<Throttle> throttles;

    public StagingResources(ObjectStore store, SstableWorker worker, Throttle throttle) {
        this(new Semaphore(MAX_PIPELINE_COUNT, true), store, worker, List.of(throttle));
    }

    private StagingResources(Semaphore pipelines, ObjectStore store, SstableWorker worker, List<Throttle> throttles) {
        this.pipelines = pipelines;
        this.store = store;
        this.worker = worker;
        this.throttles = throttles;
    }

    /** Returns the same resources, with a further cap on all downloads that use the result. */
    StagingResources withRateLimit(long bytesPerSecond) {
        Throttle cap = new Throttle();
        cap.setRate((double) bytesPerSecond);
        return new StagingResources(
                pipelines,
                store,
                worker,
                Stream.concat(Stream.of(cap), throttles.stream()).toList());
    }

    /** Returns the same resources with another view of the store. */
    StagingResources withStore(ObjectStore otherStore) {
        return new StagingResources(pipelines, otherStore, worker, throttles);
    }

    /** Returns the same resources for a caller whose store applies {@link #getThrottles} itself. */
    StagingResources withoutThrottles() {
        return new StagingResources(pipelines, store, worker, List.of());
    }

    public ObjectStore getStore() {
        return store;
    }

    public SstableWorker getWorker() {
        return worker;
    }

    List<Throttle> getThrottles() {
        return throttles;
    }

    /** Waits until one more restore may stage tables. */
    void enterPipeline() throws InterruptedException {
        pipelines.acquire();
    }

    void exitPipeline() {
        pipelines.release();
    }

    /** Returns the number of restores that are staging tables, and at least 1. */
    int countPipelines() {
        return Math.max(1, MAX_PIPELINE_COUNT - pipelines.availablePermits());
    }
}
