package io.schemafence.plugin.restore;

import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.cassandra.dht.Range;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.locator.AbstractReplicationStrategy;
import org.apache.cassandra.schema.ReplicationParams;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.Epoch;
import org.apache.cassandra.tcm.ownership.DataPlacement;
import org.apache.cassandra.tcm.ownership.UniformRangePlacement;
import org.apache.cassandra.tcm.sequences.LockedRanges;
import org.apache.cassandra.utils.FBUtilities;
import org.jspecify.annotations.Nullable;

/** Computes the token ranges that this node replicates. Thread-safe. */
final class OwnedRanges {
    private final Map<ReplicationParams, List<TokenRange>> cache = new HashMap<>();
    private @Nullable Epoch cachedEpoch;

    /**
     * Returns the node's ranges under a replication that no keyspace needs to have yet.
     *
     * @throws PluginException while ranges are moving, because a node that has already streamed a range would
     *     miss the rows that are imported later
     */
    synchronized List<TokenRange> getRanges(ClusterMetadata metadata, ReplicationParams replication) {
        if (!metadata.lockedRanges.locked.values().stream().allMatch(OwnedRanges::affectsOnlyMetadata)) {
            throw new PluginException(
                    CallStatus.Code.FAILED_PRECONDITION,
                    "A node is joining, leaving or moving; restore again when it has finished");
        }
        if (!metadata.epoch.equals(cachedEpoch)) {
            cache.clear();
            cachedEpoch = metadata.epoch;
        }
        return cache.computeIfAbsent(replication, unused -> computeRanges(metadata, replication));
    }

    private static boolean affectsOnlyMetadata(LockedRanges.AffectedRanges ranges) {
        return ranges.asMap().keySet().stream().allMatch(ReplicationParams::isMeta);
    }

    private static List<TokenRange> computeRanges(ClusterMetadata metadata, ReplicationParams replication) {
        DataPlacement placement = AbstractReplicationStrategy.createReplicationStrategy("restore", replication)
                .calculateDataPlacement(
                        metadata.epoch, new UniformRangePlacement().calculateRanges(metadata.tokenMap), metadata);
        Set<Range<Token>> ranges = placement
                .reads
                .byEndpoint()
                .get(FBUtilities.getBroadcastAddressAndPort())
                .ranges();
        return Range.normalize(ranges).stream()
                .map(range -> TokenRange.newBuilder()
                        .setStart(range.left.getLongValue())
                        .setEnd(range.right.isMinimum() ? Long.MAX_VALUE : range.right.getLongValue())
                        .build())
                .toList();
    }
}
