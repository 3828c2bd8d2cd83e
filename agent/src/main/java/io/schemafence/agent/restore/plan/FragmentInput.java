package io.schemafence.agent.restore.plan;

import com.google.common.collect.ImmutableRangeSet;
import io.schemafence.protocol.agent.ServedSeries;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.FragmentSeries;
import io.schemafence.protocol.plugin.Fragments;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.SstableComponents;

/**
 * Fragments that the reader of one saved node has built.
 *
 * @param ranges the tokens to read from them
 */
public record FragmentInput(HostId source, ServedSeries served, FragmentSeries series, ImmutableRangeSet<Long> ranges) {
    public long getSize() {
        return Fragments.sumLengths(series);
    }

    boolean isDictionary() {
        return series.hasDictionaryId();
    }

    /** Returns the same input with only the fragments that overlap {@code selected}, which its ranges enclose. */
    FragmentInput selectRanges(ImmutableRangeSet<Long> selected) {
        return new FragmentInput(source, served, Fragments.selectFragments(series, selected), selected);
    }

    /** Returns the input for the worker, which finds the concatenated fragments at {@code location}. */
    public MergeInput locateFragments(InputFile.Builder location) {
        return MergeInput.newBuilder()
                .setName(source.toString())
                .setSeries(series)
                .addAllRanges(TokenRanges.toRanges(ranges))
                .putFiles(SstableComponents.DATA, location.setSize(getSize()).build())
                .build();
    }
}
