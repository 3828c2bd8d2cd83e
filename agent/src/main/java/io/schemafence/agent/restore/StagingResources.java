package io.schemafence.agent.restore;

import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.restore.worker.SstableWorker;
import io.schemafence.store.ObjectStore;
import java.util.concurrent.Semaphore;

/** What all pipelines of a process share. Thread-safe. */
public final class StagingResources {
    /** The buffers of this many fit in the agent's heap beside a backup. */
    private static final int MAX_PIPELINE_COUNT = 2;

    private final Semaphore pipelines = new Semaphore(MAX_PIPELINE_COUNT, true);
    private final ObjectStore store;
    private final SstableWorker worker;
    private final Throttle throttle;

    public StagingResources(ObjectStore store, SstableWorker worker, Throttle throttle) {
        this.store = store;
        this.worker = worker;
        this.throttle = throttle;
    }

    public ObjectStore getStore() {
        return store;
    }

    public SstableWorker getWorker() {
        return worker;
    }

    Throttle getThrottle() {
        return throttle;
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
