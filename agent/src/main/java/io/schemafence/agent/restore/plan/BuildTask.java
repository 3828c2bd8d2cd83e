package io.schemafence.agent.restore.plan;

import com.google.common.collect.Iterables;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.schemafence.agent.restore.stream.SavedFile;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.DiskContents;
import io.schemafence.protocol.plugin.SstableComponents;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The work of one call of the worker, which yields SSTables in one data directory.
 *
 * @param copy whether the only input is downloaded and kept as it is, instead of being streamed through a merge
 * @param expectedBytes the estimated size of the SSTables
 * @param directoryIndex the index of the data directory
 */
public record BuildTask(
        boolean copy, List<TaskInput> inputs, long expectedBytes, int directoryIndex, DiskContents disk) {
    public BuildTask {
        if (inputs.isEmpty() || (copy && inputs.size() > 1)) {
            throw new IllegalArgumentException(
                    "A task with copy=" + copy + " cannot have " + inputs.size() + " inputs");
        }
        inputs = List.copyOf(inputs);
    }

    /** Returns a name that another task of the table has only if it reads the same ranges of the same data. */
    public String computeName() {
        Hasher hasher = Hashing.sha256().newHasher().putInt(directoryIndex);
        for (TaskInput input : inputs) {
            hasher.putUnencodedChars(
                    input.source().hostId() + "/" + input.source().name() + input.ranges());
            SavedFile data = input.source().files().get(SstableComponents.DATA);
            if (data != null) {
                Iterables.limit(data.getExtents(), 1).forEach(extent -> hasher.putBytes(extent.toByteArray()));
            }
        }
        return hasher.hash().toString();
    }

    /** Returns the disk space that the task needs: its SSTables, and the temporary files in which its logs are sorted. */
    public long computeRequiredBytes() {
        double logBytes = 0;
        double maxBytesPerToken = 0;
        RangeSet<Long> logRanges = TreeRangeSet.create();
        for (TaskInput input : inputs) {
            if (input.source().isLog()) {
                double inputBytes =
                        (double) input.source().size() * input.source().computeFraction(input.ranges());
                logBytes += inputBytes;
                maxBytesPerToken = Math.max(maxBytesPerToken, inputBytes / TokenRanges.countTokens(input.ranges()));
                logRanges.addAll(input.ranges());
            }
        }
        // Replicas renew their bases at different times, so the longest log can exceed expectedBytes, which is a mean.
        double outputBytes = Math.max(
                (double) expectedBytes, Math.min(logBytes, maxBytesPerToken * TokenRanges.countTokens(logRanges)));
        return Math.round(outputBytes + Math.min(logBytes, outputBytes / 2 + (double) disk.getSpareBytes()));
    }

    /** Returns the task without the input that has caused {@code failure}, or empty if it has no other. A log keeps its intact files. */
    public Optional<BuildTask> omitInput(UnreadableReplicaException failure) {
        ReplicaEntry unreadable = failure.findEntry().orElseThrow();
        return Optional.of(inputs.stream()
                        .flatMap(input -> input.source().equals(unreadable)
                                ? failure.findDamagedKey().flatMap(unreadable::omitLogFiles).stream()
                                        .map(log -> TaskInput.createForMerge(log, input.ranges()))
                                : Stream.of(input))
                        .toList())
                .filter(remaining -> !remaining.isEmpty())
                .map(remaining -> new BuildTask(copy, remaining, expectedBytes, directoryIndex, disk));
    }

    /** Returns the merge of one input alone. */
    public BuildTask selectInput(TaskInput input) {
        return new BuildTask(
                false,
                List.of(TaskInput.createForMerge(input.source(), input.ranges())),
                expectedBytes,
                directoryIndex,
                disk);
    }
}
