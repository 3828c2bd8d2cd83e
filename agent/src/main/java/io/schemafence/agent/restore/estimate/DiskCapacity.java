package io.schemafence.agent.restore.estimate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableRangeSet;
import io.schemafence.agent.restore.plan.TargetDisk;
import io.schemafence.protocol.agent.FreeSpaceRequest;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.RestoreSpaceGuard;
import io.schemafence.protocol.plugin.StagingTarget;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Measures how much of a restore fits on a node's data disks. */
public final class DiskCapacity {
    private DiskCapacity() {}

    /** Returns {@code FreeSpace.free_bytes}. {@code target} has the disk layouts for the ranges of {@code request}. */
    public static long computeFreeBytes(FreeSpaceRequest request, StagingTarget target) throws IOException {
        List<Path> directories =
                target.getDataDirectoriesList().stream().map(Path::of).toList();
        double[] weights = new double[directories.size()];
        for (int index = 0; index < request.getAssignedRangesCount(); index++) {
            ImmutableRangeSet<Long> ranges =
                    TokenRanges.toRangeSet(request.getAssignedRanges(index).getRangesList());
            for (TargetDisk disk : TargetDisk.divideRanges(ranges, target.getDiskLayouts(index))) {
                weights[disk.directoryIndex()] += (double) request.getRestoredBytes(index)
                        * TokenRanges.countTokens(disk.ranges())
                        / TokenRanges.countTokens(ranges);
            }
        }
        Map<FileStore, Double> diskWeights = new HashMap<>();
        for (int index = 0; index < weights.length; index++) {
            diskWeights.merge(Files.getFileStore(directories.get(index)), 1 + weights[index], Double::sum);
        }
        double totalWeight =
                diskWeights.values().stream().mapToDouble(Double::doubleValue).sum();
        double freeBytes = Double.POSITIVE_INFINITY;
        for (Path directory : directories) {
            double share = requireNonNull(diskWeights.get(Files.getFileStore(directory))) / totalWeight;
            freeBytes = Math.min(freeBytes, (double) RestoreSpaceGuard.getAvailableBytes(directory) / share);
        }
        return (long) freeBytes;
    }
}
