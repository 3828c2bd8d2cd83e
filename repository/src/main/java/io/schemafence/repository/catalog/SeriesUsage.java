package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.SessionId;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import java.nio.charset.StandardCharsets;

/**
 * Orders the first point of a series and the expiry of that series as empty. A point has no catalog record, so one
 * conditional write decides which of the two may happen.
 */
public enum SeriesUsage {
    USED,
    EMPTY;

    /** Stores this value unless the series has one, and returns whether the series now has this value. */
    public boolean claimSeries(ObjectStore store, SessionId seriesId) {
        String key = ObjectKeys.getBackupPrefix(seriesId) + "usage";
        byte[] content = (name() + " " + ObjectKeys.createToken()).getBytes(StandardCharsets.UTF_8);
        byte[] stored = store.find(key).orElseGet(() -> createObject(store, key, content) ? content : store.get(key));
        return new String(stored, StandardCharsets.UTF_8).startsWith(name() + " ");
    }

    /** Only an expiry frees space, so only it may use the reserve of a full store. */
    private boolean createObject(ObjectStore store, String key, byte[] content) {
        return this == EMPTY
                ? new SpaceReserve(store).createIfAbsent(key, content)
                : store.createIfAbsent(key, content);
    }
}
