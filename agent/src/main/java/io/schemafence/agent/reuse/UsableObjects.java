package io.schemafence.agent.reuse;

import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ObjectListing;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.store.MetadataCopies;
import java.util.Collection;

/** A condition that a pack or segment must meet before a manifest references it. */
@FunctionalInterface
public interface UsableObjects {
    /** Returns whether the first {@code length} bytes of the object {@code key} may be referenced. */
    boolean containsObject(NumberedKey key, long length);

    default boolean containsPacks(StoredEntry entry) {
        for (EntrySummary.PackUsage usage : entry.getSummary().packs()) {
            if (!containsObject(usage.getPack(), usage.endOffset())) {
                return false;
            }
        }
        return true;
    }

    /** Accepts the listed objects that are long enough, and a segment only with its copy. */
    static UsableObjects fromListing(ObjectListing listing) {
        return (key, length) -> listing.getSize(key) >= length
                && (!MetadataCopies.isCopiedKind(key.prefix()) || listing.hasCopy(key.toString()));
    }

    static UsableObjects excludeKeys(Collection<String> keys) {
        ReferencedObjects excluded = ReferencedObjects.ofKeys(keys);
        return (key, length) -> !excluded.contains(key);
    }
}
