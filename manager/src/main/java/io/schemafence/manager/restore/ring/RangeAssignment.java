package io.schemafence.manager.restore.ring;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.schemafence.protocol.format.TokenRanges;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Token ranges that one node is to load. No keyspace is in two parts. */
public record RangeAssignment(List<Part> parts) {
    public static final RangeAssignment EMPTY = new RangeAssignment(List.of());

    /** Ranges of each of {@code keyspaces}. */
    public record Part(Set<String> keyspaces, ImmutableRangeSet<Long> ranges) {}

    public RangeAssignment {
        parts = parts.stream().filter(part -> !part.ranges().isEmpty()).toList();
    }

    public boolean isEmpty() {
        return parts.isEmpty();
    }

    /** Returns whether each part of {@code other} lies within one of these parts. */
    public boolean encloses(RangeAssignment other) {
        return other.parts.stream().allMatch(part -> getRanges(part.keyspaces()).enclosesAll(part.ranges()));
    }

    /** Returns the widest range of each part. */
    public RangeAssignment selectWidestRanges() {
        return new RangeAssignment(parts.stream()
                .map(part -> new Part(
                        part.keyspaces(),
                        ImmutableRangeSet.of(Collections.max(
                                part.ranges().asRanges(), Comparator.comparingDouble(TokenRanges::countTokens)))))
                .toList());
    }

    /** Returns the tokens of all parts. */
    public ImmutableRangeSet<Long> uniteRanges() {
        return parts.stream().map(Part::ranges).reduce(ImmutableRangeSet.of(), ImmutableRangeSet::union);
    }

    /** Returns a hash that is the same on every manager. */
    public String computeId() {
        Hasher hasher = Hashing.sha256().newHasher();
        parts.forEach(part -> hasher.putUnencodedChars(new TreeSet<>(part.keyspaces()) + "=" + part.ranges()));
        return hasher.hash().toString();
    }

    ImmutableRangeSet<Long> getRanges(Set<String> keyspaces) {
        return parts.stream()
                .filter(part -> part.keyspaces().containsAll(keyspaces))
                .map(Part::ranges)
                .findFirst()
                .orElse(ImmutableRangeSet.of());
    }
}
