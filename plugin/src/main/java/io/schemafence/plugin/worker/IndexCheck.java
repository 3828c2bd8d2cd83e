package io.schemafence.plugin.worker;

import java.io.Closeable;
import java.io.IOException;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.rows.RangeTombstoneMarker;
import org.apache.cassandra.db.rows.Unfiltered;
import org.jspecify.annotations.Nullable;

/** Compares an SSTable's primary index with the partitions of Data.db, which it is given in order. */
interface IndexCheck extends Closeable {
    /** Checks the entry of the partition at {@code offset}, and consumes what follows its key from {@code data}. */
    void checkPartition(DecoratedKey key, long offset, PositionedInput data) throws IOException;

    /** Checks that the index has no other entry, and writes the components that are derived from it. */
    void finishCheck(DecoratedKey firstKey, DecoratedKey lastKey) throws IOException;

    static void requireMatch(boolean matches, String field) throws IOException {
        if (!matches) {
            throw new IOException("The primary index does not match Data.db in its " + field);
        }
    }

    /** Returns the range deletion that is open after {@code next}, given the one that was open before it. */
    static @Nullable DeletionTime updateOpenDeletion(@Nullable DeletionTime open, Unfiltered next) {
        if (next instanceof RangeTombstoneMarker marker) {
            return marker.isOpen(false) ? marker.openDeletionTime(false) : null;
        }
        return open;
    }
}
