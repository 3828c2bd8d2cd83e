package io.schemafence.agent.upload;

import io.schemafence.agent.reuse.ReuseIndexLoader;
import io.schemafence.agent.reuse.SegmentCache;
import io.schemafence.agent.source.SourceReader;
import io.schemafence.store.ObjectStore;
import java.util.concurrent.BlockingDeque;
import java.util.function.Function;
import java.util.function.Supplier;

/** What all uploads of one agent share. */
record UploadResources(
        ObjectStore store,
        SegmentCache segmentCache,
        ReuseIndexLoader reuseIndexLoader,
        Function<String, UploadKeys> keysByPrefix,
        PagePool pagePool,
        ChecksumFailures checksumFailures,
        BlockingDeque<SourceReader> readers,
        BlockingDeque<ExtentEncoder> encoders) {
    /** Returns the factory of the keys of {@code kind} under {@code writerPrefix}. */
    Supplier<String> getKeyFactory(String writerPrefix, String kind) {
        UploadKeys keys = keysByPrefix.apply(writerPrefix);
        return () -> keys.createKey(kind);
    }

    /** Replaces the store to which packs are written. */
    UploadResources withStore(ObjectStore otherStore) {
        return new UploadResources(
                otherStore,
                segmentCache,
                reuseIndexLoader,
                keysByPrefix,
                pagePool,
                checksumFailures,
                readers,
                encoders);
    }

    UploadResources withBuffers(
            PagePool otherPool, BlockingDeque<SourceReader> otherReaders, BlockingDeque<ExtentEncoder> otherEncoders) {
        return new UploadResources(
                store,
                segmentCache,
                reuseIndexLoader,
                keysByPrefix,
                otherPool,
                checksumFailures,
                otherReaders,
                otherEncoders);
    }
}
