package io.schemafence.plugin.memtable;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.spool.SpoolRegion;
import io.schemafence.plugin.spool.SpoolWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.rows.SerializationHelper;
import org.apache.cassandra.db.rows.Unfiltered;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredSerializer;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.io.sstable.format.big.BigFormat;
import org.apache.cassandra.io.util.DataOutputBuffer;
import org.apache.cassandra.utils.ByteBufferUtil;

/**
 * Writes one memtable image, leaving out the rows that earlier images of the memtable hold. A memtable only ever merges
 * updates, so the merge of all its images equals its content. Not thread-safe.
 */
final class ImageWriter {
    private static final Version VERSION = BigFormat.getInstance().getLatestVersion();
    private static final int MESSAGING_VERSION = VERSION.correspondingMessagingVersion();
    /** Secret, so that a client cannot choose rows with equal hashes. */
    private static final long HASH_SEED = new SecureRandom().nextLong();

    private static final int ROWS_PER_YIELD = 256;
    static final HashFunction SHA256_AND_CRC32 = Hashing.concatenating(Hashing.sha256(), Hashing.crc32());

    private final SpoolWriter output;
    private final SpoolWriter hashOutput;
    private final RowHashes previousHashes;
    private final MemtableGuard guard;
    private final UnaryOperator<UnfilteredRowIterator> encodingAdapter;
    private final SerializationHelper helper;
    private final Hasher checksums = SHA256_AND_CRC32.newHasher();
    private final long headerHash;
    private long firstToken = Long.MAX_VALUE;
    private long lastToken = Long.MIN_VALUE;
    private long visitedRowCount;
    private long omittedBytes;

    ImageWriter(
            CaptureOutput outputs,
            RowHashes previousHashes,
            MemtableGuard guard,
            SerializationHeader header,
            long partitionCountEstimate)
            throws IOException {
        this.output = outputs.getImageWriter();
        this.hashOutput = outputs.getHashWriter();
        this.previousHashes = previousHashes;
        this.guard = guard;
        helper = new SerializationHelper(header);
        encodingAdapter = EncodingDefects.createAdapter(header.columns());
        SerializationHeader.Component component = header.toComponent();
        // Equal bytes are an equal row only under an equal header.
        try (DataOutputBuffer headerBytes = new DataOutputBuffer()) {
            SerializationHeader.serializer.serialize(VERSION, component, headerBytes);
            headerHash = HASH_SEED
                    ^ Hashing.murmur3_128().hashBytes(headerBytes.toByteArray()).asLong();
        }
        output.startRegion(guard, checksums);
        new MemtableImageHeader(VERSION, component, partitionCountEstimate).write(output);
    }

    void writePartition(UnfilteredRowIterator source) throws IOException {
        UnfilteredRowIterator partition = encodingAdapter.apply(source);
        long token = partition.partitionKey().getToken().getLongValue();
        previousHashes.seekToken(token);
        long start = startRow();
        writePartitionHeader(partition);
        boolean comparable = output.isBuffered(start);
        long partitionHash = comparable ? output.hashFrom(start, headerHash) : 0;
        boolean changed = !comparable || !recordHash(token, partitionHash);
        while (partition.hasNext()) {
            Unfiltered unfiltered = partition.next();
            // Until a row is kept, a flush would prevent discarding the partition's header.
            long rowStart = changed ? startRow() : countRow();
            UnfilteredSerializer.serializer.serialize(unfiltered, helper, output, 0, MESSAGING_VERSION);
            // Range tombstone markers are valid only in pairs, so all are kept.
            if (comparable
                    && unfiltered.isRow()
                    && output.isBuffered(rowStart)
                    && recordHash(token, output.hashFrom(rowStart, partitionHash))) {
                omitFrom(rowStart);
            } else {
                changed = true;
            }
        }
        if (changed) {
            UnfilteredSerializer.serializer.writeEndOfPartition(output);
            firstToken = Math.min(firstToken, token);
            lastToken = token;
        } else {
            omitFrom(start);
        }
    }

    long getOmittedBytes() {
        return omittedBytes;
    }

    /** Returns no image if no partition was kept. */
    Optional<MemtableImage> finishImage(long handle, long memtableId) throws IOException {
        output.writeBoolean(false);
        SpoolRegion region = output.finishRegion();
        if (firstToken > lastToken) {
            region.release();
            return Optional.empty();
        }
        ByteBuffer hashes = ByteBuffer.wrap(checksums.hash().asBytes()).order(ByteOrder.LITTLE_ENDIAN);
        return Optional.of(new MemtableImage(
                handle,
                memtableId,
                region,
                ByteString.copyFrom(hashes, hashes.remaining() - Integer.BYTES),
                hashes.getInt(),
                firstToken,
                lastToken,
                helper.header));
    }

    private void writePartitionHeader(UnfilteredRowIterator partition) throws IOException {
        output.writeBoolean(true);
        ByteBufferUtil.writeWithShortLength(partition.partitionKey().getKey(), output);
        DeletionTime.getSerializer(VERSION).serialize(partition.partitionLevelDeletion(), output);
        if (helper.header.hasStatic()) {
            UnfilteredSerializer.serializer.serializeStaticRow(
                    partition.staticRow(), helper, output, MESSAGING_VERSION);
        }
    }

    private long startRow() throws IOException {
        output.reserveBuffer();
        return countRow();
    }

    /** Returns the output position. Now and then it gives way to client requests and to whoever waits for the guard. */
    @SuppressWarnings("ThreadPriorityCheck")
    private long countRow() throws IOException {
        if (++visitedRowCount % ROWS_PER_YIELD == 0) {
            guard.runOperation(Thread::yield);
        }
        return output.position();
    }

    /** Saves a hash for the next capture, and returns whether the previous capture saw it. */
    private boolean recordHash(long token, long hash) throws IOException {
        RowHashes.writeHash(hashOutput, token, hash);
        return previousHashes.containsHash(hash);
    }

    private void omitFrom(long start) {
        omittedBytes += output.position() - start;
        output.discardFrom(start);
    }
}
