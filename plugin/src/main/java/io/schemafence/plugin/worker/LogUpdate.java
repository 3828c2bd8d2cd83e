package io.schemafence.plugin.worker;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import org.apache.cassandra.db.BufferDecoratedKey;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.rows.AbstractUnfilteredRowIterator;
import org.apache.cassandra.db.rows.BTreeRow;
import org.apache.cassandra.db.rows.DeserializationHelper;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.Rows;
import org.apache.cassandra.db.rows.Unfiltered;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIteratorSerializer;
import org.apache.cassandra.db.rows.UnfilteredSerializer;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.io.util.DataInputBuffer;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.vint.VIntCoding;

/** One serialized partition update of a log. Its order is that of partitions, and identical updates compare as equal. */
final class LogUpdate {
    static final Comparator<LogUpdate> ORDER = (left, right) -> {
        int order = left.comparePartitions(right);
        order = order != 0
                ? order
                : Arrays.compareUnsigned(left.bytes, left.start, left.end, right.bytes, right.start, right.end);
        return order != 0 ? order : Integer.compare(left.messagingVersion, right.messagingVersion);
    };

    /** In a buffer or a file, the update follows its length, the length of its key, its token, input index and version. */
    private static final int HEADER_BYTES = 4 * Integer.BYTES + Long.BYTES;

    private final int inputIndex;
    private final int messagingVersion;
    private final byte[] bytes;
    private final int start;
    private final int end;
    private final int keyStart;
    private final int keyEnd;
    private final long token;

    /** Parses only the partition key. {@code bytes} is not copied. */
    LogUpdate(int inputIndex, int messagingVersion, byte[] bytes) throws IOException {
        this.inputIndex = inputIndex;
        this.messagingVersion = messagingVersion;
        this.bytes = bytes;
        start = 0;
        end = bytes.length;
        ByteCursor input = new ByteCursor(bytes, 0, end);
        long keyLength = input.readVint();
        keyStart = input.getPosition();
        if (keyLength < 0 || keyLength >= end - keyStart || keyStart != VIntCoding.computeUnsignedVIntSize(keyLength)) {
            throw new IOException("An update of " + bytes.length + " bytes has a key of " + keyLength + " bytes");
        }
        keyEnd = keyStart + (int) keyLength;
        token = Murmur3Partitioner.instance.getToken(getKeyBytes()).getLongValue();
    }

    private LogUpdate(ByteBuffer buffer, int offset) {
        bytes = buffer.array();
        start = buffer.arrayOffset() + offset + HEADER_BYTES;
        end = start + buffer.getInt(offset);
        int keyLength = buffer.getInt(offset + Integer.BYTES);
        keyStart = start + VIntCoding.computeUnsignedVIntSize(keyLength);
        keyEnd = keyStart + keyLength;
        token = buffer.getLong(offset + 2 * Integer.BYTES);
        inputIndex = buffer.getInt(offset + 2 * Integer.BYTES + Long.BYTES);
        messagingVersion = buffer.getInt(offset + 3 * Integer.BYTES + Long.BYTES);
    }

    /** Returns a view of what {@link #writeTo(ByteBuffer)} wrote at {@code offset}. */
    static LogUpdate wrapEncoded(ByteBuffer buffer, int offset) {
        return new LogUpdate(buffer, offset);
    }

    static LogUpdate readFrom(DataInput input) throws IOException {
        int size = input.readInt();
        byte[] encoded = new byte[HEADER_BYTES + size];
        input.readFully(encoded, Integer.BYTES, encoded.length - Integer.BYTES);
        return wrapEncoded(ByteBuffer.wrap(encoded).putInt(size), 0);
    }

    void writeTo(ByteBuffer output) {
        output.putInt(getSize())
                .putInt(keyEnd - keyStart)
                .putLong(token)
                .putInt(inputIndex)
                .putInt(messagingVersion)
                .put(bytes, start, getSize());
    }

    /** Copies an update that {@link #wrapEncoded} or {@link #readFrom} has returned. */
    void writeTo(DataOutput output) throws IOException {
        output.write(bytes, start - HEADER_BYTES, getEncodedSize());
    }

    int getEncodedSize() {
        return HEADER_BYTES + getSize();
    }

    int getInputIndex() {
        return inputIndex;
    }

    int getSize() {
        return end - start;
    }

    long getToken() {
        return token;
    }

    ByteBuffer getKeyBytes() {
        return ByteBuffer.wrap(bytes, keyStart, keyEnd - keyStart);
    }

    /** Returns a copy of the key, which does not retain the update. */
    DecoratedKey copyKey() {
        return new BufferDecoratedKey(new Murmur3Partitioner.LongToken(token), ByteBufferUtil.clone(getKeyBytes()));
    }

    int comparePartitions(LogUpdate other) {
        return token != other.token
                ? Long.compare(token, other.token)
                : Arrays.compareUnsigned(bytes, keyStart, keyEnd, other.bytes, other.keyStart, other.keyEnd);
    }

    /** Returns what follows the key. */
    ByteCursor openBody() {
        return new ByteCursor(bytes, keyEnd, end);
    }

    /**
     * Returns the rows, which are decoded as they are consumed.
     *
     * @param logMetadata the result of {@link TableLayout#createLogMetadata} for this update's input
     * @throws UnreadableInputException also from the iterator, unless the rows take exactly the update's length
     */
    UnfilteredRowIterator decodeRows(TableLayout layout, TableMetadata logMetadata, DecoratedKey key) {
        DataInputBuffer input = new DataInputBuffer(bytes, keyEnd, end - keyEnd);
        UnfilteredRowIteratorSerializer.Header header = UnreadableInputException.readInput(
                inputIndex,
                () -> UnfilteredRowIteratorSerializer.serializer.deserializeHeaderWithoutKey(
                        logMetadata,
                        key,
                        input,
                        messagingVersion,
                        DeserializationHelper.Flag.LOCAL,
                        SerializationHeader.MessagingHeaderSerializer.MESSAGING,
                        null));
        DeserializationHelper helper =
                new DeserializationHelper(logMetadata, messagingVersion, DeserializationHelper.Flag.LOCAL);
        Row.Builder builder = BTreeRow.sortedBuilder();
        return new AbstractUnfilteredRowIterator(
                layout.getMetadata(),
                key,
                header.isEmpty ? DeletionTime.LIVE : header.partitionDeletion,
                layout.getMergeColumns(),
                header.isEmpty || header.staticRow.isEmpty() ? Rows.EMPTY_STATIC_ROW : header.staticRow,
                false,
                header.sHeader.stats()) {
            @Override
            protected Unfiltered computeNext() {
                return UnreadableInputException.readInput(inputIndex, () -> {
                    Unfiltered next = header.isEmpty
                            ? null
                            : UnfilteredSerializer.serializer.deserialize(input, header.sHeader, helper, builder);
                    if (next != null) {
                        return next;
                    }
                    if (input.available() > 0) {
                        throw new IOException("An update of " + getSize() + " bytes at token " + token + " has "
                                + input.available() + " bytes after its last row");
                    }
                    return endOfData();
                });
            }
        };
    }
}
