package io.schemafence.agent.restore.plan;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import io.schemafence.protocol.plugin.DiskLayout;
import java.util.ArrayList;
import java.util.List;

/** A data directory of the target node, and the tokens that Cassandra keeps in it. */
public record TargetDisk(int directoryIndex, ImmutableRangeSet<Long> ranges) {
    /** Divides a node's ranges among its directories, in token order. A directory without tokens is left out. */
    public static List<TargetDisk> divideRanges(ImmutableRangeSet<Long> ranges, DiskLayout layout) {
        List<TargetDisk> disks = new ArrayList<>();
        long start = Long.MIN_VALUE;
        for (int index = 0; index < layout.getLastTokensCount(); index++) {
            long end = Math.max(start, layout.getLastTokens(index));
            ImmutableRangeSet<Long> diskRanges =
                    start == end ? ImmutableRangeSet.of() : ranges.subRangeSet(Range.openClosed(start, end));
            if (!diskRanges.isEmpty()) {
                disks.add(new TargetDisk(layout.getDirectoryIndexes(index), diskRanges));
            }
            start = end;
        }
        return disks;
    }
}
