package io.schemafence.store;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A flat, strongly consistent namespace of immutable objects. Implementations are thread-safe.
 *
 * <p>An object is visible either completely or not at all, and is durable when the call that wrote it returns. A key
 * consists of segments of {@code [A-Za-z0-9._-]} that do not start with a dot, separated by slashes. A prefix is empty
 * or ends with a slash.
 *
 * <p>Transient failures are retried for a bounded time, except by {@link #put}. Every remaining failure is
 * a {@link StoreException}.
 */
public interface ObjectStore extends AutoCloseable {
    /** Objects are written with one request each, so a larger file is split into several objects. */
    long MAX_OBJECT_SIZE = 1L << 30;

    /**
     * Writes an object with exactly one request. The caller must never pass a key again, not even after a failure.
     * Call it through {@link ObjectWrites}, which retries and hedges under new keys.
     *
     * @throws UnknownOutcomeException if the object may have been written, or may still be written later
     */
    void put(String key, ObjectContent content);

    /** Writes an object from a byte array, with the contract of {@link #put(String, ObjectContent)}. */
    default void put(String key, byte[] content) {
        put(key, ObjectContent.of(content));
    }

    /** For {@link ObjectWrites}: repeats {@code attempt} by this store's retry policy, and returns the key that it wrote. */
    @CanIgnoreReturnValue
    default String retryWrite(Supplier<String> attempt) {
        return attempt.get();
    }

    /** For {@link ObjectWrites}: may run a stalled {@code write} twice at once, and returns the first key that it wrote. */
    default String hedgeWrite(String firstKey, long byteCount, Supplier<String> write) {
        return write.get();
    }

    /**
     * Atomically writes an object unless the key exists. The content must include a token that is unique to this call,
     * because a lost reply is resolved by comparing the stored content.
     *
     * @return true if the key now holds {@code content}, false if it holds another writer's content
     * @throws UnknownOutcomeException if the object may have been written, or may still be written later
     */
    boolean createIfAbsent(String key, byte[] content);

    /** Reads a whole object into memory, or returns empty if it does not exist. */
    Optional<byte[]> find(String key);

    /**
     * Reads a whole object into memory.
     *
     * @throws ObjectNotFoundException if it does not exist
     */
    default byte[] get(String key) {
        return find(key).orElseThrow(() -> new ObjectNotFoundException(key));
    }

    /**
     * Streams {@code length} bytes from {@code offset} with one request. The stream ends early if the object does.
     *
     * @throws ObjectNotFoundException if {@code length} is positive and the object does not exist
     */
    InputStream openRange(String key, long offset, long length);

    /**
     * Reads exactly {@code length} bytes from {@code offset} into memory.
     *
     * @throws CorruptObjectException if the object ends before the range does
     */
    default byte[] readRange(String key, long offset, int length) {
        byte[] bytes = readAtMost(key, offset, length);
        if (bytes.length < length) {
            throw new CorruptObjectException(key, "it is shorter than " + (offset + length) + " bytes");
        }
        return bytes;
    }

    /** Reads into memory what {@link #openRange} streams. Unlike a stream, such a request can be hedged. */
    default byte[] readAtMost(String key, long offset, int length) {
        try (InputStream input = openRange(key, offset, length)) {
            byte[] bytes = new byte[length];
            int count = input.readNBytes(bytes, 0, length);
            return count == length ? bytes : Arrays.copyOf(bytes, count);
        } catch (IOException e) {
            throw new StoreException("Cannot read object " + key, e);
        }
    }

    /** Returns the size of the aligned blocks that are readable only as a whole, which is 1 without encryption. */
    default int getAuthenticatedBlockSize() {
        return 1;
    }

    /** Returns the size of an object, or empty if it does not exist. */
    OptionalLong findSize(String key);

    /**
     * Lists the objects under a prefix lazily, with one request per 1,000 objects. The objects of one directory are in
     * key order; the order across directories is unspecified. The stream holds no resource.
     */
    Stream<StoredObject> list(String prefix);

    /**
     * Returns parts of {@link #list} that can be read concurrently. A store whose pages are serial divides the listing
     * after each of the ascending {@code boundaryKeys}, which need not exist.
     */
    default List<Supplier<Stream<StoredObject>>> splitListing(String prefix, List<String> boundaryKeys) {
        return List.of(() -> list(prefix));
    }

    /** Returns the names, without slashes, of the directories directly under a prefix. Some may hold no object. */
    List<String> listDirectories(String prefix);

    /** Deletes objects, not atomically. An absent key is not an error. */
    void delete(Collection<String> keys);

    /** Discards what interrupted writes left under a prefix. A write that is still in progress there may fail. */
    void abortIncompleteUploads(String prefix);

    /** Returns the executor for a request that may overlap the caller's next one. By default, requests do not overlap. */
    default Executor getRequestExecutor() {
        return Runnable::run;
    }

    @Override
    void close();
}
