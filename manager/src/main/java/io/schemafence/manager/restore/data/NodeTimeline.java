package io.schemafence.manager.restore.data;

import static java.util.stream.Collectors.joining;

import io.schemafence.protocol.agent.NodeRestoreProgress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** When one node ended each step of a restore, and what it read, over all of its jobs. Only the log uses it. */
final class NodeTimeline {
    private final Map<String, Long> endMillis = new LinkedHashMap<>();
    private final Map<String, Long> totals = new LinkedHashMap<>();
    private final String address;
    private NodeRestoreProgress lastReport = NodeRestoreProgress.getDefaultInstance();

    NodeTimeline(String address) {
        this.address = address;
    }

    /** A step has ended at the last {@code time} at which its counter rose. */
    void addReport(NodeRestoreProgress report, Duration time) {
        endMillis.putIfAbsent("started_ms", time.toMillis());
        recordStep("read_ms", report, NodeRestoreProgress::getStoreBytes, time);
        recordStep("built_ms", report, NodeRestoreProgress::getFinishedBuildCount, time);
        recordStep("staged_ms", report, NodeRestoreProgress::getStagedTableCount, time);
        recordStep("imported_ms", report, NodeRestoreProgress::getImportedTableCount, time);
        addIncrease("listing_wait_ms", report, NodeRestoreProgress::getListingWaitMillis);
        addIncrease("builds", report, NodeRestoreProgress::getFinishedBuildCount);
        addIncrease("store_requests", report, NodeRestoreProgress::getStoreRequestCount);
        addIncrease("store_bytes", report, NodeRestoreProgress::getStoreBytes);
        addIncrease("peer_bytes", report, NodeRestoreProgress::getPeerBytes);
        addIncrease("imported_bytes", report, NodeRestoreProgress::getImportedBytes);
        lastReport = report;
    }

    /** Returns pairs such as {@code staged_ms=1200}. A step that never advanced has the time 0. */
    String describeFigures() {
        return Stream.concat(endMillis.entrySet().stream(), totals.entrySet().stream())
                .map(figure -> figure.getKey() + "=" + figure.getValue())
                .collect(joining(" ", "node=" + address + " ", ""));
    }

    private void recordStep(
            String name, NodeRestoreProgress report, ToLongFunction<NodeRestoreProgress> counter, Duration time) {
        endMillis.merge(name, computeIncrease(report, counter) > 0 ? time.toMillis() : 0, Math::max);
    }

    private void addIncrease(String name, NodeRestoreProgress report, ToLongFunction<NodeRestoreProgress> counter) {
        totals.merge(name, computeIncrease(report, counter), Long::sum);
    }

    private long computeIncrease(NodeRestoreProgress report, ToLongFunction<NodeRestoreProgress> counter) {
        return LoadReport.computeIncrease(counter.applyAsLong(lastReport), counter.applyAsLong(report));
    }
}
