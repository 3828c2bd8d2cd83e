package io.schemafence.agent.restore.plan;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Maps;
import io.schemafence.agent.restore.stream.SavedFile;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.SstableComponents;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * One input of a {@link BuildTask}.
 *
 * @param ranges the tokens to read
 * @param components the components to read, if the entry has them
 */
public record TaskInput(ReplicaEntry source, ImmutableRangeSet<Long> ranges, Set<String> components) {
    /** How far a scan is read ahead. */
    public static final int MAX_READ_AHEAD_BYTES = 8 << 20;

    /** Below this size, reading all of Data.db costs less than fetching the index as well. */
    static final long MIN_SEEK_BYTES = 1 << 20;

    static TaskInput createForMerge(ReplicaEntry source, ImmutableRangeSet<Long> ranges) {
        boolean seek =
                source.size() >= MIN_SEEK_BYTES && source.hasPartitionIndex() && !ranges.encloses(source.bounds());
        return new TaskInput(source, ranges, seek ? SstableComponents.FOR_SEEK : SstableComponents.FOR_SCAN);
    }

    /** Returns whether the ranges are found through the index. Otherwise Data.db is read from its start. */
    public boolean usesIndex() {
        return components.equals(SstableComponents.FOR_SEEK);
    }

    /** Returns the files to read, by component. */
    public Map<String, SavedFile> getFiles() {
        return Maps.filterKeys(source.files(), components::contains);
    }

    /** Returns the input for the worker, with the location that {@code locator} derives from component and file. */
    public MergeInput locateFiles(BiFunction<String, SavedFile, InputFile.Builder> locator) {
        MergeInput.Builder input = MergeInput.newBuilder()
                .setMemtableImage(source.memtableImage())
                .setName(source.name())
                .addAllRanges(TokenRanges.toRanges(ranges))
                .setSelectedFraction(source.computeFraction(ranges));
        source.log().ifPresent(input::setLog);
        getFiles()
                .forEach((component, file) -> input.putFiles(
                        component,
                        locator.apply(component, file).setSize(file.getSize()).build()));
        return input.build();
    }

    public UnreadableReplicaException describeFailure(Throwable cause) {
        String otherName = source.isLog() ? "The log" : "A memtable image";
        return new UnreadableReplicaException(
                source.hostId(),
                ranges,
                source.isSstable() ? "SSTable " + source.name() : otherName,
                cause,
                Optional.of(source));
    }
}
