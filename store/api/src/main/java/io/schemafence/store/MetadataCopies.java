package io.schemafence.store;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Futures;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Stores each manifest, segment and schema layer twice, as {@code KEY} and {@code KEY.copy}. Unlike file data, they have
 * no other replica, and one of them can describe every backup.
 */
public final class MetadataCopies {
    private static final String SUFFIX = ".copy";

    private MetadataCopies() {}

    public static String getCopyKey(String key) {
        return key + SUFFIX;
    }

    /** Returns the key of which {@code key} names the copy, or else {@code key}. */
    public static String getOriginalKey(String key) {
        return key.endsWith(SUFFIX) ? key.substring(0, key.length() - SUFFIX.length()) : key;
    }

    /** Returns whether objects of the kind of {@code key} are stored twice. Those written in format 1 may lack the copy. */
    public static boolean isCopiedKind(String key) {
        return key.startsWith(ObjectKeys.BACKUPS_PREFIX)
                || ObjectKeys.hasKind(key, "manifest")
                || ObjectKeys.hasKind(key, "segment");
    }

    /** Writes the object and its copy concurrently, with the contract of {@link ObjectStore#put(String, ObjectContent)}. */
    public static void putWithCopy(ObjectStore store, String key, byte[] content) {
        Future<Void> copy = Futures.submit(() -> store.put(getCopyKey(key), content), store.getRequestExecutor());
        try {
            store.put(key, content);
            copy.get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UnknownOutcomeException(getCopyKey(key), e);
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw new IllegalStateException(e);
        } finally {
            copy.cancel(true);
        }
    }

    /** Applies {@code reader} to {@code key}, and to its copy if the object is damaged. If both are, throws the first error. */
    public static <T> T readWithFallback(String key, Function<String, T> reader) {
        try {
            return reader.apply(key);
        } catch (StoreException e) {
            if (!isDamage(e) || !isCopiedKind(key)) {
                throw e;
            }
            try {
                return reader.apply(getCopyKey(key));
            } catch (StoreException copyFailure) {
                throw isDamage(copyFailure) ? e : copyFailure;
            }
        }
    }

    /** Returns whether a lost or altered object can cause {@code failure}. An altered key ID reads as an unknown key. */
    public static boolean isDamage(StoreException failure) {
        return failure instanceof ObjectNotFoundException
                || failure instanceof CorruptObjectException
                || failure instanceof EncryptionKeyException;
    }

    /**
     * Compares objects that must be equal, and returns those that differ from the first intact one, each with the content
     * that it must have. Returns empty if none is intact.
     *
     * @param verifier throws {@link CorruptObjectException} for content that is not intact
     */
    public static Optional<Map<String, byte[]>> findRepairs(
            ObjectStore store, List<String> keys, Consumer<byte[]> verifier) {
        Map<String, byte[]> intact = new LinkedHashMap<>();
        for (String key : keys) {
            try {
                byte[] content = store.get(key);
                verifier.accept(content);
                intact.put(key, content);
            } catch (StoreException e) {
                if (!isDamage(e)) {
                    throw e;
                }
            }
        }
        return intact.values().stream()
                .findFirst()
                .map(content -> keys.stream()
                        .filter(key -> !Arrays.equals(intact.get(key), content))
                        .collect(Collectors.toMap(key -> key, key -> content)));
    }
}
