package io.schemafence.repository.encryption;

import com.google.common.collect.Lists;
import io.schemafence.store.EncryptionKeyException;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Encrypts and authenticates every object of another store. Offsets and sizes refer to the plaintext, and memory does
 * not depend on an object's size. A changed key file takes effect with the next request.
 */
public final class EncryptingObjectStore extends ForwardingObjectStore {

    /** A longer read is streamed and not hedged, so that it is not held in memory twice. */
    private static final int MAX_BUFFERED_READ_SIZE = 1 << 20;

    private final KeyFile keys;

    /**
     * Reads the key file.
     *
     * @throws EncryptionKeyException if it is unreadable or invalid
     */
    public EncryptingObjectStore(ObjectStore delegate, Path keyFile) {
        super(delegate);
        keys = new KeyFile(keyFile);
    }

    @Override
    public void put(String key, ObjectContent content) {
        super.put(key, new ObjectContent() {
            @Override
            public long getLength() {
                return SegmentCipher.getCiphertextLength(content.getLength());
            }

            @Override
            public InputStream openStream() {
                return encryptStream(key, content.openStream());
            }
        });
    }

    @Override
    public boolean createIfAbsent(String key, byte[] content) {
        return super.createIfAbsent(key, readAllBytes(encryptStream(key, new ByteArrayInputStream(content))));
    }

    @Override
    public Optional<byte[]> find(String key) {
        SegmentCipher cipher = keys.getCipher();
        return super.find(key)
                .map(ciphertext -> readAllBytes(new SegmentInputStream(
                        new ByteArrayInputStream(ciphertext),
                        SegmentCipher.CIPHERTEXT_SIZE,
                        0,
                        (index, segment) -> cipher.decryptSegment(key, index, segment))));
    }

    @Override
    public InputStream openRange(String key, long offset, long length) {
        return decryptRange(key, offset, length, (start, count) -> getDelegate().openRange(key, start, count));
    }

    @Override
    public byte[] readAtMost(String key, long offset, int length) {
        if (length > MAX_BUFFERED_READ_SIZE) {
            return super.readAtMost(key, offset, length);
        }
        return readAllBytes(decryptRange(
                key,
                offset,
                length,
                (start, count) -> new ByteArrayInputStream(getDelegate().readAtMost(key, start, count.intValue()))));
    }

    /** {@code openCiphertext} receives the offset and the length of the segments that hold the range. */
    private InputStream decryptRange(
            String key, long offset, long length, BiFunction<Long, Long, InputStream> openCiphertext) {
        if (length == 0) {
            return InputStream.nullInputStream();
        }
        SegmentCipher cipher = keys.getCipher();
        long endOffset = offset + Math.min(length, MAX_OBJECT_SIZE);
        long firstIndex = offset / SegmentCipher.PLAINTEXT_SIZE;
        long segmentCount = (endOffset - 1) / SegmentCipher.PLAINTEXT_SIZE + 1 - firstIndex;
        InputStream ciphertext = openCiphertext.apply(
                firstIndex * SegmentCipher.CIPHERTEXT_SIZE, segmentCount * SegmentCipher.CIPHERTEXT_SIZE);
        return new SegmentInputStream(ciphertext, SegmentCipher.CIPHERTEXT_SIZE, firstIndex, (index, segment) -> {
            long segmentOffset = index * SegmentCipher.PLAINTEXT_SIZE;
            return segment.length == 0
                    ? segment
                    : sliceBytes(
                            cipher.decryptSegment(key, index, segment),
                            offset - segmentOffset,
                            endOffset - segmentOffset);
        });
    }

    @Override
    public int getAuthenticatedBlockSize() {
        return SegmentCipher.PLAINTEXT_SIZE;
    }

    @Override
    public OptionalLong findSize(String key) {
        return super.findSize(key).stream()
                .map(SegmentCipher::getPlaintextLength)
                .findAny();
    }

    @Override
    public Stream<StoredObject> list(String prefix) {
        return super.list(prefix).map(EncryptingObjectStore::toPlaintextObject);
    }

    @Override
    public List<Supplier<Stream<StoredObject>>> splitListing(String prefix, List<String> boundaryKeys) {
        return Lists.transform(
                getDelegate().splitListing(prefix, boundaryKeys),
                part -> () -> part.get().map(EncryptingObjectStore::toPlaintextObject));
    }

    private static StoredObject toPlaintextObject(StoredObject object) {
        return object.withSize(SegmentCipher.getPlaintextLength(object.size()));
    }

    private InputStream encryptStream(String key, InputStream plaintext) {
        SegmentCipher cipher = keys.getCipher();
        return new SegmentInputStream(
                plaintext,
                SegmentCipher.PLAINTEXT_SIZE,
                0,
                (index, segment) -> cipher.encryptSegment(key, index, segment));
    }

    /** Returns the part of {@code bytes} that lies between two offsets, either of which may be out of bounds. */
    private static byte[] sliceBytes(byte[] bytes, long start, long end) {
        int to = (int) Math.min(end, bytes.length);
        int from = (int) Math.min(Math.max(start, 0), to);
        return to - from == bytes.length ? bytes : Arrays.copyOfRange(bytes, from, to);
    }

    private static byte[] readAllBytes(InputStream input) {
        try (input) {
            return input.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
