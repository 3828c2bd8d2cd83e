package io.schemafence.plugin.worker;

import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.MergeInput;
import java.util.ArrayList;
import java.util.List;

/**
 * The partitions of {@code source} that lie in {@code ranges}.
 *
 * @param inputIndex the index of the request's input, or {@link #INTERMEDIATE}
 * @param selectedFraction the expected fraction of the source's partitions that lie in the ranges
 */
record MergeSource(int inputIndex, PartitionSource source, List<TokenRange> ranges, double selectedFraction) {
    static final int INTERMEDIATE = -1;

    private static final List<TokenRange> WHOLE_RING = TokenRanges.toRanges(TokenRanges.WHOLE_RING);

    /** Opens every input of a request. */
    static List<MergeSource> openInputs(InputFiles files, List<MergeInput> inputs, TableLayout layout) {
        List<MergeSource> sources = new ArrayList<>();
        for (MergeInput input : inputs) {
            PartitionSource source = UnreadableInputException.readInput(
                    sources.size(),
                    () -> input.getMemtableImage()
                            ? new MemtableImageSource(files, input, layout)
                            : new SstableSource(files, input, layout));
            sources.add(new MergeSource(sources.size(), source, input.getRangesList(), input.getSelectedFraction()));
        }
        return sources;
    }

    static MergeSource forIntermediateFile(PartitionSource source) {
        return new MergeSource(INTERMEDIATE, source, WHOLE_RING, 1);
    }
}
