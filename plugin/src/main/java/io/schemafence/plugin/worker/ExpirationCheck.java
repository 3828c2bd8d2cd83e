package io.schemafence.plugin.worker;

import java.time.Instant;
import org.apache.cassandra.db.rows.Cell;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.transform.Transformation;

/** Refuses expiration times that Cassandra 4's SSTable version cannot store, since such rows would be deleted early. */
final class ExpirationCheck extends Transformation<UnfilteredRowIterator> {
    @Override
    protected Row applyToStatic(Row row) {
        return applyToRow(row);
    }

    @Override
    protected Row applyToRow(Row row) {
        if (row instanceof EncodedRow encoded) {
            checkExpirationTime(encoded.getMaxLocalDeletionTime());
            return row;
        }
        checkExpirationTime(row.primaryKeyLivenessInfo().localExpirationTime());
        row.cells().forEach(cell -> checkExpirationTime(cell.localDeletionTime()));
        return row;
    }

    private static void checkExpirationTime(long epochSeconds) {
        if (epochSeconds != Cell.NO_DELETION_TIME && epochSeconds > Cell.MAX_DELETION_TIME_2038_LEGACY_CAP) {
            throw new IllegalArgumentException("A value expires at " + Instant.ofEpochSecond(epochSeconds)
                    + ", which a node with storage_compatibility_mode CASSANDRA_4 cannot store");
        }
    }
}
