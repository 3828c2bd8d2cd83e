package io.schemafence.store;

import java.io.InputStream;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A base for stores that change some operations of another store. */
public abstract class ForwardingObjectStore implements ObjectStore {
    private final ObjectStore delegate;

    protected ForwardingObjectStore(ObjectStore delegate) {
        this.delegate = delegate;
    }

    protected final ObjectStore getDelegate() {
        return delegate;
    }

    @Override
    public void put(String key, ObjectContent content) {
        delegate.put(key, content);
    }

    @Override
    public String retryWrite(Supplier<String> attempt) {
        return delegate.retryWrite(attempt);
    }

    @Override
    public String hedgeWrite(String firstKey, long byteCount, Supplier<String> write) {
        return delegate.hedgeWrite(firstKey, byteCount, write);
    }

    @Override
    public boolean createIfAbsent(String key, byte[] content) {
        return delegate.createIfAbsent(key, content);
    }

    @Override
    public Optional<byte[]> find(String key) {
        return delegate.find(key);
    }

    @Override
    public InputStream openRange(String key, long offset, long length) {
        return delegate.openRange(key, offset, length);
    }

    @Override
    public int getAuthenticatedBlockSize() {
        return delegate.getAuthenticatedBlockSize();
    }

    @Override
    public OptionalLong findSize(String key) {
        return delegate.findSize(key);
    }

    @Override
    public Stream<StoredObject> list(String prefix) {
        return delegate.list(prefix);
    }

    @Override
    public List<String> listDirectories(String prefix) {
        return delegate.listDirectories(prefix);
    }

    @Override
    public void delete(Collection<String> keys) {
        delegate.delete(keys);
    }

    @Override
    public void abortIncompleteUploads(String prefix) {
        delegate.abortIncompleteUploads(prefix);
    }

    @Override
    public Executor getRequestExecutor() {
        return getDelegate().getRequestExecutor();
    }

    @Override
    public void close() {
        delegate.close();
    }
}
