package io.schemafence.plugin.memtable;

import com.google.protobuf.ByteString;
import io.schemafence.plugin.spool.SpoolRegion;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.lifecycle.View;

/** Rows of one memtable in a spool file. Whoever holds a retained image must release its region. */
public record MemtableImage(
        long handle,
        long memtableId,
        SpoolRegion region,
        ByteString sha256,
        int crc32,
        long firstToken,
        long lastToken,
        SerializationHeader header) {
    /** Returns false if the rows are in the view's SSTables by now, or were truncated. */
    public boolean belongsTo(View view) {
        return MemtableGuard.containsMemtable(view, memtableId);
    }
}
