package io.schemafence.agent.restore;

import io.schemafence.agent.restore.plan.PlannedTable;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What the tasks of a {@link StagingPipeline} tell its planning thread. Thread-safe. */
final class PipelineState {
    private final LongSupplier memoryLimit;
    private final Queue<PlannedTable> replacements = new ArrayDeque<>();
    private long memoryBytes;
    private @Nullable RuntimeException failure;

    PipelineState(LongSupplier memoryLimit) {
        this.memoryLimit = memoryLimit;
    }

    /** Waits until {@code byteCount} more bytes fit in the limit, or no others are reserved. Throws the first failure. */
    synchronized void reserveMemory(long byteCount) throws InterruptedException {
        waitUntil(() -> memoryBytes == 0 || memoryBytes + byteCount <= memoryLimit.getAsLong());
        memoryBytes += byteCount;
    }

    synchronized void releaseMemory(long byteCount) {
        memoryBytes -= byteCount;
        notifyAll();
    }

    synchronized void addReplacement(PlannedTable table) {
        replacements.add(table);
    }

    /** Waits until all work has released its memory, and returns what must be staged again. Throws the first failure. */
    synchronized List<PlannedTable> awaitReplacements() throws InterruptedException {
        waitUntil(() -> memoryBytes == 0);
        List<PlannedTable> tables = List.copyOf(replacements);
        replacements.clear();
        return tables;
    }

    synchronized void recordFailure(RuntimeException exception) {
        if (failure == null) {
            failure = exception;
            notifyAll();
        }
    }

    private synchronized void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (failure == null && !condition.getAsBoolean()) {
            wait();
        }
        if (failure != null) {
            throw failure;
        }
    }
}
