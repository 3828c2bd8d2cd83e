package io.schemafence.manager.backup;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.backup.BackupView;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** The progress of a running backup, written by its thread and read by any other. */
public final class BackupProgress {
    private static final Duration PUBLISH_INTERVAL = Duration.ofMillis(200);
    private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(2);

    private final Map<String, Long> stepNanos = new LinkedHashMap<>();
    private final Map<String, Long> auditMillisByHostId = new HashMap<>();
    private final CountDownLatch runEnd = new CountDownLatch(1);
    private long stepStartNanos = System.nanoTime();
    private volatile String step = "start";
    private volatile List<BackupView.NodeView> nodeViews = List.of();

    void beginStep(String nextStep) {
        long nowNanos = System.nanoTime();
        stepNanos.merge(step, nowNanos - stepStartNanos, Long::sum);
        stepStartNanos = nowNanos;
        step = nextStep;
    }

    /** Publishes the progress of {@code nodes} for as long as {@code loop} runs. */
    void trackNodes(EventLoop loop, NodeGroup nodes) {
        loop.schedule(PUBLISH_INTERVAL, () -> {
            nodeViews = nodes.describeProgress();
            trackNodes(loop, nodes);
        });
    }

    BackupView addToView(BackupView view) {
        return view.withProgress(step, nodeViews);
    }

    void recordAudit(HostId hostId, long requestMillis) {
        auditMillisByHostId.put(hostId.toString(), requestMillis);
    }

    void endRun() {
        runEnd.countDown();
    }

    /** Waits briefly for {@link #endRun} if the commit has begun, because readers can see that before its time is recorded. */
    void awaitCommit() {
        if (step.equals("commit") || isDone()) {
            var unused = Uninterruptibles.awaitUninterruptibly(runEnd, COMMIT_TIMEOUT);
        }
    }

    /** Returns whether the backup was committed. */
    boolean isDone() {
        return step.equals("done");
    }

    /** Adds the times that the root manifest lacks. The backup must be done. */
    BackupView addStepTimes(BackupView view) {
        return view.withStepTimes(
                new LinkedHashMap<>(Maps.transformValues(stepNanos, TimeUnit.NANOSECONDS::toMillis)),
                auditMillisByHostId);
    }

    /** Returns the time that each finished step took, for the log. */
    String formatStepDurations() {
        return stepNanos.entrySet().stream()
                .map(entry -> entry.getKey() + " " + TimeUnit.NANOSECONDS.toMillis(entry.getValue()) + " ms")
                .collect(Collectors.joining(", "));
    }
}
