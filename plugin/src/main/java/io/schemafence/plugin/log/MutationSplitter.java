package io.schemafence.plugin.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.vint.VIntCoding;
import org.jspecify.annotations.Nullable;

/** Extracts the selected tables' updates from serialized mutations. Not thread-safe. */
final class MutationSplitter {
    /** Earlier encodings lack the epoch that distinguishes two tables with one ID. */
    static final int MESSAGING_VERSION = MessagingService.VERSION_60;

    private static final int MAX_CACHED_TABLE_COUNT = 32_768;

    @FunctionalInterface
    interface TableFinder {
        /** Returns the newest definition of the table that had {@code id} at {@code definitionEpoch}, if it is known. */
        @Nullable
        TableMetadata findTable(TableId id, long definitionEpoch);
    }

    @FunctionalInterface
    interface UpdateConsumer {
        void acceptUpdate(TableId tableId, long position, byte[] bytes, int offset, int length) throws IOException;
    }

    private record Selection(long definitionEpoch, boolean isSelected) {}

    private final TableFinder tables;
    private final Predicate<TableMetadata> selector;
    private final Map<TableId, Selection> selections = new HashMap<>();

    MutationSplitter(TableFinder tables, Predicate<TableMetadata> selector) {
        this.tables = tables;
        this.selector = selector;
    }

    /** If this throws, the updates that {@code consumer} has received may have wrong bounds, and must be discarded. */
    void splitMutation(long position, ByteBuffer mutation, UpdateConsumer consumer) throws IOException {
        mutation.get(); // Flags for Accord.
        ByteBuffer firstKey = null;
        int updateCount = VIntCoding.readUnsignedVInt32(mutation);
        for (int index = 0; index < updateCount; index++) {
            TableId id = TableId.fromRaw(mutation.getLong(), mutation.getLong());
            long definitionEpoch = VIntCoding.readUnsignedVInt(mutation);
            int start = mutation.position();
            if (updateCount > 1) {
                firstKey = checkPartitionKey(mutation.duplicate(), firstKey);
            }
            if (index == updateCount - 1) {
                mutation.position(mutation.limit());
            } else {
                UpdateSkipper.skipUpdate(getTable(id, definitionEpoch), mutation);
            }
            if (isSelected(id, definitionEpoch)) {
                consumer.acceptUpdate(
                        id, position, mutation.array(), mutation.arrayOffset() + start, mutation.position() - start);
            }
        }
    }

    /** All updates of a mutation start with the same key, which confirms that the previous one ended where it seemed to. */
    private static ByteBuffer checkPartitionKey(ByteBuffer update, @Nullable ByteBuffer expectedKey)
            throws IOException {
        ByteBuffer key = ByteBufferUtil.readBytes(update, VIntCoding.readUnsignedVInt32(update));
        if (expectedKey != null && !expectedKey.equals(key)) {
            throw new IOException("The updates of a mutation have different partition keys");
        }
        return key;
    }

    private TableMetadata getTable(TableId id, long definitionEpoch) throws IOException {
        TableMetadata table = tables.findTable(id, definitionEpoch);
        if (table == null) {
            throw new IOException("A mutation of several tables has an update of the unknown table " + id);
        }
        return table;
    }

    /** An unknown table has been dropped, so no cut needs its updates. */
    private boolean isSelected(TableId id, long definitionEpoch) {
        Selection selection = selections.get(id);
        if (selection == null || selection.definitionEpoch() != definitionEpoch) {
            if (selections.size() >= MAX_CACHED_TABLE_COUNT) {
                selections.clear();
            }
            TableMetadata table = tables.findTable(id, definitionEpoch);
            if (table == null) {
                return false;
            }
            selection = new Selection(definitionEpoch, selector.test(table));
            selections.put(id, selection);
        }
        return selection.isSelected();
    }
}
