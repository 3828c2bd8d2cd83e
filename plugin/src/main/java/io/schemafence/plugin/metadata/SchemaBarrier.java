package io.schemafence.plugin.metadata;

import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.ReadBarrierResult;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.UntypedResultSet;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.exceptions.RequestExecutionException;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.Epoch;
import org.apache.cassandra.tcm.sequences.ReconfigureCMS;

/**
 * Finds an epoch at or after every acknowledged schema change, without contending with new ones. The QUORUM read
 * intersects the quorum that committed each change. The SERIAL read of that already decided entry proves a live Paxos
 * majority. See journal/schema-barrier.md for the alternatives.
 */
public final class SchemaBarrier {
    private static final String SELECT_EPOCH = "SELECT epoch FROM system_cluster_metadata.distributed_metadata_log";

    private SchemaBarrier() {}

    public static ReadBarrierResult readBarrier() {
        checkCmsStable();
        try {
            // The table's partitioner puts the highest epoch first.
            long epoch = getEpoch(QueryProcessor.execute(SELECT_EPOCH + " LIMIT 1", ConsistencyLevel.QUORUM));
            long provenEpoch =
                    getEpoch(QueryProcessor.execute(SELECT_EPOCH + " WHERE epoch = ?", ConsistencyLevel.SERIAL, epoch));
            checkCmsStable();
            return ReadBarrierResult.newBuilder().setEpoch(provenEpoch).build();
        } catch (RequestExecutionException e) {
            throw new PluginException(CallStatus.Code.UNAVAILABLE, "No CMS quorum answered: " + e.getMessage(), e);
        }
    }

    /** During a reconfiguration, QUORUM is sized from a replication factor that the members do not match yet. */
    static boolean isCmsReconfiguring(ClusterMetadata metadata) {
        return metadata.inProgressSequences.contains(ReconfigureCMS.SequenceKey.instance);
    }

    private static void checkCmsStable() {
        ClusterMetadata metadata = ClusterMetadata.current();
        if (metadata.epoch.isBefore(Epoch.FIRST)) {
            throw new PluginException(
                    CallStatus.Code.UNAVAILABLE, "The cluster has no metadata log: run nodetool cms initialize");
        }
        if (isCmsReconfiguring(metadata)) {
            throw new PluginException(CallStatus.Code.UNAVAILABLE, "The CMS is being reconfigured");
        }
    }

    private static long getEpoch(UntypedResultSet rows) {
        if (rows.isEmpty()) {
            throw new PluginException(CallStatus.Code.UNAVAILABLE, "The newest entry of the metadata log is missing");
        }
        return rows.one().getLong("epoch");
    }
}
