package io.schemafence.agent.reuse;

import io.schemafence.protocol.format.ObjectSeries;
import io.schemafence.repository.manifest.ReferencedObjects;
import java.util.List;

/** What continuous backup has stored, and no manifest may reference yet: {@code entries}, and the packs and segments of runs. */
public record SavedObjects(List<StoredEntry> entries, List<ObjectSeries> runKeys) {
    public static final SavedObjects NONE = new SavedObjects(List.of(), List.of());

    public ReferencedObjects collectKeys() {
        ReferencedObjects keys = new ReferencedObjects();
        StoredEntry.streamObjects(entries).forEach(keys::add);
        keys.addSeries(runKeys);
        return keys;
    }
}
