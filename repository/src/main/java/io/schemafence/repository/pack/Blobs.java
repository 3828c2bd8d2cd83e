package io.schemafence.repository.pack;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import io.schemafence.store.StoreException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Supplier;

/** Writes and reads the byte ranges that a {@link BlobReference} names. Every read checks the SHA-256. */
public final class Blobs {
    /** The limit on a blob that is read into memory, before and after decompression. */
    public static final int MAX_LENGTH = 256 << 20;

    private static final int COMPRESSION_LEVEL = 3;

    /** The store has already retried transport failures. This covers a wrong answer from a proxy or a replica. */
    private static final RetryPolicy<Object> READ_RETRY = RetryPolicy.builder()
            .handle(List.of(CorruptObjectException.class, ObjectNotFoundException.class, UncheckedIOException.class))
            .withMaxAttempts(3)
            .build();

    private Blobs() {}

    /** Stores {@code bytes} as a whole metadata object and its copy, as {@link ObjectWrites#writeWithCopy} does. */
    public static BlobReference write(ObjectStore store, Supplier<String> keyFactory, byte[] bytes) {
        return createReference(ObjectWrites.writeWithCopy(store, keyFactory, key -> bytes), 0, bytes);
    }

    /** Stores {@code message} as one zstd frame. */
    public static BlobReference writeMessage(ObjectStore store, Supplier<String> keyFactory, MessageLite message) {
        return write(store, keyFactory, compress(message.toByteArray()));
    }

    /** Returns the reference that {@code bytes} have at {@code offset} of the object {@code key}. */
    public static BlobReference createReference(String key, long offset, byte[] bytes) {
        return BlobReference.newBuilder()
                .setKey(key)
                .setOffset(offset)
                .setLength(bytes.length)
                .setSha256(computeSha256(bytes, 0, bytes.length))
                .build();
    }

    /**
     * Reads and verifies a blob, from the copy if it is in a damaged metadata object.
     *
     * @throws ObjectNotFoundException if the object is still missing after retries
     * @throws CorruptObjectException if the bytes still have another SHA-256 after retries
     */
    public static byte[] read(ObjectStore store, BlobReference blob) {
        checkRange(blob, MAX_LENGTH);
        return MetadataCopies.readWithFallback(
                blob.getKey(),
                key -> readWithRetries(store, key, () -> {
                    byte[] bytes = store.readRange(key, blob.getOffset(), (int) blob.getLength());
                    verify(blob, bytes);
                    return bytes;
                }));
    }

    /** Repeats a failed {@code read} of the object {@code key}, without a cached copy that may be at fault. */
    @CanIgnoreReturnValue
    static <T> T readWithRetries(ObjectStore store, String key, Supplier<T> read) {
        return Failsafe.with(READ_RETRY).get(context -> {
            if (context.isRetry()) {
                CachingPackStore.discardCopy(store, key);
            }
            return read.get();
        });
    }

    /** Reads what {@link #writeMessage} stored, with the contract of {@link #read}. */
    public static <T> T readMessage(ObjectStore store, BlobReference blob, Parser<T> parser) {
        return parseMessage(blob.getKey(), read(store, blob), parser);
    }

    /** Parses a zstd frame that was read from the object {@code key}. */
    public static <T> T parseMessage(String key, byte[] frame, Parser<T> parser) {
        try {
            return parser.parseFrom(decompress(key, frame));
        } catch (InvalidProtocolBufferException e) {
            throw new CorruptObjectException(key, "it holds an invalid message: " + e.getMessage());
        }
    }

    /** Throws {@link CorruptObjectException} unless {@code bytes} have the SHA-256 of {@code blob}. */
    public static void verify(BlobReference blob, byte[] bytes) {
        verifySha256(blob, computeSha256(bytes, 0, bytes.length));
    }

    public static ByteString computeSha256(byte[] bytes, int offset, int length) {
        return ByteString.copyFrom(
                Hashing.sha256().hashBytes(bytes, offset, length).asBytes());
    }

    public static byte[] compress(byte[] bytes) {
        return Zstd.compress(bytes, COMPRESSION_LEVEL);
    }

    /** Decompresses a zstd frame that was read from the object {@code key}. */
    public static byte[] decompress(String key, byte[] frame) {
        try {
            long length = frame.length == 0 ? -1 : Zstd.getFrameContentSize(frame);
            if (length < 0 || length > MAX_LENGTH) {
                throw new CorruptObjectException(key, "a zstd frame has the content size " + length);
            }
            return Zstd.decompress(frame, (int) length);
        } catch (ZstdException e) {
            throw new CorruptObjectException(key, "it holds an invalid zstd frame: " + e.getMessage());
        }
    }

    static void verifySha256(BlobReference blob, ByteString actualSha256) {
        if (!actualSha256.equals(blob.getSha256())) {
            throw new CorruptObjectException(
                    blob.getKey(),
                    "SHA-256 mismatch in the " + blob.getLength() + " bytes at offset " + blob.getOffset());
        }
    }

    static void checkRange(BlobReference blob, int maxLength) {
        if (blob.getOffset() < 0 || blob.getLength() < 0 || blob.getLength() > maxLength) {
            throw new StoreException("A reference to " + blob.getKey() + " has offset " + blob.getOffset()
                    + " and length " + blob.getLength() + "; the length limit is " + maxLength);
        }
    }
}
