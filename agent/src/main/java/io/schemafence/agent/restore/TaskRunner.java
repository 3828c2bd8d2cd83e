package io.schemafence.agent.restore;

import io.schemafence.agent.restore.plan.BuildTask;
import io.schemafence.agent.restore.plan.TaskInput;
import io.schemafence.agent.restore.stream.FileDownload;
import io.schemafence.agent.restore.stream.FileStreamServer;
import io.schemafence.agent.restore.stream.StreamedFile;
import io.schemafence.agent.restore.stream.StreamedFile.Retention;
import io.schemafence.agent.restore.stream.TableExtents;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;

/** Provides the inputs of a task, and has the plugin build its SSTable. Thread-safe. */
final class TaskRunner {
    private static final int MAX_READ_AHEAD_BYTES = 8 << 20;

    private final StagingClient plugin;
    private final FileStreamServer streams;
    private final AtomicInteger sequence = new AtomicInteger();

    TaskRunner(StagingClient plugin, FileStreamServer streams) {
        this.plugin = plugin;
        this.streams = streams;
    }

    /** Returns the synced SSTable, which has no components if the task selected no partition. */
    StagedSstable runTask(TableWork table, BuildTask task, TableExtents extents, Path directory) throws IOException {
        BuildSstableRequest.Builder request = BuildSstableRequest.newBuilder()
                .setTable(table.definition())
                .setCounterSalt(table.counterSalt())
                .setOutputDirectory(directory.toString())
                .setOutputSequence(sequence.incrementAndGet());
        return task.copy()
                ? copyInput(request, task.inputs().get(0), extents)
                : mergeInputs(request, task, extents, table.sharedFiles());
    }

    private StagedSstable copyInput(BuildSstableRequest.Builder request, TaskInput input, TableExtents extents)
            throws IOException {
        List<FileDownload> downloads = new ArrayList<>();
        request.setAdoptInput(true).addInputs(input.locateFiles((component, file) -> {
            Path path =
                    Path.of(request.getOutputDirectory(), request.getOutputSequence() + "-" + component + ".download");
            downloads.add(new FileDownload(file, path));
            return InputFile.newBuilder().setPath(path.toString());
        }));
        try {
            extents.writeFiles(downloads);
            return plugin.buildSstable(request.build());
        } finally {
            for (FileDownload download : downloads) {
                Files.deleteIfExists(download.target());
            }
        }
    }

    private StagedSstable mergeInputs(
            BuildSstableRequest.Builder request, BuildTask task, TableExtents extents, Set<StoredFile> sharedFiles)
            throws IOException {
        Map<Long, StreamedFile> files = new HashMap<>();
        request.setStreamSocket(streams.getSocketPath().toString());
        try {
            for (TaskInput input : task.inputs()) {
                request.addInputs(input.locateFiles((component, file) -> {
                    StreamedFile streamed = new StreamedFile(
                            extents,
                            file,
                            selectRetention(component, sharedFiles.contains(file)),
                            MAX_READ_AHEAD_BYTES);
                    long streamId = streams.registerFile(streamed);
                    files.put(streamId, streamed);
                    return InputFile.newBuilder().setStreamId(streamId);
                }));
            }
            return plugin.buildSstable(request.build());
        } catch (PluginException e) {
            throw new CompletionException(files.values().stream()
                    .flatMap(file -> file.getFailure().stream())
                    .findFirst()
                    .orElse(e));
        } finally {
            files.keySet().forEach(streams::unregisterFile);
        }
    }

    private static Retention selectRetention(String component, boolean shared) {
        if (!component.equals(SstableComponents.DATA) && !component.equals(SstableComponents.INDEX)) {
            return Retention.ALL;
        }
        return shared ? Retention.BOUNDARIES : Retention.NONE;
    }
}
