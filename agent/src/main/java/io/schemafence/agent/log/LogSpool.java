package io.schemafence.agent.log;

import com.github.luben.zstd.ZstdCompressCtx;
import io.schemafence.protocol.log.ReadLogResponse;
import io.schemafence.protocol.log.RecordFrames;
import io.schemafence.protocol.plugin.FreeSpace;
import io.schemafence.repository.encryption.EncryptingObjectStore;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import io.schemafence.store.file.FileObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The plugin's responses that wait on the local disk for the store, compressed, so that the node can release their segments.
 * Each is one synced file. Not thread-safe. See journal/log-spool.md.
 */
final class LogSpool {
    private static final Logger LOG = LoggerFactory.getLogger(LogSpool.class);
    /** The files of 0.3.0 lack the prefix. They have another encoding, and would read as ranges without records. */
    private static final Pattern KEY_PATTERN = Pattern.compile("frames-([0-7][0-9a-f]{15})-(.+)");

    private static final int COMPRESSION_LEVEL = 1;

    private final Deque<Range> ranges = new ArrayDeque<>();
    private final Path stateDirectory;
    private final ObjectStore files;
    private final OptionalLong minFreeBytes;
    private long byteCount;
    /** The log whose records need an encryption that {@link #files} lacks, or empty. */
    private String refusedLogId = "";

    private record Range(String key, String logId, long end, long byteCount) {}

    /** Adopts the files that an earlier process has left under {@code stateDirectory}. */
    LogSpool(Path stateDirectory, UnaryOperator<ObjectStore> encryption, OptionalLong minFreeBytes) {
        this.stateDirectory = stateDirectory;
        this.minFreeBytes = minFreeBytes;
        files = encryption.apply(new FileObjectStore(stateDirectory.resolve("spool")));
        try {
            files.abortIncompleteUploads("");
            files.list("").toList().forEach(file -> addFile(file.key(), file.size()));
        } catch (StoreException e) {
            LOG.warn("Ignoring the log's spool in {}: {}", stateDirectory, e.toString());
        }
    }

    /** Returns the position at which the spool of log {@code logId} ends, or 0 if it is empty. */
    long getEnd(String logId) {
        return ranges.isEmpty() || !ranges.getLast().logId().equals(logId)
                ? 0
                : ranges.getLast().end();
    }

    /** Returns whether the spool accepts the log, and has taken less than half of the free space above the minimum. */
    boolean hasSpace() {
        return refusedLogId.isEmpty() && byteCount < measureSpareBytes();
    }

    /** Returns whether other files have left less free space than the minimum, so that the spool must be deleted. */
    boolean mustReleaseSpace() {
        return !ranges.isEmpty() && measureSpareBytes() < 0;
    }

    /** Without a key, omits a range of an encrypted commit log. {@link #getEnd} then stays, so the node retains its segments. */
    void appendRange(ReadLogResponse response) {
        if (response.getCommitLogEncrypted() && !(files instanceof EncryptingObjectStore)) {
            LOG.warn(
                    "The log is not spooled, because Cassandra encrypts its commit log and the repository has no key file");
            refusedLogId = response.getLogId();
            return;
        }
        String key = "frames-%016x-%s".formatted(response.getEnd(), response.getLogId());
        try (ZstdCompressCtx compressor = new ZstdCompressCtx()) {
            byte[] frame =
                    compressor.setLevel(COMPRESSION_LEVEL).setChecksum(true).compress(response.toByteArray());
            files.put(key, frame);
            if (ranges.isEmpty()) {
                LOG.warn("The store does not keep up with the log, which is now spooled in {}", stateDirectory);
            }
            addFile(key, frame.length);
        }
    }

    /** Returns the range that starts at {@code after}, which must be before {@link #getEnd}. */
    ReadLogResponse readRange(long after) throws IOException {
        String key = ranges.stream()
                .filter(range -> range.end() > after)
                .findFirst()
                .orElseThrow()
                .key();
        ReadLogResponse response;
        try {
            response = Blobs.parseMessage(key, files.get(key), ReadLogResponse.parser());
        } catch (StoreException e) {
            throw new IOException(e.getMessage(), e);
        }
        if (response.getStart() > after) {
            throw new IOException("It lacks the positions from " + after + " to " + response.getStart());
        }
        return (response.getStart() == after ? response.toBuilder() : trimRange(response, after))
                .setHasMore(true)
                .build();
    }

    /** Deletes every range but those of log {@code logId} that end after {@code position}. */
    void retainRanges(String logId, long position) {
        if (!refusedLogId.equals(logId)) {
            refusedLogId = "";
        }
        for (Iterator<Range> iterator = ranges.iterator(); iterator.hasNext(); ) {
            Range range = iterator.next();
            if (!range.logId().equals(logId) || range.end() <= position) {
                // First, so that a file which cannot be deleted fails only one call.
                iterator.remove();
                byteCount -= range.byteCount();
                files.delete(List.of(range.key()));
            }
        }
    }

    private void addFile(String key, long size) {
        Matcher fields = KEY_PATTERN.matcher(key);
        if (fields.matches()) {
            ranges.add(new Range(key, fields.group(2), HexFormat.fromHexDigitsToLong(fields.group(1)), size));
            byteCount += size;
        } else {
            files.delete(List.of(key));
        }
    }

    private long measureSpareBytes() {
        return stateDirectory.toFile().getUsableSpace()
                - minFreeBytes.orElseGet(() -> FreeSpace.computeDefaultMinimumBytes(
                        stateDirectory.toFile().getTotalSpace()));
    }

    private static ReadLogResponse.Builder trimRange(ReadLogResponse response, long after) {
        ReadLogResponse.Builder trimmed = response.toBuilder()
                .setStart(after)
                .setRecords(RecordFrames.dropFramesThrough(response.getRecords(), after))
                .clearMarks();
        response.getMarksList().stream()
                .filter(mark -> mark.getPosition() > after)
                .forEach(trimmed::addMarks);
        return trimmed;
    }
}
