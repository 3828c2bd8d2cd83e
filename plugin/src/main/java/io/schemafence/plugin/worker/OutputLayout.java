package io.schemafence.plugin.worker;

import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.DiskContents;
import java.util.Map;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.compaction.LeveledCompactionStrategy;
import org.apache.cassandra.db.compaction.ShardManagerNoDisks;
import org.apache.cassandra.db.compaction.ShardTracker;
import org.apache.cassandra.db.compaction.UnifiedCompactionStrategy;
import org.apache.cassandra.db.compaction.unified.Controller;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.dht.Range;
import org.apache.cassandra.dht.Splitter;
import org.apache.cassandra.tcm.Epoch;
import org.jspecify.annotations.Nullable;

/**
 * Where a table's compaction strategy would end one SSTable and start the next.
 *
 * @param level the level of every SSTable
 * @param shards the shards of the data directory, which no SSTable may cross. It is stateful
 */
record OutputLayout(
        long maxSstableBytes, int level, @Nullable ShardTracker shards) {
    /** Twice the size for which the agent plans a task, so it applies only if the data is skewed. */
    private static final long MAX_SSTABLE_BYTES = 4L << 30;

    private static final int MAX_LEVEL = 8;

    static OutputLayout create(BuildSstableRequest request) {
        Map<String, String> compaction = request.getTable().getOptions().getCompactionMap();
        DiskContents disk = request.getDisk();
        if (hasStrategy(compaction, LeveledCompactionStrategy.class)) {
            long sstableBytes = Long.parseLong(compaction.getOrDefault("sstable_size_in_mb", "160")) << 20;
            int fanout = Integer.parseInt(compaction.getOrDefault("fanout_size", "10"));
            int level = 1;
            while (level < MAX_LEVEL
                    && Math.pow(fanout, level) * (double) sstableBytes < (double) disk.getExpectedBytes()) {
                level++;
            }
            return new OutputLayout(sstableBytes, disk.getOverlapping() ? 0 : level, null);
        }
        boolean sharded = hasStrategy(compaction, UnifiedCompactionStrategy.class);
        return new OutputLayout(MAX_SSTABLE_BYTES, 0, sharded ? createShards(compaction, disk) : null);
    }

    static boolean hasStrategy(Map<String, String> compaction, Class<?> strategy) {
        return compaction.getOrDefault("class", "").endsWith(strategy.getSimpleName());
    }

    private static ShardTracker createShards(Map<String, String> compaction, DiskContents disk) {
        var ranges = new ColumnFamilyStore.VersionedLocalRanges(Epoch.EMPTY, disk.getRangesCount());
        for (TokenRange range : disk.getRangesList()) {
            ranges.add(new Splitter.WeightedRange(
                    1,
                    new Range<>(
                            new Murmur3Partitioner.LongToken(range.getStart()),
                            new Murmur3Partitioner.LongToken(range.getEnd()))));
        }
        int shardCount = Controller.fromOptions(null, compaction).getNumShards((double) disk.getExpectedBytes());
        return new ShardManagerNoDisks(ranges).boundaries(shardCount);
    }
}
