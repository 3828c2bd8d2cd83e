package io.schemafence.agent.restore.plan;

import com.google.common.collect.ImmutableRangeSet;
import java.util.IdentityHashMap;

/**
 * Remembers operations on sets of tokens by the identity of their operands. The tables of a keyspace share their sets, and
 * a target handles each table once for each of dozens of saved nodes. Not thread-safe.
 */
public final class RangeCache {
    private final IdentityHashMap<
                    ImmutableRangeSet<Long>, IdentityHashMap<ImmutableRangeSet<Long>, ImmutableRangeSet<Long>>>
            intersections = new IdentityHashMap<>();

    public ImmutableRangeSet<Long> intersect(ImmutableRangeSet<Long> first, ImmutableRangeSet<Long> second) {
        return intersections
                .computeIfAbsent(first, unused -> new IdentityHashMap<>())
                .computeIfAbsent(second, unused -> {
                    ImmutableRangeSet<Long> common = first.intersection(second);
                    return common.equals(second) ? second : common;
                });
    }

    public boolean encloses(ImmutableRangeSet<Long> outer, ImmutableRangeSet<Long> inner) {
        return intersect(outer, inner).equals(inner);
    }
}
