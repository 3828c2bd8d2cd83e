package io.schemafence.plugin.log;

import io.schemafence.protocol.log.SealedSegment;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.commitlog.CommitLogDescriptor;
import org.apache.cassandra.db.commitlog.CommitLogSegment;
import org.apache.cassandra.db.commitlog.FileDirectSegment;
import org.apache.cassandra.db.commitlog.MemoryMappedSegment;
import org.apache.cassandra.security.EncryptionContext;
import org.jspecify.annotations.Nullable;

/**
 * A commit log segment and a hard link to its file. It is readable up to its last write without a sync, so the plugin
 * never writes to the commit log. Thread-safe.
 */
final class LinkedSegment {
    /**
     * The completely written part of a segment.
     *
     * @param isFinal whether the segment accepts no more entries, so that anything after {@code end} is padding
     */
    record Extent(int end, boolean isFinal) {}

    private final long id;
    private final Path link;
    private final boolean isMapped;
    private final boolean isEncoded;

    /** Null once it is closed, since it holds a map of its tables. That write publishes the two fields below. */
    private volatile @Nullable CommitLogSegment openSegment;

    private int finalEnd;
    private long fileBytes;

    /** Creates the link, unless an earlier plugin instance has. */
    LinkedSegment(CommitLogSegment segment, Path directory) throws IOException {
        id = segment.id;
        link = resolveLink(directory, id);
        if (!Files.exists(link)) {
            Files.createLink(link, Path.of(segment.getPath()));
        }
        isMapped = segment instanceof MemoryMappedSegment;
        isEncoded = segment instanceof FileDirectSegment;
        openSegment = segment;
    }

    /** Adopts the link to a segment that Cassandra has closed. Entries after the sealed end are not read. */
    LinkedSegment(SealedSegment sealed, Path directory) {
        id = sealed.getId();
        link = resolveLink(directory, id);
        isMapped = false;
        isEncoded = sealed.getEncoded();
        finalEnd = sealed.getEnd();
        fileBytes = sealed.getFileBytes();
    }

    private static Path resolveLink(Path directory, long segmentId) {
        return directory.resolve(new CommitLogDescriptor(segmentId, null, null).fileName());
    }

    SealedSegment sealSegment() {
        int end = awaitExtent().end();
        return SealedSegment.newBuilder()
                .setId(id)
                .setEnd(end)
                .setEncoded(isEncoded)
                .setFileBytes(openSegment == null ? fileBytes : end)
                .build();
    }

    /** Returns Cassandra's ID. */
    long getId() {
        return id;
    }

    Path getLink() {
        return link;
    }

    /** Waits for the writers that are copying a mutation into the segment. It delays none of them. */
    Extent awaitExtent() {
        CommitLogSegment segment = openSegment;
        if (segment == null) {
            return new Extent(finalEnd, true);
        }
        // To finish a segment, Cassandra moves this offset past the capacity, and its old value to endOfBuffer.
        int allocated = segment.getCurrentCommitLogPosition().position;
        PrivateFields.getAppendOrder(segment).awaitNewBarrier();
        int endOfBuffer = PrivateFields.getEndOfBuffer(segment);
        return new Extent(Math.min(allocated, endOfBuffer), allocated > endOfBuffer);
    }

    /** Returns the file's disk usage once Cassandra has closed the segment, and 0 before. For one thread only. */
    long measureClosedFile() {
        CommitLogSegment segment = openSegment;
        if (segment != null && segment.contentSize() >= DatabaseDescriptor.getCommitLogSegmentSize()) {
            finalEnd = awaitExtent().end();
            // A mapped file is sparse.
            fileBytes = isMapped ? finalEnd : segment.onDiskSize();
            openSegment = null;
        }
        return fileBytes;
    }

    /** The result is not thread-safe. */
    SegmentContent openContent() throws IOException {
        PlainFile file = new PlainFile(link);
        return isMapped ? file : new BufferedContent(file);
    }

    /** The header omits the chunk length of the encryption, so the result has the node's own context. */
    private CommitLogDescriptor readDescriptor() throws IOException {
        EncryptionContext encryption = DatabaseDescriptor.getEncryptionContext();
        if (encryption.isEnabled()) {
            return new CommitLogDescriptor(id, null, encryption);
        }
        try (DataInputStream input = new DataInputStream(Files.newInputStream(link))) {
            return Optional.ofNullable(CommitLogDescriptor.readHeader(input, encryption))
                    .orElseThrow(() -> new IOException("The segment is corrupt: its header has a wrong checksum"));
        }
    }

    /** Reads Cassandra's buffer while the segment is open, because the file lacks the writes since the last sync. */
    private final class BufferedContent implements SegmentContent {
        private final PlainFile file;
        private @Nullable SegmentContent closedContent;

        BufferedContent(PlainFile file) {
            this.file = file;
        }

        @Override
        public void readBytes(int offset, ByteBuffer destination) throws IOException {
            if (closedContent == null) {
                if (copyFromBuffer(offset, destination)) {
                    return;
                }
                closedContent = isEncoded
                        ? new EncodedFile(
                                file,
                                Math.max(awaitExtent().end(), DatabaseDescriptor.getCommitLogSegmentSize()),
                                readDescriptor())
                        : file;
            }
            closedContent.readBytes(offset, destination);
        }

        @Override
        public int readHeaderLength() throws IOException {
            return isEncoded ? file.readHeaderLength() : SegmentContent.super.readHeaderLength();
        }

        private boolean copyFromBuffer(int offset, ByteBuffer destination) {
            CommitLogSegment segment = openSegment;
            if (segment == null) {
                return false;
            }
            // Cassandra completes the file and frees the buffer under this monitor. Writers do not acquire it.
            synchronized (segment) {
                Optional<ByteBuffer> buffer = PrivateFields.findBuffer(segment);
                buffer.ifPresent(bytes -> destination.put(bytes.slice(offset, destination.remaining())));
                return buffer.isPresent();
            }
        }

        @Override
        public void close() throws IOException {
            (closedContent == null ? file : closedContent).close();
        }
    }
}
