package io.schemafence.agent.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.schemafence.agent.rate.RunPacer;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.log.RetainedRun;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import io.schemafence.store.StoreTasks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/** Writes the objects of runs, and counts their bytes. Thread-safe. */
final class RunWriter {
    private final ObjectStore store;
    private final Executor executor;
    private final AtomicLong uploadedBytes = new AtomicLong();

    RunWriter(ObjectStore store, Executor executor) {
        this.store = store;
        this.executor = executor;
    }

    /** What the earlier attempts to write one run have stored. For one thread. */
    static final class Attempts {
        private final Map<SessionId, Map<String, RunSegment.Pack>> acknowledgedPacks = new HashMap<>();
    }

    /**
     * Writes the packs and the segment concurrently. If a pack ends up under another key, it writes another segment.
     *
     * <p>An agent may not delete, and a run is retried without limit. So a later attempt writes only the packs that its
     * session lacks, and the segment only after them.
     */
    RetainedRun writeRun(EncodedRun run, Attempts attempts, LogSessions.Write write, RunPacer pacer)
            throws InterruptedException {
        if (run.entries().isEmpty() && run.marks().isEmpty()) {
            return RetainedRun.newBuilder().setRun(run.range()).build();
        }
        pacer.acquireBytes(run.getPackBytes());
        ObjectStore sessionStore = openSessionStore(write, pacer::paceContent);
        boolean isFirstAttempt = attempts.acknowledgedPacks.isEmpty();
        Map<String, RunSegment.Pack> acknowledged =
                attempts.acknowledgedPacks.computeIfAbsent(write.getSessionId(), id -> new ConcurrentHashMap<>());
        Map<String, ObjectContent> missingPacks = new LinkedHashMap<>(run.packs());
        missingPacks.keySet().removeAll(acknowledged.keySet());
        Map<String, RunSegment.Pack> planned = Map.copyOf(Maps.transformValues(
                missingPacks, pack -> new RunSegment.Pack(write.createPackKey(), pack.getLength())));
        CompletableFuture<RetainedRun> plannedRun = new CompletableFuture<>();
        List<Runnable> writes = new ArrayList<>();
        missingPacks.forEach((provisionalKey, pack) -> writes.add(() -> {
            String key = ObjectWrites.writeObject(
                    sessionStore, requireNonNull(planned.get(provisionalKey)).key(), write::createPackKey, pack);
            acknowledged.put(provisionalKey, new RunSegment.Pack(key, pack.getLength()));
        }));
        if (isFirstAttempt) {
            writes.add(() -> plannedRun.complete(writeSegment(run, planned, sessionStore, write)));
        }
        StoreTasks.runConcurrently(executor, writes, Runnable::run);
        RetainedRun stored = isFirstAttempt && acknowledged.equals(planned)
                ? plannedRun.join()
                : writeSegment(run, Map.copyOf(acknowledged), sessionStore, write);
        pacer.chargeBytes(RunSegment.getStoredBytes(stored));
        return stored;
    }

    /** Returns a store that applies {@code pacing} to each write, and refuses it once the session of {@code write} has ended. */
    ObjectStore openSessionStore(LogSessions.Write write, UnaryOperator<ObjectContent> pacing) {
        return new ForwardingObjectStore(store) {
            @Override
            public void put(String key, ObjectContent content) {
                write.checkOpen();
                super.put(key, pacing.apply(content));
                uploadedBytes.addAndGet(content.getLength());
            }
        };
    }

    long getUploadedBytes() {
        return uploadedBytes.get();
    }

    private static RetainedRun writeSegment(
            EncodedRun run, Map<String, RunSegment.Pack> packs, ObjectStore sessionStore, LogSessions.Write write) {
        RunSegment segment = new RunSegment();
        segment.addEntries(run.entries(), packs);
        segment.addMarks(run.marks());
        return segment.writeSegment(sessionStore, write, run.range());
    }
}
