package io.schemafence.plugin.worker;

import io.schemafence.protocol.plugin.RestoreSpaceGuard;
import java.nio.file.Path;
import java.util.List;
import org.apache.cassandra.db.rows.RangeTombstoneMarker;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.transform.Transformation;

/** Checks the free space of a directory as an SSTable writer consumes rows, since one partition can exceed it. */
final class FreeSpaceCheck extends Transformation<UnfilteredRowIterator> {
    private final RestoreSpaceGuard guard;

    FreeSpaceCheck(Path directory) {
        guard = new RestoreSpaceGuard(List.of(directory), () -> 0);
    }

    UnfilteredRowIterator wrapPartition(UnfilteredRowIterator partition) {
        // The key is in both the data file and the index.
        guard.checkWrite(2L * partition.partitionKey().getKey().remaining()
                + partition.staticRow().dataSize());
        return Transformation.apply(partition, this);
    }

    @Override
    protected Row applyToRow(Row row) {
        guard.checkWrite(row.dataSize());
        return row;
    }

    @Override
    protected RangeTombstoneMarker applyToMarker(RangeTombstoneMarker marker) {
        guard.checkWrite(2L * Long.BYTES + marker.clustering().dataSize());
        return marker;
    }
}
