package io.schemafence.plugin.log;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.log.RecordFrames;
import io.schemafence.protocol.log.SkippedUpdate;
import io.schemafence.protocol.plugin.ReusableBuffer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.cassandra.schema.TableId;

/** The records of one response, in the order of the log. The agent groups them, outside Cassandra's heap. Not thread-safe. */
final class RecordBatch implements MutationSplitter.UpdateConsumer {
    private static final int TARGET_BYTES = 4 << 20;

    /** Cassandra's default max_mutation_size. The agent's heap holds several copies of an update (journal/log-runs.md). */
    static final int MAX_UPDATE_BYTES = 16 << 20;

    @FunctionalInterface
    interface UpdateFilter {
        boolean isUnused(TableId tableId, long position);
    }

    private final UpdateFilter filter;
    private final List<SkippedUpdate> skippedUpdates = new ArrayList<>();
    private final ReusableBuffer buffer;
    private final long lastRequiredPosition;
    private int byteCount;

    /** Fills the empty {@code buffer}. An oversized update is skipped if it is after {@code lastRequiredPosition}, and refused otherwise. */
    RecordBatch(ReusableBuffer buffer, long lastRequiredPosition, UpdateFilter filter) {
        this.filter = filter;
        this.buffer = buffer;
        this.lastRequiredPosition = lastRequiredPosition;
    }

    @Override
    public void acceptUpdate(TableId tableId, long position, byte[] bytes, int offset, int length) throws IOException {
        if (filter.isUnused(tableId, position)) {
            return;
        }
        if (length > MAX_UPDATE_BYTES && position > lastRequiredPosition) {
            skippedUpdates.add(SkippedUpdate.newBuilder()
                    .setTableId(new io.schemafence.protocol.id.TableId(tableId.asUUID()).toBytes())
                    .setPosition(position)
                    .build());
            return;
        }
        if (length > MAX_UPDATE_BYTES) {
            throw new IOException("An update of table %s has %d bytes; the limit is %d"
                    .formatted(tableId.asUUID(), length, MAX_UPDATE_BYTES));
        }
        ByteBuffer output = buffer.reserveBytes(RecordFrames.HEADER_BYTES + length);
        RecordFrames.writeHeader(output, tableId.msb(), tableId.lsb(), position, length);
        byteCount = output.put(bytes, offset, length).position();
    }

    boolean isFull() {
        return byteCount >= TARGET_BYTES;
    }

    /** Returns a view of the buffer. */
    ByteString getFrames() {
        return buffer.wrapContent();
    }

    List<SkippedUpdate> getSkippedUpdates() {
        return skippedUpdates;
    }
}
