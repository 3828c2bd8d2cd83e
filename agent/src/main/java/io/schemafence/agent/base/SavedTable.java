package io.schemafence.agent.base;

import com.google.common.collect.Comparators;
import com.google.common.collect.MoreCollectors;
import io.schemafence.agent.reuse.StoredEntry;
import io.schemafence.agent.source.Fingerprint;
import io.schemafence.protocol.format.TableBase;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The stored entries of one snapshot of a table: SSTables and memtable images, and a base's entry if they are a complete base. */
record SavedTable(Set<StoredEntry> entries) {
    private static final Comparator<Optional<TableBase>> BASE_ORDER = Comparators.emptiesFirst(
            Comparator.comparingLong(TableBase::getReplayFrom).thenComparingInt(TableBase::getAddedSstableCount));

    Optional<TableBase> findBase() {
        return entries.stream().flatMap(entry -> entry.findBase().stream()).collect(MoreCollectors.toOptional());
    }

    /** Returns whether this has a base that needs less of their common log or fewer added SSTables than that of {@code other}. */
    boolean isNewerThan(SavedTable other) {
        return BASE_ORDER.compare(findBase(), other.findBase()) > 0;
    }

    /** Returns whether {@code other} differs at most in the segments and packs that hold the entries. */
    boolean hasSameContent(SavedTable other) {
        return findBase().equals(other.findBase()) && listFingerprints().equals(other.listFingerprints());
    }

    private Set<Fingerprint> listFingerprints() {
        return entries.stream().map(entry -> entry.getSummary().fingerprint()).collect(Collectors.toSet());
    }
}
