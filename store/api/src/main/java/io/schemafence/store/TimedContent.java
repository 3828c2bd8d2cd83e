package io.schemafence.store;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;

/**
 * The content of one request, which measures the time in its own reads. Pacing happens there, so the rest of the request's
 * time is spent waiting for the link or the server. Thread-safe.
 */
public final class TimedContent implements ForwardingContent {
    private final ObjectContent content;
    private final Stopwatch sinceOpen;
    private final Stopwatch inReads;

    public TimedContent(ObjectContent content, Ticker ticker) {
        this.content = content;
        sinceOpen = Stopwatch.createUnstarted(ticker);
        inReads = Stopwatch.createUnstarted(ticker);
    }

    @Override
    public ObjectContent content() {
        return content;
    }

    /** Returns the time in reads, including one that has not returned. */
    public synchronized Duration getReadTime() {
        return inReads.elapsed();
    }

    /** Returns the time outside reads since a stream was last opened. */
    public synchronized Duration getBlockedTime() {
        return sinceOpen.elapsed().minus(inReads.elapsed());
    }

    @Override
    public InputStream openStream() {
        synchronized (this) {
            sinceOpen.reset().start();
        }
        InputStream input = content.openStream();
        return new BlockInputStream() {
            @Override
            protected int readBlock(byte[] target, int offset, int length) throws IOException {
                setReading(true);
                try {
                    return input.read(target, offset, length);
                } finally {
                    setReading(false);
                }
            }

            @Override
            public void close() throws IOException {
                input.close();
            }
        };
    }

    private synchronized void setReading(boolean isReading) {
        if (isReading && !inReads.isRunning()) {
            inReads.start();
        } else if (!isReading && inReads.isRunning()) {
            inReads.stop();
        }
    }
}
