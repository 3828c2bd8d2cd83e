package io.schemafence.plugin.ddl;

import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.UntypedResultSet;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.exceptions.RequestExecutionException;
import org.apache.cassandra.schema.DistributedMetadataLogKeyspace;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.tcm.Epoch;
import org.apache.cassandra.tcm.log.Entry;

/**
 * Reads the metadata log at a quorum of the CMS without deserializing an entry, which takes a second for a bulk entry of
 * thousands of tables. The queries select every column, because the read repair of a narrower one leaves rows that Cassandra
 * cannot read.
 */
final class StoredEntries {
    private static final String SELECT = "SELECT * FROM %s.%s WHERE "
            .formatted(SchemaConstants.METADATA_KEYSPACE_NAME, DistributedMetadataLogKeyspace.TABLE_NAME);

    private StoredEntries() {}

    /** Returns false if that is unknown. */
    static boolean isCommitted(Entry entry) {
        try {
            UntypedResultSet rows =
                    QueryProcessor.execute(SELECT + "epoch = ?", ConsistencyLevel.QUORUM, entry.epoch.getEpoch());
            return !rows.isEmpty() && rows.one().has("entry_id") && rows.one().getLong("entry_id") == entry.id.entryId;
        } catch (RequestExecutionException e) {
            return false;
        }
    }

    /** Returns whether no entry after {@code epoch} has been acknowledged, and false if that is unknown. */
    static boolean isNewest(Epoch epoch) {
        try {
            // The table's partitioner reverses the order of epochs.
            return QueryProcessor.execute(
                            SELECT + "token(epoch) <= token(?) LIMIT 1", ConsistencyLevel.QUORUM, epoch.getEpoch() + 1)
                    .isEmpty();
        } catch (RequestExecutionException e) {
            return false;
        }
    }
}
