package io.schemafence.protocol.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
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

    /** Encodes records in ascending order of position. Not thread-safe. */
    public static final class Writer {
        /** Small, because a node can have one writer for each of thousands of tables. */
        private static final int BUFFER_BYTES = 32;

        private final OutputStream stream;
        private final CodedOutputStream output;
        private long previousPosition;

        public Writer(OutputStream output) {
            stream = output;
            this.output = CodedOutputStream.newInstance(output, BUFFER_BYTES);
        }

        /** Passes the whole record to the stream. */
        public void writeRecord(LogRecord record) throws IOException {
            writeHeader(record.position().value(), record.update().size());
            record.update().writeTo(stream);
        }

        /** Passes the start of a record to the stream. The caller then writes the {@code length} bytes of its update there. */
        public void writeHeader(long position, int length) throws IOException {
            if (previousPosition > position) {
                throw new IllegalArgumentException(
                        "The record at position " + position + " follows the one at " + previousPosition);
            }
            output.writeUInt64NoTag(position - previousPosition);
            output.writeUInt32NoTag(length);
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
