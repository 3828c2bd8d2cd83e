package io.schemafence.agent.restore;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.schemafence.agent.restore.plan.BuildTask;
import io.schemafence.agent.restore.plan.TableWork;
import io.schemafence.agent.restore.plan.TaskInput;
import io.schemafence.agent.restore.plan.UnreadableReplicaException;
import io.schemafence.agent.restore.stream.DamagedObjects;
import io.schemafence.agent.restore.stream.FileDownload;
import io.schemafence.agent.restore.stream.FileStreamServer;
import io.schemafence.agent.restore.stream.SavedFile;
import io.schemafence.agent.restore.stream.StreamedFile;
import io.schemafence.agent.restore.stream.TableExtents;
import io.schemafence.agent.restore.worker.SstableWorker;
import io.schemafence.agent.restore.worker.WorkerExitException;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.protocol.plugin.UnreadableInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Provides the inputs of a table's tasks, and has the worker build their SSTables. Thread-safe. */
final class TaskRunner {
    private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);

    /** A smaller file is sent in the request, because a stream costs several round trips. */
    private static final int MAX_INLINE_FILE_BYTES = 256 << 10;

    private static final int MAX_INLINE_BYTES = 1 << 20;

    private final SstableWorker worker;
    private final FileStreamServer streams;
    private final BuildSstableRequest options;
    private final TableWork work;
    private final TableExtents extents;

    /** Creates a runner whose requests start from {@code options}. */
    TaskRunner(
            SstableWorker worker,
            FileStreamServer streams,
            BuildSstableRequest options,
            TableWork work,
            TableExtents extents) {
        this.worker = worker;
        this.streams = streams;
        this.options = options;
        this.work = work;
        this.extents = extents;
    }

    /**
     * Builds the task's SSTables. If the worker exits, the task runs again alone and with bounded memory.
     *
     * @param retainedFiles receives the files that hold extents for adjacent tasks; the caller closes them
     * @throws UnreadableReplicaException if one input is missing or corrupt, or ends the worker by itself
     */
    BuildResult runTask(BuildTask task, Path directory, List<StreamedFile> retainedFiles)
            throws IOException, InterruptedException {
        try {
            return runAttempt(task, directory, false, retainedFiles);
        } catch (WorkerExitException e) {
            LOG.warn("Repeating a task of {} alone. {}", work.table().getQualifiedName(), e.getMessage());
        }
        try {
            return runAlone(task.copy() ? task.selectInput(task.inputs().get(0)) : task, directory, retainedFiles);
        } catch (WorkerExitException e) {
            checkEachInput(task, directory, retainedFiles);
            throw e;
        }
    }

    private void checkEachInput(BuildTask task, Path directory, List<StreamedFile> retainedFiles)
            throws IOException, InterruptedException {
        for (TaskInput input : task.inputs()) {
            try {
                runAlone(task.selectInput(input), directory, retainedFiles);
            } catch (WorkerExitException e) {

                throw input.describeFailure(e);
            }
        }
    }

    private BuildResult runAlone(BuildTask task, Path directory, List<StreamedFile> retainedFiles)
            throws IOException, InterruptedException {
        retainedFiles.forEach(StreamedFile::close);
        retainedFiles.clear();
        MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        try {
            return runAttempt(task, directory, true, retainedFiles);
        } catch (WorkerExitException e) {
            e.throwIfKilled();
            throw e;
        }
    }

    private BuildResult runAttempt(
            BuildTask task, Path directory, boolean limitMemory, List<StreamedFile> retainedFiles)
            throws IOException, InterruptedException {
        BuildSstableRequest.Builder request = options.toBuilder()
                .setTable(work.definition())
                .setCounterSalt(work.counterSalt())
                .setOutputDirectory(directory.toString())
                .setLimitMemory(limitMemory)
                .setExpectedBytes(task.expectedBytes())
                .setDisk(task.disk());
        BuildResult result =
                task.copy() ? copyInput(request, task.inputs().get(0)) : mergeInputs(request, task, retainedFiles);
        if (result.hasUnreadableInput()) {
            UnreadableInput failure = result.getUnreadableInput();
            throw task.inputs().get(failure.getInputIndex()).describeFailure(new IOException(failure.getReason()));
        }
        return result;
    }

    private BuildResult copyInput(BuildSstableRequest.Builder request, TaskInput input)
            throws IOException, InterruptedException {
        List<FileDownload> downloads = new ArrayList<>();
        request.setAdoptInput(true).addInputs(input.locateFiles((component, file) -> {
            Path path = Path.of(request.getOutputDirectory(), component + ".download");
            downloads.add(new FileDownload(file, path));
            return InputFile.newBuilder().setPath(path.toString());
        }));
        try {
            extents.writeFiles(downloads);
        } catch (IOException | RuntimeException e) {
            throwReadFailure(input, e);
        }
        BuildResult result = worker.buildSstables(request.build());
        for (FileDownload download : downloads) {
            Files.deleteIfExists(download.target());
        }
        return result;
    }

    private BuildResult mergeInputs(
            BuildSstableRequest.Builder request, BuildTask task, List<StreamedFile> retainedFiles)
            throws IOException, InterruptedException {
        Map<StreamedFile, TaskInput> inputs = new HashMap<>();
        List<Long> streamIds = new ArrayList<>();
        AtomicLong inlineBytes = new AtomicLong();
        request.setStreamSocket(streams.getSocketPath().toString());
        try {
            for (TaskInput input : task.inputs()) {
                request.addInputs(input.locateFiles((component, file) -> {
                    Optional<ByteString> content =
                            file.getSize() <= MAX_INLINE_FILE_BYTES && inlineBytes.get() < MAX_INLINE_BYTES
                                    ? extents.findPrefetchedContent(file)
                                    : Optional.empty();
                    if (content.isPresent()) {
                        inlineBytes.addAndGet(file.getSize());
                        return InputFile.newBuilder().setContent(content.get());
                    }
                    StreamedFile streamed = new StreamedFile(
                            extents, file, selectRetention(component, file), TaskInput.MAX_READ_AHEAD_BYTES);
                    inputs.put(streamed, input);
                    long streamId = streams.registerFile(streamed);
                    streamIds.add(streamId);
                    return InputFile.newBuilder().setStreamId(streamId);
                }));
            }
            BuildResult result = worker.buildSstables(request.build());
            if (result.hasUnreadableInput()) {
                checkReads(inputs);
            }
            return result;
        } catch (PluginException e) {
            checkReads(inputs);
            throw e;
        } finally {
            streamIds.forEach(streams::unregisterFile);
            retainedFiles.addAll(inputs.keySet());
        }
    }

    /** Throws the cause of a failed read, of which the worker has seen only a closed connection. */
    private static void checkReads(Map<StreamedFile, TaskInput> inputs) {
        inputs.forEach((file, input) -> file.getFailure().ifPresent(failure -> throwReadFailure(input, failure)));
    }

    /** An outage of the store or a full disk is no reason to skip a replica. */
    private static void throwReadFailure(TaskInput input, Throwable failure) {
        throw DamagedObjects.isUnreadable(failure)
                ? input.describeFailure(Throwables.getRootCause(failure))
                : new CompletionException(failure);
    }

    private StreamedFile.Retention selectRetention(String component, SavedFile file) {
        if (!component.equals(SstableComponents.DATA) && !component.equals(SstableComponents.INDEX)) {
            return StreamedFile.Retention.ALL;
        }
        return work.sharedFiles().contains(file) ? StreamedFile.Retention.BOUNDARIES : StreamedFile.Retention.NONE;
    }
}
