package io.schemafence.plugin.metadata;

import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.ReadBarrierResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.UntypedResultSet;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.exceptions.RequestExecutionException;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.Epoch;
import org.apache.cassandra.tcm.Transformation;
import org.apache.cassandra.tcm.log.Entry;
import org.apache.cassandra.tcm.sequences.ReconfigureCMS;

/**
 * Finds an epoch at or after every acknowledged schema change, without contending with new ones. The majority read
 * intersects the quorum that committed each change. The SERIAL read of that already decided entry proves a live Paxos
 * majority. See journal/schema-barrier.md for the alternatives.
 */
public final class SchemaBarrier {
    static final String SELECT_EPOCH = "SELECT epoch FROM system_cluster_metadata.distributed_metadata_log";

    /** For the read and for the catch-up. Applying one DROP TABLE can take 4 s at 9,000 tables. */
    private static final Duration TIMEOUT = Duration.ofSeconds(7);

    private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(1);

    private static final String SELECT_ENTRY =
            "SELECT entry_id, kind, transformation FROM system_cluster_metadata.distributed_metadata_log WHERE epoch = ?";

    private SchemaBarrier() {}

    /** Returns once this node has applied every epoch that a majority of the CMS had stored before the call. */
    public static void applyAcknowledgedEpochs() throws InterruptedException {
        Set<InetAddressAndPort> members;
        ClusterMetadata metadata = ClusterMetadata.current();
        do {
            members = metadata.fullCMSMembers();
            metadata = awaitDecidedEntry(MajorityEpochRead.readHighestEpoch(members, TIMEOUT));
        } while (!metadata.fullCMSMembers().equals(members));
    }

    public static ReadBarrierResult readBarrier() throws InterruptedException {
        checkCmsStable();
        Set<InetAddressAndPort> members = ClusterMetadata.current().fullCMSMembers();
        long epoch = MajorityEpochRead.readHighestEpoch(members, TIMEOUT);
        try {
            long provenEpoch =
                    getEpoch(QueryProcessor.execute(SELECT_EPOCH + " WHERE epoch = ?", ConsistencyLevel.SERIAL, epoch));
            // Only the metadata at the epoch that was read shows whether these members decide the next entry.
            if (!awaitDecidedEntry(provenEpoch).fullCMSMembers().equals(members)) {
                throw new PluginException(CallStatus.Code.UNAVAILABLE, "The CMS members have changed");
            }
            checkCmsStable();
            return ReadBarrierResult.newBuilder().setEpoch(provenEpoch).build();
        } catch (RequestExecutionException e) {
            throw new PluginException(CallStatus.Code.UNAVAILABLE, "No CMS quorum answered: " + e.getMessage(), e);
        }
    }

    /**
     * A member that fails between committing an entry and replicating it leaves the entry in no reachable node's local
     * log until the next schema change. The entry is decided, so this node may apply it from the distributed log.
     */
    private static ClusterMetadata awaitDecidedEntry(long epoch) {
        try {
            return LogCatchUp.awaitEpoch(epoch, REPLICATION_TIMEOUT);
        } catch (PluginException e) {
            ClusterMetadataService.instance().log().append(List.of(readEntry(epoch)));
            return LogCatchUp.awaitEpoch(epoch, TIMEOUT.minus(REPLICATION_TIMEOUT));
        }
    }

    private static Entry readEntry(long epoch) {
        UntypedResultSet.Row row = QueryProcessor.execute(SELECT_ENTRY, ConsistencyLevel.SERIAL, epoch)
                .one();
        try {
            return new Entry(
                    new Entry.Id(row.getLong("entry_id")),
                    Epoch.create(epoch),
                    Transformation.Kind.fromId(row.getInt("kind")).fromVersionedBytes(row.getBlob("transformation")));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot decode entry " + epoch + " of the metadata log", e);
        }
    }

    /** During a reconfiguration, a change can be committed by fewer nodes than a majority of the members. */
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
