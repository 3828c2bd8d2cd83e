package io.schemafence.plugin.restore;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.plugin.DiskLayout;
import io.schemafence.protocol.plugin.StagingTarget;
import io.schemafence.protocol.plugin.StagingTargetRequest;
import io.schemafence.protocol.plugin.TokenRangeList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.dht.Range;
import org.apache.cassandra.dht.Splitter;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.io.sstable.format.SSTableFormat;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Tells the agent how to build SSTables that suit this node. */
final class TargetDescription {
    private TargetDescription() {}

    static StagingTarget describeTarget(StagingTargetRequest request) throws IOException {
        StagingTarget.Builder target = StagingTarget.newBuilder()
                .setJavaExecutable(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString());
        for (String location : DatabaseDescriptor.getNonLocalSystemKeyspacesDataFileLocations()) {
            target.addDataDirectories(Path.of(location).toRealPath().toString());
        }
        for (String entry : System.getProperty("java.class.path").split(java.io.File.pathSeparator, -1)) {
            // Directories are left out, because the configuration directory would send the worker's log to the node's
            // files.
            if (Files.isRegularFile(Path.of(entry))) {
                target.addClasspath(Path.of(entry).toAbsolutePath().toString());
            }
        }
        SSTableFormat<?, ?> format = DatabaseDescriptor.getSelectedSSTableFormat();
        target.getSettingsBuilder()
                .setFormat(format.name())
                .putAllVersions(Maps.transformValues(
                        DatabaseDescriptor.getSSTableFormats(), known -> known.getLatestVersion().version))
                .setColumnIndexKibibytes(DatabaseDescriptor.getColumnIndexSizeInKiB());
        NavigableSet<Long> ringTokens = new TreeSet<>();
        ClusterMetadata.current().tokenMap.tokens().forEach(token -> ringTokens.add(token.getLongValue()));
        for (TokenRangeList ranges : request.getAssignedRangesList()) {
            target.addDiskLayouts(computeLayout(ranges.getRangesList(), ringTokens));
        }
        return target.build();
    }

    /** Returns the boundaries that Cassandra's DiskBoundaryManager will compute once a table with these ranges exists. */
    private static DiskLayout computeLayout(List<TokenRange> ranges, NavigableSet<Long> ringTokens) {
        List<String> locations = List.of(DatabaseDescriptor.getNonLocalSystemKeyspacesDataFileLocations());
        List<Splitter.WeightedRange> vnodeRanges = new ArrayList<>();
        for (TokenRange range : ranges) {
            long start = range.getStart();
            for (long end :
                    Iterables.concat(ringTokens.subSet(start, false, range.getEnd(), false), List.of(range.getEnd()))) {
                vnodeRanges.add(new Splitter.WeightedRange(
                        1,
                        new Range<>(new Murmur3Partitioner.LongToken(start), new Murmur3Partitioner.LongToken(end))));
                start = end;
            }
        }
        Splitter splitter = Murmur3Partitioner.instance.splitter().orElseThrow();
        List<Token> lastTokens =
                splitter.splitOwnedRanges(locations.size(), vnodeRanges, DatabaseDescriptor.getNumTokens() > 1);
        if (lastTokens.size() < locations.size()) {
            lastTokens = splitter.splitOwnedRanges(locations.size(), vnodeRanges, false);
        }
        List<String> tokenOrder =
                locations.stream().sorted(Comparator.comparing(Path::of)).toList();
        DiskLayout.Builder layout = DiskLayout.newBuilder();
        for (int index = 0; index < Math.min(lastTokens.size(), locations.size()); index++) {
            layout.addDirectoryIndexes(locations.indexOf(tokenOrder.get(index)))
                    .addLastTokens(lastTokens.get(index).getLongValue());
        }
        return layout.setLastTokens(layout.getLastTokensCount() - 1, Long.MAX_VALUE)
                .build();
    }
}
