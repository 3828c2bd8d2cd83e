package io.schemafence.agent.restore.stream;

import com.google.common.io.CountingInputStream;
import com.google.common.primitives.Ints;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.repository.pack.Extents;
import io.schemafence.repository.pack.PackIndexes;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;

/** Paces the reads of packs. It lies below a cache, so it limits what crosses the network. Thread-safe. */
public final class PacedPackStore extends ForwardingObjectStore {
    private static final int PERMIT_COUNT = 32;

    /** At a low rate, this many reads of unknown size can be ahead of it. */
    private static final int MAX_SLOW_READ_COUNT = 4;

    private final List<Throttle> throttles;
    private final DownloadPermits permits;
    private final Semaphore unsizedReads = new Semaphore(PERMIT_COUNT, true);
    private volatile boolean isCancelled;

    public PacedPackStore(ObjectStore delegate, List<Throttle> throttles) {
        super(delegate);
        this.throttles = throttles;
        permits = new DownloadPermits(throttles);
    }

    /** Makes every later read throw {@link CancellationException}. */
    public void cancelReads() {
        isCancelled = true;
    }

    /**
     * A range that exceeds one extent can exceed the pack, so its bytes are counted when the stream is closed. Pausing
     * within the stream would let the server close the connection.
     */
    @Override
    public InputStream openRange(String key, long offset, long length) {
        checkNotCancelled();
        if (length <= Extents.MAX_LENGTH) {
            awaitPermit(key, length);
            return super.openRange(key, offset, length);
        }
        int permitCount = throttles.stream().anyMatch(Throttle::isSlow) ? PERMIT_COUNT / MAX_SLOW_READ_COUNT : 1;
        unsizedReads.acquireUninterruptibly(permitCount);
        try {
            CountingInputStream input = new CountingInputStream(super.openRange(key, offset, length));
            return new FilterInputStream(input) {
                private boolean isClosed;

                @Override
                public void close() throws IOException {
                    if (!isClosed) {
                        isClosed = true;
                        try {
                            input.close();
                            awaitPermit(key, input.getCount());
                        } finally {
                            unsizedReads.release(permitCount);
                        }
                    }
                }
            };
        } catch (RuntimeException e) {
            unsizedReads.release(permitCount);
            throw e;
        }
    }

    @Override
    public byte[] readAtMost(String key, long offset, int length) {
        checkNotCancelled();
        awaitPermit(key, length);
        return getDelegate().readAtMost(key, offset, length);
    }

    private void checkNotCancelled() {
        if (isCancelled) {
            throw new CancellationException("The reads of the restore were cancelled");
        }
    }

    private void awaitPermit(String key, long byteCount) {
        if (ObjectKeys.hasKind(key, PackIndexes.PACK_KIND)) {
            permits.awaitPermit(Ints.saturatedCast(byteCount));
        }
    }
}
