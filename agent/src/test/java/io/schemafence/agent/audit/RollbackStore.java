package io.schemafence.agent.audit;

import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** A store in memory that counts requests, and can lose every object that was written after some moment. */
final class RollbackStore extends ForwardingObjectStore {
    final AtomicInteger listingCount = new AtomicInteger();
    final AtomicInteger headCount = new AtomicInteger();

    /** Runs before each listing and each {@code HEAD} request. */
    volatile Runnable beforeRequest = () -> {};

    private final List<String> writtenKeys = new ArrayList<>();

    RollbackStore() {
        super(new MemoryObjectStore());
    }

    synchronized int countWrites() {
        return writtenKeys.size();
    }

    /** Removes all objects but those of the first {@code writeCount} writes. */
    synchronized void rollBack(int writeCount) {
        delete(writtenKeys.subList(writeCount, writtenKeys.size()));
    }

    boolean containsObject(String key) {
        return super.findSize(key).isPresent();
    }

    @Override
    public synchronized void put(String key, ObjectContent content) {
        super.put(key, content);
        writtenKeys.add(key);
    }

    @Override
    public OptionalLong findSize(String key) {
        beforeRequest.run();
        headCount.incrementAndGet();
        return super.findSize(key);
    }

    @Override
    public Stream<StoredObject> list(String prefix) {
        beforeRequest.run();
        listingCount.incrementAndGet();
        return super.list(prefix).toList().stream();
    }
}
