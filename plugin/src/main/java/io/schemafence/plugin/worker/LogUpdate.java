package io.schemafence.plugin.worker;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import org.apache.cassandra.db.BufferDecoratedKey;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.rows.AbstractUnfilteredRowIterator;
import org.apache.cassandra.db.rows.DeserializationHelper;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.Rows;
import org.apache.cassandra.db.rows.Unfiltered;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIteratorSerializer;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.io.util.DataInputBuffer;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.utils.ByteBufferUtil;

/** One serialized partition update of a log. Its order is that of partitions, and identical updates compare as equal. */
final class LogUpdate {
    static final Comparator<LogUpdate> ORDER = (left, right) -> {
        int order = left.comparePartitions(right);
        order = order != 0 ? order : Arrays.compareUnsigned(left.bytes, right.bytes);
        return order != 0 ? order : Integer.compare(left.messagingVersion, right.messagingVersion);
    };

    private final int inputIndex;
    private final int messagingVersion;
    private final byte[] bytes;
    private final int keyStart;
    private final int keyEnd;
    private final long token;

    /** Parses only the partition key. {@code bytes} is not copied. */
    LogUpdate(int inputIndex, int messagingVersion, byte[] bytes) throws IOException {
        this.inputIndex = inputIndex;
        this.messagingVersion = messagingVersion;
        this.bytes = bytes;
        DataInputBuffer input = new DataInputBuffer(bytes);
        long keyLength = input.readUnsignedVInt();
        if (keyLength < 0 || keyLength >= input.available()) {
            throw new IOException("An update of " + bytes.length + " bytes has a key of " + keyLength + " bytes");
        }
        keyStart = bytes.length - input.available();
        keyEnd = keyStart + (int) keyLength;
        token = Murmur3Partitioner.instance.getToken(getKeyBytes()).getLongValue();
    }

    static LogUpdate readFrom(DataInput input) throws IOException {
        int inputIndex = input.readInt();
        int messagingVersion = input.readInt();
        byte[] bytes = new byte[input.readInt()];
        input.readFully(bytes);
        return new LogUpdate(inputIndex, messagingVersion, bytes);
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeInt(inputIndex);
        output.writeInt(messagingVersion);
        output.writeInt(bytes.length);
        output.write(bytes);
    }

    int getInputIndex() {
        return inputIndex;
    }

    int getSize() {
        return bytes.length;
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

    /**
     * Returns the rows, which are decoded as they are consumed.
     *
     * @param logMetadata the result of {@link TableLayout#createLogMetadata} for this update's input
     * @throws UnreadableInputException also from the iterator, unless the rows take exactly the update's length
     */
    UnfilteredRowIterator decodeRows(TableLayout layout, TableMetadata logMetadata, DecoratedKey key) {
        DataInputBuffer input = new DataInputBuffer(bytes);
        UnfilteredRowIterator rows = UnreadableInputException.readInput(
                inputIndex,
                () -> UnfilteredRowIteratorSerializer.serializer.deserialize(
                        input, messagingVersion, logMetadata, null, DeserializationHelper.Flag.LOCAL));
        TableMetadata metadata = layout.getMetadata();
        Row staticRow = rows.staticRow().isEmpty() ? Rows.EMPTY_STATIC_ROW : rows.staticRow();
        return new AbstractUnfilteredRowIterator(
                metadata,
                key,
                rows.partitionLevelDeletion(),
                layout.getMergeColumns(),
                staticRow,
                false,
                rows.stats()) {
            @Override
            protected Unfiltered computeNext() {
                return UnreadableInputException.readInput(inputIndex, () -> {
                    if (rows.hasNext()) {
                        return rows.next();
                    }
                    if (input.available() > 0) {
                        throw new IOException("An update of " + bytes.length + " bytes at token " + token + " has "
                                + input.available() + " bytes after its last row");
                    }
                    return endOfData();
                });
            }
        };
    }
}
