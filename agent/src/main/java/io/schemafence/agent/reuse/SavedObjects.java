package io.schemafence.agent.reuse;

import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ReferencedObjects;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What continuous backup has stored, and no manifest may reference yet.
 *
 * @param runKeys the packs and segments of runs
 * @param runLengths returns the lengths of {@code runKeys}
 */
public record SavedObjects(
        EntrySet entries, ReferencedObjects runKeys, Supplier<Stream<Map.Entry<NumberedKey, Long>>> runLengths) {
    public static final SavedObjects NONE = new SavedObjects(EntrySet.EMPTY, new ReferencedObjects(), Stream::empty);

    public ReferencedObjects collectKeys() {
        ReferencedObjects keys = entries.collectObjects();
        keys.addAll(runKeys);
        return keys;
    }
}
