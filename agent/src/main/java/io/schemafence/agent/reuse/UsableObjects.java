package io.schemafence.agent.reuse;

import io.schemafence.repository.manifest.ReferencedObjects;
import java.util.Collection;

/** A condition that a pack or segment must meet before a manifest references it. */
@FunctionalInterface
public interface UsableObjects {
    /** Returns those of {@code keys} that must not be referenced. */
    ReferencedObjects findUnusable(ReferencedObjects keys);

    /** Returns those of {@code entries} that need an unusable pack. */
    default EntrySet selectUnusableEntries(EntrySet entries) {
        return entries.selectReferencing(findUnusable(entries.collectObjects()));
    }

    static UsableObjects excludeKeys(Collection<String> keys) {
        ReferencedObjects excluded = ReferencedObjects.ofKeys(keys);
        return candidates -> candidates.intersect(excluded);
    }
}
