package io.schemafence.protocol.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;

/**
 * The encoding of one table's log records. Each is its position minus that of the previous record (or minus 0) as a
 * varint, the length of its update as a varint, and the update.
 */
public final class LogRecords {
    /**
     * One partition's part of a mutation. The records of one mutation have the same position.
     *
     * @param update the output of Cassandra's {@code UnfilteredRowIteratorSerializer}: a serialized partition update
     *     without its table ID and epoch
     */
    public record LogRecord(LogPosition position, ByteString update) {}

    private LogRecords() {}

    /**
     * Writes the records of {@code files} as one file. Only the first position of each is encoded anew.
     *
     * @throws IOException if a file ends within a record, or starts before the previous one ends
     */
    public static void joinFiles(List<ByteString> files, OutputStream output) throws IOException {
        CodedOutputStream deltas = CodedOutputStream.newInstance(output, Writer.BUFFER_BYTES);
        long position = 0;
        for (ByteString file : files) {
            if (file.isEmpty()) {
                continue;
            }
            CodedInputStream input = file.newCodedInput();
            long firstPosition = input.readUInt64();
            if (firstPosition < position) {
                throw new IOException("The record at position " + firstPosition + " follows the one at " + position);
            }
            deltas.writeUInt64NoTag(firstPosition - position);
            deltas.flush();
            file.substring(input.getTotalBytesRead()).writeTo(output);
            position = firstPosition;
            input.skipRawBytes(input.readUInt32());
            while (!input.isAtEnd()) {
                position += input.readUInt64();
                input.skipRawBytes(input.readUInt32());
            }
        }
    }

    /** Encodes records in ascending order of position. Not thread-safe. */
    public static final class Writer {
        /** Small, because a node can have one writer for each of thousands of tables. */
        private static final int BUFFER_BYTES = 32;

        private final CodedOutputStream output;
        private long previousPosition;

        public Writer(OutputStream output) {
            this.output = CodedOutputStream.newInstance(output, BUFFER_BYTES);
        }

        /** Passes the whole record to the stream. */
        public void writeRecord(LogRecord record) throws IOException {
            byte[] update = record.update().toByteArray();
            writeRecord(record.position().value(), update, 0, update.length);
        }

        /** Like {@link #writeRecord(LogRecord)} for an update in a range of {@code bytes}, without an allocation. */
        public void writeRecord(long position, byte[] bytes, int offset, int length) throws IOException {
            if (previousPosition > position) {
                throw new IllegalArgumentException(
                        "The record at position " + position + " follows the one at " + previousPosition);
            }
            output.writeUInt64NoTag(position - previousPosition);
            output.writeUInt32NoTag(length);
            output.writeRawBytes(bytes, offset, length);
            output.flush();
            previousPosition = position;
        }
    }

    /** Decodes the output of one {@link Writer}, of any length. Not thread-safe. */
    public static final class Reader {
        private final CodedInputStream input;
        private long position;

        public Reader(CodedInputStream input) {
            this.input = input;
        }

        /** Returns empty at the end of the input, and throws if it ends within a record. */
        public Optional<LogRecord> readRecord() throws IOException {
            input.resetSizeCounter();
            if (input.isAtEnd()) {
                return Optional.empty();
            }
            long delta = input.readUInt64();
            if (delta < 0 || position + delta < 0) {
                throw new IOException("The record after position " + position + " has the position delta " + delta);
            }
            position += delta;
            return Optional.of(new LogRecord(new LogPosition(position), input.readBytes()));
        }
    }
}
