package io.schemafence.agent.upload;

import io.schemafence.agent.reuse.ReuseIndexLoader;
import io.schemafence.agent.reuse.SegmentCache;
import io.schemafence.repository.store.ObjectStore;
import java.util.concurrent.BlockingDeque;

/** What all uploads of one agent share. */
record UploadResources(
        ObjectStore store,
        SegmentCache segmentCache,
        ReuseIndexLoader reuseIndexLoader,
        PagePool pagePool,
        ChecksumFailures checksumFailures,
        BlockingDeque<ExtentEncoder> encoders) {}
