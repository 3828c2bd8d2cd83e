package io.schemafence.plugin.snapshot;

import io.schemafence.protocol.plugin.PinnedEntry;
import org.apache.cassandra.schema.TableId;

/** Keeps the files of one snapshot entry from being deleted. */
interface Pin {
    long handle();

    TableId tableId();

    PinnedEntry describeEntry();

    /** Must be called exactly once. */
    void release();
}
