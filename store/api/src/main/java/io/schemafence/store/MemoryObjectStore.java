package io.schemafence.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** A store on the heap, for simulations and for the tests of every module. */
public final class MemoryObjectStore implements ObjectStore {
    private final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();

    /** Returns a store with one object, through which a reader of stored objects can read {@code content}. */
    public static MemoryObjectStore withObject(String key, byte[] content) {
        MemoryObjectStore store = new MemoryObjectStore();
        store.put(key, content);
        return store;
    }

    @Override
    public void put(String key, ObjectContent content) {
        try (InputStream input = content.openStream()) {
            objects.put(ObjectKeys.checkKey(key), input.readNBytes(Math.toIntExact(content.getLength())));
        } catch (IOException e) {
            throw new StoreException("Cannot write object " + key, e);
        }
    }

    @Override
    public boolean createIfAbsent(String key, byte[] content) {
        byte[] existing = objects.putIfAbsent(ObjectKeys.checkKey(key), content.clone());
        return existing == null || Arrays.equals(existing, content);
    }

    @Override
    public Optional<byte[]> find(String key) {
        return Optional.ofNullable(objects.get(ObjectKeys.checkKey(key))).map(byte[]::clone);
    }

    @Override
    public InputStream openRange(String key, long offset, long length) {
        if (length == 0) {
            return InputStream.nullInputStream();
        }
        byte[] bytes = objects.get(key);
        if (bytes == null) {
            throw new ObjectNotFoundException(key);
        }
        int start = (int) Math.min(offset, bytes.length);
        return new ByteArrayInputStream(bytes, start, (int) Math.min(length, bytes.length - start));
    }

    @Override
    public OptionalLong findSize(String key) {
        byte[] bytes = objects.get(key);
        return bytes == null ? OptionalLong.empty() : OptionalLong.of(bytes.length);
    }

    @Override
    public Stream<StoredObject> list(String prefix) {
        return objects.subMap(prefix, prefix + Character.MAX_VALUE).entrySet().stream()
                .map(entry -> new StoredObject(entry.getKey(), entry.getValue().length, Instant.EPOCH));
    }

    @Override
    public List<String> listDirectories(String prefix) {
        return list(prefix)
                .map(object -> object.key().substring(prefix.length()))
                .filter(suffix -> suffix.contains("/"))
                .map(suffix -> suffix.substring(0, suffix.indexOf('/')))
                .distinct()
                .toList();
    }

    @Override
    public void delete(Collection<String> keys) {
        keys.forEach(objects::remove);
    }

    @Override
    public void abortIncompleteUploads(String prefix) {
        // A write to the map is atomic, so an interrupted write leaves nothing.
    }

    @Override
    public void close() {
        // The objects stay readable, so that several repositories can share one store.
    }
}
