package io.schemafence.store;

import java.time.Instant;

/**
 * One entry of a listing.
 *
 * @param writtenAt by the store's clock, or {@link Instant#EPOCH} if it keeps none. Use it only for estimates
 * @param archived whether the object is in a storage class from which it must be restored before a read
 * @param mayBeArchived whether only a read shows if the object is in an archive tier of its storage class
 */
public record StoredObject(String key, long size, Instant writtenAt, boolean archived, boolean mayBeArchived) {
    public StoredObject(String key, long size, Instant writtenAt, boolean archived) {
        this(key, size, writtenAt, archived, false);
    }

    public StoredObject(String key, long size, Instant writtenAt) {
        this(key, size, writtenAt, false);
    }

    /** Returns false for an archived object that is not temporarily restored. Only an object that may be archived costs a request. */
    public boolean isAvailableIn(ObjectStore store) {
        try {
            return !(archived || mayBeArchived) || store.readRange(key, 0, 1).length > 0;
        } catch (ObjectNotFoundException | CorruptObjectException e) {
            return false;
        }
    }

    public StoredObject withSize(long newSize) {
        return new StoredObject(key, newSize, writtenAt, archived, mayBeArchived);
    }
}
