package io.schemafence.agent.upload;

import io.schemafence.agent.reuse.EntrySet;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.pack.Extents;
import java.util.HashMap;
import java.util.Map;

/**
 * Corrects extents that were created before their object was stored, if a retry or a hedge stored it under another key.
 * Thread-safe.
 */
public final class ReplacedKeys {
    private final Map<String, String> acknowledgedKeys = new HashMap<>();
    private final ReferencedObjects plannedKeys = new ReferencedObjects();

    /** Records that the object for {@code plannedKey} is stored as {@code acknowledgedKey}, which is usually equal. */
    public synchronized void recordWrite(String plannedKey, String acknowledgedKey) {
        if (!plannedKey.equals(acknowledgedKey)) {
            acknowledgedKeys.put(plannedKey, acknowledgedKey);
            plannedKeys.add(plannedKey);
        }
    }

    /** Returns {@code extent} with the acknowledged key of its object. */
    public synchronized Extent relocateExtent(Extent extent) {
        String key = acknowledgedKeys.get(extent.getBlob().getKey());
        return key == null ? extent : Extents.withKey(extent, key);
    }

    synchronized EntrySet selectAffectedEntries(EntrySet entries) {
        return entries.selectReferencing(plannedKeys);
    }

    DataEntry relocateEntry(DataEntry entry) {
        return EntryExtents.replaceExtents(entry, (position, extent) -> relocateExtent(extent));
    }
}
