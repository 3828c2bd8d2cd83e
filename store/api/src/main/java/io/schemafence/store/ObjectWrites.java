package io.schemafence.store;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Writes objects so that each key receives one request: every retry and hedge takes a new key, because an aborted second
 * request can destroy the object that the first one stored (journal/write-once-keys.md).
 *
 * <p>Reference only the key that a call returns. The other keys may be listed and yet be unreadable, and cleanup deletes
 * them. A {@code keyFactory} must be thread-safe, and return a key that was never used.
 */
public final class ObjectWrites {
    private ObjectWrites() {}

    /** Stores {@code content}, and returns the key whose write was acknowledged. Its buffers may then be reused. */
    @CanIgnoreReturnValue
    public static String writeObject(ObjectStore store, Supplier<String> keyFactory, ObjectContent content) {
        return writeObject(store, keyFactory.get(), keyFactory, content);
    }

    /** Like {@link #writeObject(ObjectStore, Supplier, ObjectContent)}, but tries the unwritten {@code firstKey} first. */
    public static String writeObject(
            ObjectStore store, String firstKey, Supplier<String> keyFactory, ObjectContent content) {
        return writeEncodedObject(store, firstKey, keyFactory, key -> content);
    }

    /**
     * Like {@link #writeObject(ObjectStore, String, Supplier, ObjectContent)}, for content that contains its own key.
     *
     * @param encoder returns the content for a key; it may be called concurrently, and after this call has returned
     */
    public static String writeEncodedObject(
            ObjectStore store, String firstKey, Supplier<String> keyFactory, Function<String, ObjectContent> encoder) {
        ObjectContent firstContent = encoder.apply(firstKey);
        AtomicBoolean isRevoked = new AtomicBoolean();
        try {
            return repeatWithNewKeys(
                    store,
                    firstKey,
                    keyFactory,
                    firstContent.getLength(),
                    key -> store.put(
                            key,
                            new RevocableContent(key.equals(firstKey) ? firstContent : encoder.apply(key), isRevoked)));
        } finally {
            isRevoked.set(true);
        }
    }

    /**
     * Stores a metadata object and its copy, and returns the key for which both writes were acknowledged.
     *
     * @param encoder returns the content for a key; it may be called concurrently, and after this call has returned
     */
    public static String writeWithCopy(
            ObjectStore store, Supplier<String> keyFactory, Function<String, byte[]> encoder) {
        String firstKey = keyFactory.get();
        byte[] firstContent = encoder.apply(firstKey);
        return repeatWithNewKeys(
                store,
                firstKey,
                keyFactory,
                firstContent.length,
                key -> MetadataCopies.putWithCopy(
                        store, key, key.equals(firstKey) ? firstContent : encoder.apply(key)));
    }

    /** Writes a missing or damaged object again, for {@code repository repair} only. It is retried, and never hedged. */
    public static void overwriteDamagedObject(ObjectStore store, String key, byte[] content) {
        store.retryWrite(() -> {
            store.put(key, content);
            return key;
        });
    }

    private static String repeatWithNewKeys(
            ObjectStore store, String firstKey, Supplier<String> keyFactory, long byteCount, Consumer<String> write) {
        AtomicBoolean isFirstAttempt = new AtomicBoolean(true);
        return store.hedgeWrite(
                firstKey,
                byteCount,
                () -> store.retryWrite(() -> {
                    String key = isFirstAttempt.getAndSet(false) ? firstKey : keyFactory.get();
                    write.accept(key);
                    return key;
                }));
    }
}
