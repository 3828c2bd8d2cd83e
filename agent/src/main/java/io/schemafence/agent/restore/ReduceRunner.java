package io.schemafence.agent.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.schemafence.agent.restore.peer.FragmentPrefetcher;
import io.schemafence.agent.restore.peer.FragmentRange;
import io.schemafence.agent.restore.peer.Peer;
import io.schemafence.agent.restore.peer.PeerException;
import io.schemafence.agent.restore.peer.PeerReader;
import io.schemafence.agent.restore.plan.FragmentInput;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.ReduceTask;
import io.schemafence.agent.restore.plan.TableWork;
import io.schemafence.agent.restore.stream.FileStreamServer;
import io.schemafence.agent.restore.worker.SstableWorker;
import io.schemafence.agent.restore.worker.WorkerExitException;
import io.schemafence.protocol.agent.FragmentListing;
import io.schemafence.protocol.agent.ListFragmentsRequest;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.FragmentSeries;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.PluginException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets the inputs of a batch's tasks from its readers, and has the worker merge them. Thread-safe. */
final class ReduceRunner {
    private static final Logger LOG = LoggerFactory.getLogger(ReduceRunner.class);

    private final SstableWorker worker;
    private final BuildSstableRequest options;
    private final FileStreamServer streams;
    private final PeerReader peers;
    private final Map<HostId, Peer> readers;

    /** Creates a runner whose requests start from {@code options}. {@code readers} has the reader of each saved node. */
    ReduceRunner(
            RestoreServices services,
            BuildSstableRequest options,
            FileStreamServer streams,
            PeerReader peers,
            Map<HostId, Peer> readers) {
        worker = services.resources().getWorker();
        this.options = options;
        this.streams = streams;
        this.peers = peers;
        this.readers = readers;
    }

    Map<HostId, FragmentListing> awaitListings(ListFragmentsRequest request) throws InterruptedException {
        return peers.awaitListings(readers, request);
    }

    void checkOpen() {
        peers.checkOpen();
    }

    void cancelReads() {
        peers.close();
    }

    /** Returns the concatenated fragments of each input of each task. */
    List<List<ByteString>> readInputs(List<ReduceTask> tasks) throws InterruptedException {
        List<FragmentRange> ranges = new ArrayList<>();
        tasks.forEach(task -> task.inputs().forEach(input -> ranges.addAll(locateFragments(input))));
        Iterator<ByteString> fragments = peers.readRanges(ranges).iterator();
        List<List<ByteString>> contents = new ArrayList<>();
        for (ReduceTask task : tasks) {
            List<ByteString> inputs = new ArrayList<>();
            for (FragmentInput input : task.inputs()) {
                inputs.add(ByteString.copyFrom(ImmutableList.copyOf(
                        Iterators.limit(fragments, input.series().getLengthsCount()))));
            }
            contents.add(inputs);
        }
        return contents;
    }

    /**
     * Builds the task's SSTables. If the worker exits, the task runs again alone and with bounded memory.
     *
     * @param contents the result of {@link #readInputs} for the task; without it, the inputs are streamed
     */
    BuildResult runTask(PlannedTable part, ReduceTask task, Optional<List<ByteString>> contents, Path directory)
            throws IOException, InterruptedException {
        TableDefinition definition = part.parseDefinition();
        BuildSstableRequest request = options.toBuilder()
                .setTable(definition)
                .setCounterSalt(TableWork.selectCounterSalt(definition, options.getCounterSalt()))
                .setOutputDirectory(directory.toString())
                .setExpectedBytes(task.expectedBytes())
                .setDisk(task.disk())
                .build();
        try {
            return runAttempt(request.toBuilder(), task, contents);
        } catch (WorkerExitException e) {
            LOG.warn("Repeating a task of {} alone. {}", part.getQualifiedName(), e.getMessage());
        }
        MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        try {
            return runAttempt(request.toBuilder().setLimitMemory(true), task, contents);
        } catch (WorkerExitException e) {
            e.throwIfKilled();
            throw e;
        }
    }

    private BuildResult runAttempt(
            BuildSstableRequest.Builder request, ReduceTask task, Optional<List<ByteString>> contents)
            throws IOException, InterruptedException {
        FragmentPrefetcher prefetcher = new FragmentPrefetcher(peers);
        List<Long> streamIds = new ArrayList<>();
        request.setStreamSocket(streams.getSocketPath().toString());
        try {
            for (FragmentInput input : task.inputs()) {
                InputFile.Builder location = InputFile.newBuilder();
                if (contents.isPresent()) {
                    location.setContent(contents.get().get(request.getInputsCount()));
                } else {
                    location.setStreamId(
                            streams.registerFile(prefetcher.addInput(input.series(), locateFragments(input))));
                    streamIds.add(location.getStreamId());
                }
                request.addInputs(input.locateFragments(location));
            }
            BuildResult result = worker.buildSstables(request.build());
            if (result.hasUnreadableInput()) {
                prefetcher.checkReads();
                FragmentInput input =
                        task.inputs().get(result.getUnreadableInput().getInputIndex());
                throw new PeerException(
                        requireNonNull(readers.get(input.source())),
                        List.of(input.served().getFileId()),
                        result.getUnreadableInput().getReason());
            }
            return result;
        } catch (PluginException e) {
            prefetcher.checkReads();
            throw e;
        } finally {
            streamIds.forEach(streams::unregisterFile);
        }
    }

    private List<FragmentRange> locateFragments(FragmentInput input) {
        Peer reader = requireNonNull(readers.get(input.source()));
        FragmentSeries series = input.series();
        return IntStream.range(0, series.getLengthsCount())
                .mapToObj(index -> new FragmentRange(
                        reader,
                        input.served().getFileId(),
                        input.served().getFileOffset() + series.getOffsets(index),
                        series.getLengths(index)))
                .toList();
    }
}
