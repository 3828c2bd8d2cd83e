package io.schemafence.agent.upload;

import io.schemafence.agent.reuse.ReuseIndexLoader;
import io.schemafence.agent.reuse.SegmentCache;
import io.schemafence.agent.source.SourceReader;
import io.schemafence.store.ObjectStore;
import java.util.concurrent.BlockingDeque;

/** What all uploads of one agent share. */
record UploadResources(
        ObjectStore store,
        SegmentCache segmentCache,
        ReuseIndexLoader reuseIndexLoader,
        PagePool pagePool,
        ChecksumFailures checksumFailures,
        BlockingDeque<SourceReader> readers,
        BlockingDeque<ExtentEncoder> encoders) {
    /** Replaces the store to which packs are written. */
    UploadResources withStore(ObjectStore otherStore) {
        return new UploadResources(
                otherStore, segmentCache, reuseIndexLoader, pagePool, checksumFailures, readers, encoders);
    }

    UploadResources withBuffers(
            PagePool otherPool, BlockingDeque<SourceReader> otherReaders, BlockingDeque<ExtentEncoder> otherEncoders) {
        return new UploadResources(
                store, segmentCache, reuseIndexLoader, otherPool, checksumFailures, otherReaders, otherEncoders);
    }
}
