package io.schemafence.agent.restore.peer;

import com.google.protobuf.ByteString;
import io.schemafence.agent.restore.stream.ServedFile;
import io.schemafence.protocol.plugin.FragmentSeries;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Streams the inputs of one merge from their readers. The merge consumes the fragments of all inputs in token order, so
 * this reads ahead in that order, and its memory does not depend on the number of inputs. Thread-safe.
 */
public final class FragmentPrefetcher {
    private static final int MAX_CHUNK_BYTES = 512 << 10;
    private static final int WINDOW_BYTES = 5 << 20;

    /** Applies if the chunks that the merge has begun fill the window by themselves. */
    private static final int MIN_READ_AHEAD_COUNT = 2;

    private final PeerReader peers;
    private final Queue<Chunk> unrequested = new PriorityQueue<>(
            Comparator.<Chunk>comparingDouble(chunk -> chunk.token).thenComparingLong(chunk -> chunk.range.offset()));
    private long heldBytes;
    private int readAheadCount;
    private volatile @Nullable RuntimeException failure;

    /** A part of a fragment, with about the token at which the merge needs it. */
    private static final class Chunk {
        final FragmentRange range;
        final double token;

        @Nullable
        CompletableFuture<ByteString> content;

        boolean isStarted;

        Chunk(FragmentRange range, double token) {
            this.range = range;
            this.token = token;
        }
    }

    public FragmentPrefetcher(PeerReader peers) {
        this.peers = peers;
    }

    /** Returns the concatenation of the fragments of {@code series}, which are at {@code ranges}. */
    public synchronized ServedFile addInput(FragmentSeries series, List<FragmentRange> ranges) {
        NavigableMap<Long, Chunk> chunks = new TreeMap<>();
        long position = 0;
        for (int index = 0; index < ranges.size(); index++) {
            FragmentRange range = ranges.get(index);
            double firstToken = (double) series.getFirstTokens(index);
            double tokensPerByte = ((double) series.getLastTokens(index) - firstToken) / range.length();
            for (int offset = 0; offset < range.length(); offset += MAX_CHUNK_BYTES) {
                int length = Math.min(MAX_CHUNK_BYTES, range.length() - offset);
                Chunk chunk = new Chunk(
                        new FragmentRange(range.reader(), range.fileId(), range.offset() + offset, length),
                        firstToken + tokensPerByte * offset);
                chunks.put(position + offset, chunk);
                unrequested.add(chunk);
            }
            position += range.length();
        }
        return new Input(chunks);
    }

    /** Throws the cause of a failed read, of which the worker has seen only a closed connection. */
    public void checkReads() {
        RuntimeException cause = failure;
        if (cause != null) {
            throw cause;
        }
    }

    private synchronized CompletableFuture<ByteString> startChunk(Chunk chunk) {
        if (!chunk.isStarted && chunk.content != null) {
            readAheadCount--;
        }
        chunk.isStarted = true;
        CompletableFuture<ByteString> content = requestChunk(chunk);
        while (!unrequested.isEmpty() && (heldBytes < WINDOW_BYTES || readAheadCount < MIN_READ_AHEAD_COUNT)) {
            Chunk next = unrequested.remove();
            if (!next.isStarted) {
                var unused = requestChunk(next);
                readAheadCount++;
            }
        }
        return content;
    }

    private CompletableFuture<ByteString> requestChunk(Chunk chunk) {
        if (chunk.content == null) {
            chunk.content = peers.startRead(List.of(chunk.range));
            heldBytes += chunk.range.length();
        }
        return chunk.content;
    }

    private synchronized void releaseChunk(Chunk chunk) {
        if (chunk.content != null) {
            readAheadCount -= chunk.isStarted ? 0 : 1;
            heldBytes -= chunk.range.length();
            chunk.content = null;
        }
        chunk.isStarted = true;
    }

    /** The chunks of one input, by their offsets in it. */
    private final class Input implements ServedFile {
        private final NavigableMap<Long, Chunk> chunks;

        Input(NavigableMap<Long, Chunk> chunks) {
            this.chunks = chunks;
        }

        @Override
        public ByteBuffer readBytes(long offset, int maxLength) throws IOException {
            Map.Entry<Long, Chunk> entry = chunks.floorEntry(offset);
            if (entry == null
                    || offset - entry.getKey() >= entry.getValue().range.length()) {
                throw new EOFException("Offset " + offset + " is past the end of the fragments");
            }
            try {
                ByteString content = PeerReader.awaitRead(startChunk(entry.getValue()));
                int start = (int) (offset - entry.getKey());
                int end = Math.min(content.size(), start + maxLength);
                if (end == content.size()) {
                    releaseChunk(entry.getValue());
                }
                return content.substring(start, end).asReadOnlyByteBuffer();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                failure = new CancellationException("The read from a peer was interrupted");
                throw new IOException(e);
            } catch (RuntimeException e) {
                failure = e;
                throw new IOException(e);
            }
        }

        @Override
        public void finishReading() {
            chunks.values().forEach(FragmentPrefetcher.this::releaseChunk);
        }
    }
}
