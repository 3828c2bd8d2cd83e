package io.schemafence.plugin.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.schemafence.protocol.log.LogRecords;
import io.schemafence.protocol.log.SkippedUpdate;
import io.schemafence.protocol.log.TableRecords;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.cassandra.schema.TableId;

/** The records of one response, grouped by table. Each update is copied at most once. Not thread-safe. */
final class RecordBatch implements MutationSplitter.UpdateConsumer {
    private static final int TARGET_BYTES = 4 << 20;

    /** Cassandra's default max_mutation_size. The agent's heap holds several copies of an update (journal/log-runs.md). */
    static final int MAX_UPDATE_BYTES = 16 << 20;

    /** The objects that each table adds, so that the target bounds memory with many tables too. */
    private static final int TABLE_OVERHEAD_BYTES = 400;

    private final Map<TableId, TableOutput> outputs = new LinkedHashMap<>();
    private final List<SkippedUpdate> skippedUpdates = new ArrayList<>();
    private final long lastRequiredPosition;
    private long byteCount;

    /** An oversized update is skipped if it is after {@code lastRequiredPosition}, and refused otherwise. */
    RecordBatch(long lastRequiredPosition) {
        this.lastRequiredPosition = lastRequiredPosition;
    }

    @Override
    public void acceptUpdate(TableId tableId, long position, byte[] bytes, int offset, int length) throws IOException {
        if (length > MAX_UPDATE_BYTES && position > lastRequiredPosition) {
            skippedUpdates.add(SkippedUpdate.newBuilder()
                    .setTableId(encodeId(tableId))
                    .setPosition(position)
                    .build());
            return;
        }
        if (length > MAX_UPDATE_BYTES) {
            throw new IOException("An update of table %s has %d bytes; the limit is %d"
                    .formatted(tableId.asUUID(), length, MAX_UPDATE_BYTES));
        }
        outputs.computeIfAbsent(tableId, id -> new TableOutput()).writer.writeRecord(position, bytes, offset, length);
        byteCount += length;
    }

    boolean isFull() {
        return byteCount + (long) outputs.size() * TABLE_OVERHEAD_BYTES >= TARGET_BYTES;
    }

    List<TableRecords> buildTables() {
        List<TableRecords> tables = new ArrayList<>();
        outputs.forEach((id, output) -> tables.add(TableRecords.newBuilder()
                .setTableId(encodeId(id))
                .setRecords(output.finishBytes())
                .build()));
        return tables;
    }

    List<SkippedUpdate> getSkippedUpdates() {
        return skippedUpdates;
    }

    private static ByteString encodeId(TableId id) {
        return new io.schemafence.protocol.id.TableId(id.asUUID()).toBytes();
    }

    /** A sequence of chunks of increasing size. A large update, which has an array of its own, becomes a chunk itself. */
    private static final class TableOutput extends OutputStream {
        private static final int MIN_CHUNK_BYTES = 32;
        private static final int MAX_CHUNK_BYTES = 64 << 10;
        private static final byte[] NO_CHUNK = {};

        final LogRecords.Writer writer = new LogRecords.Writer(this);
        private ByteString finished = ByteString.EMPTY;
        private byte[] chunk = NO_CHUNK;
        private int chunkLength;

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            if (length > EntryReader.WINDOW_BYTES && length > bytes.length / 2) {
                finished = finishBytes().concat(UnsafeByteOperations.unsafeWrap(bytes, offset, length));
                return;
            }
            int copied = Math.min(length, chunk.length - chunkLength);
            System.arraycopy(bytes, offset, chunk, chunkLength, copied);
            chunkLength += copied;
            if (copied < length) {
                int capacity = Math.min(
                        MAX_CHUNK_BYTES, MIN_CHUNK_BYTES + finishBytes().size() / 2);
                chunkLength = length - copied;
                chunk = new byte[Math.max(capacity, chunkLength)];
                System.arraycopy(bytes, offset + copied, chunk, 0, chunkLength);
            }
        }

        ByteString finishBytes() {
            finished = finished.concat(UnsafeByteOperations.unsafeWrap(chunk, 0, chunkLength));
            chunk = NO_CHUNK;
            chunkLength = 0;
            return finished;
        }
    }
}
