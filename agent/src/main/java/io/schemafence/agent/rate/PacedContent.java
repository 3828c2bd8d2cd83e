package io.schemafence.agent.rate;

import io.schemafence.store.ForwardingContent;
import io.schemafence.store.ObjectContent;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;

/** Content whose streams return small blocks at the rate of {@code bucket}. */
record PacedContent(ObjectContent content, TokenBucket bucket) implements ForwardingContent {
    /** A client's packet waits behind one socket write. Smaller writes than these cost more CPU time than they save. */
    private static final int MIN_SEND_BYTES = 32 << 10;

    private static final int SENDS_PER_SECOND = 500;

    @Override
    public InputStream openStream() {
        return new FilterInputStream(content.openStream()) {
            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                int maxCount = (int) Math.max(MIN_SEND_BYTES, bucket.getRate() / SENDS_PER_SECOND);
                int count = super.read(bytes, offset, Math.min(length, maxCount));
                try {
                    bucket.acquireBytes(Math.max(count, 0));
                } catch (InterruptedException e) {
                    Thread.currentThread().interrupt();
                    throw new InterruptedIOException("the upload was cancelled");
                }
                return count;
            }
        };
    }
}
