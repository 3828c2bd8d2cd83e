package io.schemafence.agent.restore.plan;

import com.google.common.collect.ImmutableRangeSet;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.SstableComponents;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * One input of a {@link BuildTask}.
 *
 * @param description the input without its files
 * @param files the files to read, by component
 */
public record TaskInput(MergeInput description, Map<String, StoredFile> files) {
    /** Below this size, reading all of Data.db costs less than fetching the index as well. */
    private static final long MIN_SEEK_BYTES = 1 << 20;

    static TaskInput createForMerge(ReplicaEntry source, ImmutableRangeSet<Long> ranges) {
        boolean seek = source.getSize() >= MIN_SEEK_BYTES && !ranges.enclosesAll(source.getBounds());
        return new TaskInput(
                describeInput(source, ranges).build(),
                source.selectFiles(seek ? SstableComponents.FOR_SEEK : SstableComponents.FOR_SCAN));
    }

    static TaskInput createForCopy(ReplicaEntry source, ImmutableRangeSet<Long> ranges) {
        return new TaskInput(
                describeInput(source, ranges)
                        .addAllExcludedRanges(
                                TokenSets.toRanges(source.getBounds().difference(ranges)))
                        .build(),
                source.selectFiles(SstableComponents.FOR_COPY));
    }

    /** Returns the description with the location of each file, which {@code locator} derives from component and file. */
    public MergeInput locateFiles(BiFunction<String, StoredFile, InputFile.Builder> locator) {
        MergeInput.Builder input = description.toBuilder();
        files.forEach((component, file) -> input.putFiles(
                component,
                locator.apply(component, file).setSize(file.getSize()).build()));
        return input.build();
    }

    private static MergeInput.Builder describeInput(ReplicaEntry source, ImmutableRangeSet<Long> ranges) {
        return MergeInput.newBuilder()
                .setMemtableImage(source.isMemtableImage())
                .setName(source.entry().getName())
                .addAllRanges(TokenSets.toRanges(ranges))
                .setSelectedFraction(TokenSets.countTokens(ranges) / TokenSets.countTokens(source.getValidRanges()));
    }
}
