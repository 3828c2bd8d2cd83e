package io.schemafence.plugin.metadata;

import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import java.time.Duration;
import java.util.Set;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.Epoch;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Finds an epoch at or after every acknowledged schema change, without contending with new ones. A read from a majority of
 * the CMS intersects the quorum that committed each change. That holds during a reconfiguration of the CMS, because Paxos
 * sizes its quorums from the members and not from the replication factor. See journal/schema-barrier.md for the alternatives.
 */
public final class SchemaBarrier {
    /** For the read and for the catch-up. Applying one DROP TABLE can take 4 s at 9,000 tables. */
    private static final Duration TIMEOUT = Duration.ofSeconds(7);

    private interface EpochResolver {
        ClusterMetadata resolveEpoch(long epoch, Duration timeout) throws InterruptedException;
    }

    private SchemaBarrier() {}

    /** Returns once this node has applied every epoch that a majority of the CMS had stored before the call. */
    public static void applyAcknowledgedEpochs() throws InterruptedException {
        followMembers(DecidedMetadata::applyEpoch);
    }

    /** Returns a metadata with every schema change that was acknowledged before the call, which the node may not have applied. */
    public static ClusterMetadata resolveAcknowledgedMetadata() throws InterruptedException {
        DecidedMetadata decided = new DecidedMetadata(metadata -> {});
        return followMembers(decided::resolveEpoch);
    }

    private static ClusterMetadata followMembers(EpochResolver resolver) throws InterruptedException {
        Set<InetAddressAndPort> members;
        ClusterMetadata metadata = ClusterMetadata.current();
        do {
            members = metadata.fullCMSMembers();
            metadata = resolver.resolveEpoch(DistributedLog.readHighestEpoch(members, TIMEOUT), TIMEOUT);
        } while (!metadata.fullCMSMembers().equals(members));
        return metadata;
    }

    /** Returns an epoch at or after every schema change that was acknowledged before the call. */
    static long readBarrier(DecidedMetadata decided) throws InterruptedException {
        ClusterMetadata published = ClusterMetadata.current();
        if (published.epoch.isBefore(Epoch.FIRST)) {
            throw new PluginException(
                    CallStatus.Code.UNAVAILABLE, "The cluster has no metadata log: run nodetool cms initialize");
        }
        Set<InetAddressAndPort> members = published.fullCMSMembers();
        long highestEpoch = DistributedLog.readHighestEpoch(members, TIMEOUT);
        long epoch = highestEpoch > 0 ? highestEpoch : getEpochOfEmptyLog(members);
        // Only the metadata at the epoch that was read shows whether these members decide the next entry.
        if (!decided.resolveEpoch(epoch, TIMEOUT).fullCMSMembers().equals(members)) {
            throw new PluginException(CallStatus.Code.UNAVAILABLE, "The CMS members have changed");
        }
        return epoch;
    }

    /** A crash can empty a sole member's distributed log. It flushed each entry to its local log before the acknowledgement. */
    private static long getEpochOfEmptyLog(Set<InetAddressAndPort> members) {
        if (!members.equals(Set.of(FBUtilities.getBroadcastAddressAndPort()))) {
            throw new PluginException(CallStatus.Code.UNAVAILABLE, "The newest entry of the metadata log is missing");
        }
        return ClusterMetadata.current().epoch.getEpoch();
    }
}
