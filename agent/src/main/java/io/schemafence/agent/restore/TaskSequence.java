package io.schemafence.agent.restore;

import io.schemafence.agent.restore.plan.BuildTask;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.TableWork;
import io.schemafence.agent.restore.plan.UnreadableReplicaException;
import io.schemafence.agent.restore.stream.StreamedFile;
import io.schemafence.protocol.plugin.BuildResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Runs the tasks of one {@link TableWork} in their order, on as many threads as the executor has. Thread-safe. */
final class TaskSequence {
    private final TableWork work;
    private final TaskRunner runner;
    private final SstableDestination destination;
    private final Iterator<BuildTask> tasks;
    private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
    private final List<BuildResult> results = new ArrayList<>();
    private final BitSet finishedTasks = new BitSet();

    /** By task index. A task's files hold the extents at its ends until the adjacent tasks have read them. */
    private final Map<Integer, List<StreamedFile>> retainedFiles = new HashMap<>();

    private Optional<PlannedTable> replacement = Optional.empty();
    private int startedCount;
    private int endedCount;

    /** The results of all tasks; or, if a replica was unreadable, what to stage instead. */
    record Outcome(List<BuildResult> results, Optional<PlannedTable> replacement) {}

    TaskSequence(TableWork work, TaskRunner runner, SstableDestination destination) {
        this.work = work;
        this.runner = runner;
        this.destination = destination;
        this.tasks = work.tasks().iterator();
    }

    /** Starts the tasks. The future fails as soon as one of them does. */
    CompletableFuture<Outcome> startTasks(Executor executor) {
        for (int index = 0; index < work.taskCount(); index++) {
            executor.execute(() -> {
                try {
                    if (!outcome.isDone()) {
                        runNextTask();
                    }
                } catch (IOException | InterruptedException | RuntimeException e) {
                    outcome.completeExceptionally(e);
                } finally {
                    countEndedTask();
                }
            });
        }
        if (work.taskCount() == 0) {
            termination.complete(true);
        }
        completeIfFinished();
        return outcome;
    }

    /** Runs {@code action} once no task runs any more, which can be long after one has failed. */
    void runAfterTermination(Runnable action) {
        var unused = termination.thenRun(action);
    }

    private synchronized void countEndedTask() {
        if (++endedCount == work.taskCount()) {
            retainedFiles.values().forEach(files -> files.forEach(StreamedFile::close));
            retainedFiles.clear();
            termination.complete(true);
        }
    }

    private void runNextTask() throws IOException, InterruptedException {
        int index;
        BuildTask task;
        synchronized (this) {
            index = startedCount++;
            task = tasks.next();
        }
        List<StreamedFile> files = new ArrayList<>();
        synchronized (this) {
            retainedFiles.put(index, files);
        }
        Optional<BuildTask> next = Optional.of(task);
        while (next.isPresent()) {
            next = runTask(next.get(), files);
        }
        finishTask(index);
    }

    /** Returns what must run in place of {@code task}, if anything. */
    private Optional<BuildTask> runTask(BuildTask task, List<StreamedFile> files)
            throws IOException, InterruptedException {
        try {
            addResult(destination.obtainSstables(
                    work.table(), task, directory -> runner.runTask(task, directory, files)));
        } catch (UnreadableReplicaException e) {
            if (destination.tryOmitInput(work.table(), e)) {
                files.forEach(StreamedFile::close);
                files.clear();
                return task.omitInput(e);
            }
            skipReplica(e);
        }
        return Optional.empty();
    }

    private synchronized void addResult(BuildResult result) {
        results.add(result);
    }

    private synchronized void skipReplica(UnreadableReplicaException failure) {
        replacement = Optional.of(destination.skipReplica(replacement.orElse(work.table()), failure));
    }

    private synchronized void finishTask(int finishedIndex) {
        finishedTasks.set(finishedIndex);
        for (int index = finishedIndex - 1; index <= finishedIndex + 1; index++) {
            if (retainedFiles.containsKey(index)
                    && isFinished(index - 1)
                    && isFinished(index)
                    && isFinished(index + 1)) {
                retainedFiles.remove(index).forEach(StreamedFile::close);
            }
        }
        completeIfFinished();
    }

    private boolean isFinished(int index) {
        return index < 0 || index >= work.taskCount() || finishedTasks.get(index);
    }

    private synchronized void completeIfFinished() {
        if (finishedTasks.cardinality() == work.taskCount()) {
            outcome.complete(new Outcome(results, replacement));
        }
    }
}
