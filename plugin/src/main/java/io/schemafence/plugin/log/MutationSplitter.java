package io.schemafence.plugin.log;

import java.io.IOException;
import java.lang.ref.WeakReference;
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

    /** The reference is weak, so that the cache retains no definition that has been replaced or dropped. */
    private record KnownTable(
            TableId id, long definitionEpoch, boolean isSelected, WeakReference<TableMetadata> definition) {}

    private final TableFinder tables;
    private final Predicate<TableMetadata> selector;
    private final Map<TableId, KnownTable> knownTables = new HashMap<>();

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
            KnownTable table = findTable(id, definitionEpoch);
            int start = mutation.position();
            if (updateCount > 1) {
                firstKey = checkPartitionKey(mutation.duplicate(), firstKey);
            }
            if (index == updateCount - 1) {
                mutation.position(mutation.limit());
            } else {
                UpdateSkipper.skipUpdate(getDefinition(id, table), mutation);
            }
            // An unknown table has been dropped, so no cut needs its updates.
            if (table != null && table.isSelected()) {
                consumer.acceptUpdate(
                        table.id(),
                        position,
                        mutation.array(),
                        mutation.arrayOffset() + start,
                        mutation.position() - start);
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

    private TableMetadata getDefinition(TableId id, @Nullable KnownTable table) throws IOException {
        TableMetadata definition = table == null ? null : table.definition().get();
        if (table != null && definition == null) {
            definition = tables.findTable(id, table.definitionEpoch());
        }
        if (definition == null) {
            throw new IOException("A mutation of several tables has an update of the unknown table " + id);
        }
        return definition;
    }

    private @Nullable KnownTable findTable(TableId id, long definitionEpoch) {
        KnownTable table = knownTables.get(id);
        if (table == null || table.definitionEpoch() != definitionEpoch) {
            TableMetadata definition = tables.findTable(id, definitionEpoch);
            if (definition == null) {
                return null;
            }
            if (knownTables.size() >= MAX_CACHED_TABLE_COUNT) {
                knownTables.clear();
            }
            table = new KnownTable(
                    definition.id, definitionEpoch, selector.test(definition), new WeakReference<>(definition));
            knownTables.put(definition.id, table);
        }
        return table;
    }
}
