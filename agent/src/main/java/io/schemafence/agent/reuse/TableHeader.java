package io.schemafence.agent.reuse;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.SerializationHeader;
import io.schemafence.protocol.id.TableId;

/** A serialization header that occurs in a table. Instances are interned, since most SSTables of a table share one. */
public record TableHeader(TableId tableId, SerializationHeader header, boolean legacyIndex) {
    private static final Interner<SerializationHeader> HEADERS = Interners.newWeakInterner();
    private static final Interner<TableHeader> INSTANCES = Interners.newWeakInterner();

    static TableHeader of(DataEntry entry) {
        return INSTANCES.intern(new TableHeader(
                TableId.fromBytes(entry.getTableId()),
                HEADERS.intern(entry.getHeader()),
                !entry.getIndexName().isEmpty()));
    }
}
