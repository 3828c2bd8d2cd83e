package io.schemafence.plugin.worker;

import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.SstableComponents;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The partitions of {@code source} that lie in {@code ranges}.
 *
 * @param inputIndex the index of the request's input, or {@link #INTERMEDIATE}
 * @param selectedFraction the expected fraction of the source's partitions that lie in the ranges
 * @param selectedBytes the expected size of those partitions in the request's inputs
 */
record MergeSource(
        int inputIndex,
        PartitionSource source,
        List<TokenRange> ranges,
        double selectedFraction,
        double selectedBytes) {
    static final int INTERMEDIATE = -1;

    private static final List<TokenRange> WHOLE_RING = TokenRanges.toRanges(TokenRanges.WHOLE_RING);

    /** Opens every input of a request but the logs. */
    static List<MergeSource> openInputs(InputFiles files, List<MergeInput> inputs, TableLayout layout) {
        List<MergeSource> sources = new ArrayList<>();
        FragmentShares shares = new FragmentShares(inputs);
        for (int index = 0; index < inputs.size(); index++) {
            MergeInput input = inputs.get(index);
            if (!input.hasLog()) {
                PartitionSource source =
                        UnreadableInputException.readInput(index, () -> openInput(files, input, layout));
                double fraction =
                        input.hasSeries() ? shares.computeShare(input.getSeries()) : input.getSelectedFraction();
                sources.add(new MergeSource(
                        index,
                        source,
                        input.getRangesList(),
                        fraction,
                        fraction
                                * (double) input.getFilesOrThrow(SstableComponents.DATA)
                                        .getSize()));
            }
        }
        return sources;
    }

    private static PartitionSource openInput(InputFiles files, MergeInput input, TableLayout layout)
            throws IOException {
        if (input.hasSeries()) {
            return new FragmentSource(files, input, layout);
        }
        return input.getMemtableImage()
                ? new MemtableImageSource(files, input, layout)
                : new SstableSource(files, input, layout);
    }

    /** The source has applied each log's ranges, and itself attributes a bad update to its input. */
    static MergeSource forLogs(LogSource source) {
        return new MergeSource(INTERMEDIATE, source, WHOLE_RING, 1, (double) source.getSelectedBytes());
    }

    static MergeSource forIntermediateFile(PartitionSource source) {
        return new MergeSource(INTERMEDIATE, source, WHOLE_RING, 1, 0);
    }
}
