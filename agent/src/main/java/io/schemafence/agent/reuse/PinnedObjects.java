package io.schemafence.agent.reuse;

import com.google.common.collect.Collections2;
import io.schemafence.agent.audit.ObjectAudit;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.store.MetadataCopies;
import java.util.List;
import java.util.function.Predicate;

/** The objects that a {@link ReuseScope} protects from cleanup, except those that are known to be damaged or lost. */
final class PinnedObjects implements UsableObjects {
    private final Predicate<String> isResumable;
    private final ObjectAudit audit;
    private final ReferencedObjects committed = new ReferencedObjects();
    private final ReferencedObjects damaged;

    /** {@code manifests} are the readable ones of {@code scope}. */
    PinnedObjects(ReuseScope scope, List<NodeManifest> manifests, ObjectAudit audit) {
        isResumable = scope.createResumableFilter();
        this.audit = audit;
        manifests.forEach(committed::addAll);
        damaged = ReferencedObjects.ofKeys(Collections2.transform(scope.damagedKeys(), MetadataCopies::getOriginalKey));
    }

    @Override
    public ReferencedObjects findUnusable(ReferencedObjects keys) {
        return ReferencedObjects.unite(List.of(keys.subtract(selectPinned(keys)), audit.findUnusable(keys)));
    }

    /** Returns the pinned ones of {@code keys} that the catalog does not name as damaged. */
    ReferencedObjects selectPinned(ReferencedObjects keys) {
        return removeDamaged(
                ReferencedObjects.unite(List.of(keys.intersect(committed), keys.filterSeries(isResumable))));
    }

    ReferencedObjects removeDamaged(ReferencedObjects keys) {
        return keys.subtract(damaged);
    }

    /** Returns whether a manifest references or reserves {@code key}. */
    boolean isCommitted(String key) {
        return committed.contains(key);
    }
}
