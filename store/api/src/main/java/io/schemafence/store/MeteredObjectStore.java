package io.schemafence.store;

import com.google.common.collect.Lists;
import com.google.common.io.CountingInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Counts the requests that S3 needs for the operations on a store, and the bytes read, without retries and hedged requests. */
public final class MeteredObjectStore extends ForwardingObjectStore {
    private static final int KEYS_PER_REQUEST = 1_000;

    private final LongAdder requestCount = new LongAdder();
    private final LongAdder readBytes = new LongAdder();

    public MeteredObjectStore(ObjectStore delegate) {
        super(delegate);
    }

    public long getRequestCount() {
        return requestCount.sum();
    }

    /** The bytes of a stream count when it is closed. */
    public long getReadBytes() {
        return readBytes.sum();
    }

    @Override
    public void put(String key, ObjectContent content) {
        requestCount.increment();
        super.put(key, content);
    }

    @Override
    public boolean createIfAbsent(String key, byte[] content) {
        requestCount.increment();
        return super.createIfAbsent(key, content);
    }

    @Override
    public Optional<byte[]> find(String key) {
        requestCount.increment();
        Optional<byte[]> content = super.find(key);
        content.ifPresent(bytes -> readBytes.add(bytes.length));
        return content;
    }

    @Override
    public InputStream openRange(String key, long offset, long length) {
        requestCount.increment();
        CountingInputStream input = new CountingInputStream(super.openRange(key, offset, length));
        return new FilterInputStream(input) {
            private long countedBytes;

            @Override
            public void close() throws IOException {
                readBytes.add(input.getCount() - countedBytes);
                countedBytes = input.getCount();
                super.close();
            }
        };
    }

    @Override
    public byte[] readAtMost(String key, long offset, int length) {
        requestCount.increment();
        byte[] bytes = getDelegate().readAtMost(key, offset, length);
        readBytes.add(bytes.length);
        return bytes;
    }

    @Override
    public OptionalLong findSize(String key) {
        requestCount.increment();
        return super.findSize(key);
    }

    @Override
    public Stream<StoredObject> list(String prefix) {
        return countPages(super.list(prefix));
    }

    @Override
    public List<Supplier<Stream<StoredObject>>> splitListing(String prefix, List<String> boundaryKeys) {
        return Lists.transform(getDelegate().splitListing(prefix, boundaryKeys), part -> () -> countPages(part.get()));
    }

    private Stream<StoredObject> countPages(Stream<StoredObject> objects) {
        requestCount.increment();
        AtomicLong objectCount = new AtomicLong();
        return objects.peek(object -> requestCount.add(objectCount.incrementAndGet() % KEYS_PER_REQUEST == 0 ? 1 : 0));
    }

    @Override
    public List<String> listDirectories(String prefix) {
        List<String> names = super.listDirectories(prefix);
        requestCount.add(1L + names.size() / KEYS_PER_REQUEST);
        return names;
    }

    @Override
    public void delete(Collection<String> keys) {
        requestCount.add((keys.size() + KEYS_PER_REQUEST - 1L) / KEYS_PER_REQUEST);
        super.delete(keys);
    }
}
