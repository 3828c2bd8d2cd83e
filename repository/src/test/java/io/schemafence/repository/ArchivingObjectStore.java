package io.schemafence.repository;

import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.io.InputStream;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Imitates an archive storage class for listings and ranged reads. */
public final class ArchivingObjectStore extends ForwardingObjectStore {
    private final Set<String> archivedKeys = ConcurrentHashMap.newKeySet();
    private final Set<String> unreadableKeys = ConcurrentHashMap.newKeySet();

    public ArchivingObjectStore(ObjectStore delegate) {
        super(delegate);
    }

    public void archiveObject(String key) {
        archivedKeys.add(key);
        unreadableKeys.add(key);
    }

    /** Like S3's RestoreObject, makes the object readable and leaves its storage class unchanged. */
    public void restoreObject(String key) {
        unreadableKeys.remove(key);
    }

    @Override
    public InputStream openRange(String key, long offset, long length) {
        if (unreadableKeys.contains(key)) {
            throw ObjectNotFoundException.forArchivedObject(key);
        }
        return super.openRange(key, offset, length);
    }

    @Override
    public Stream<StoredObject> list(String prefix) {
        return super.list(prefix)
                .map(object -> new StoredObject(
                        object.key(), object.size(), object.writtenAt(), archivedKeys.contains(object.key())));
    }
}
