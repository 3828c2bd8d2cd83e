package io.schemafence.plugin.metadata;

import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.ReadBarrierResult;
import java.time.Duration;
import java.util.Set;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.UntypedResultSet;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.exceptions.RequestExecutionException;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.Epoch;
import org.apache.cassandra.tcm.sequences.ReconfigureCMS;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Finds an epoch at or after every acknowledged schema change, without contending with new ones. The majority read
 * intersects the quorum that committed each change. The SERIAL read of that already decided entry proves a live Paxos
 * majority. The intersection holds during a reconfiguration of the CMS, because Paxos sizes its quorums from the members and not from
 * the replication factor. See journal/schema-barrier.md for the alternatives.
 */
public final class SchemaBarrier {
    static final String SELECT_EPOCH = "SELECT epoch FROM system_cluster_metadata.distributed_metadata_log";

    /** For the read and for the catch-up. Applying one DROP TABLE can take 4 s at 9,000 tables. */
    private static final Duration TIMEOUT = Duration.ofSeconds(7);

    private SchemaBarrier() {}

    /** Returns once this node has applied every epoch that a majority of the CMS had stored before the call. */
    public static void applyAcknowledgedEpochs() throws InterruptedException {
        Set<InetAddressAndPort> members;
        ClusterMetadata metadata = ClusterMetadata.current();
        do {
            members = metadata.fullCMSMembers();
            metadata = DecidedMetadata.applyEpoch(MajorityEpochRead.readHighestEpoch(members, TIMEOUT), TIMEOUT);
        } while (!metadata.fullCMSMembers().equals(members));
    }

    public static ReadBarrierResult readBarrier() throws InterruptedException {
        checkLogExists();
        Set<InetAddressAndPort> members = ClusterMetadata.current().fullCMSMembers();
        long epoch = MajorityEpochRead.readHighestEpoch(members, TIMEOUT);
        try {
            long provenEpoch = proveEpoch(epoch, members);
            // Only the metadata at the epoch that was read shows whether these members decide the next entry.
            if (!DecidedMetadata.resolveEpoch(provenEpoch, TIMEOUT, metadata -> {})
                    .fullCMSMembers()
                    .equals(members)) {
                throw new PluginException(CallStatus.Code.UNAVAILABLE, "The CMS members have changed");
            }
            return ReadBarrierResult.newBuilder().setEpoch(provenEpoch).build();
        } catch (RequestExecutionException e) {
            throw new PluginException(CallStatus.Code.UNAVAILABLE, "No CMS quorum answered: " + e.getMessage(), e);
        }
    }

    private static long proveEpoch(long epoch, Set<InetAddressAndPort> members) {
        if (isCmsReconfiguring()) {
            return epoch;
        }
        // A crash can empty a sole member's distributed log. It flushed each entry to its local log before the
        // acknowledgement.
        if (epoch == 0 && members.equals(Set.of(FBUtilities.getBroadcastAddressAndPort()))) {
            return ClusterMetadata.current().epoch.getEpoch();
        }
        return getEpoch(QueryProcessor.execute(SELECT_EPOCH + " WHERE epoch = ?", ConsistencyLevel.SERIAL, epoch));
    }

    /** Each step then runs a Paxos repair, which the ballot of a SERIAL read would delay by a write timeout. */
    private static boolean isCmsReconfiguring() {
        return ClusterMetadata.current().inProgressSequences.contains(ReconfigureCMS.SequenceKey.instance);
    }

    private static void checkLogExists() {
        if (ClusterMetadata.current().epoch.isBefore(Epoch.FIRST)) {
            throw new PluginException(
                    CallStatus.Code.UNAVAILABLE, "The cluster has no metadata log: run nodetool cms initialize");
        }
    }

    private static long getEpoch(UntypedResultSet rows) {
        if (rows.isEmpty()) {
            throw new PluginException(CallStatus.Code.UNAVAILABLE, "The newest entry of the metadata log is missing");
        }
        return rows.one().getLong("epoch");
    }
}
