package io.schemafence.plugin.replica;

import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.plugin.node.ClusterMembers;
import io.schemafence.protocol.fill.FillRecord;
import io.schemafence.protocol.plugin.SourceState;
import io.schemafence.protocol.plugin.WitnessState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.membership.NodeId;

/** Reads the evidence that the replicas from which this node has streamed had no gap. Not thread-safe. */
final class StreamSources {
    /** Bounds the gossip state. Keyspaces that share a bucket inherit each other's gaps. */
    private static final int BUCKET_COUNT = 127;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    /** The total for all sources, which may have restarted seconds ago. */
    private static final int MAX_POLL_COUNT = 100;

    private final Supplier<List<FillRecord>> fillRecords;
    private int pollCount;

    StreamSources(Supplier<List<FillRecord>> fillRecords) {
        this.fillRecords = fillRecords;
    }

    static int computeBucket(String keyspace) {
        return Math.floorMod(keyspace.hashCode(), BUCKET_COUNT);
    }

    /** A repair after {@code prepareEpoch} may have reached the source only after it had streamed its files. */
    static boolean hadGapSince(SourceState source, String keyspace, long prepareEpoch) {
        return source.getLastGapEpochsOrDefault(computeBucket(keyspace), -1) >= prepareEpoch;
    }

    /** Returns empty if {@code source} publishes no state that reflects the metadata log up to {@code minEpoch}. */
    Optional<SourceState> awaitState(InetAddressAndPort source, long minEpoch) {
        while (true) {
            Optional<SourceState> state = Optional.of(DiskWitness.readWitnessState(source))
                    .filter(WitnessState::hasSource)
                    .map(WitnessState::getSource)
                    .filter(published -> published.getCheckedEpoch() >= minEpoch);
            if (state.isPresent() || pollCount++ >= MAX_POLL_COUNT) {
                return state;
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    /** Returns whether a restore of {@code keyspace} has completed without {@code source}, which does not know that. */
    boolean isRestorePending(InetAddressAndPort source, String keyspace, ClusterMetadata metadata) {
        NodeId id = metadata.directory.peerId(source);
        return fillRecords.get().stream()
                .filter(record ->
                        id == null || !record.getFilledHostIdsList().contains(ClusterMembers.getHostId(metadata, id)))
                .flatMap(record -> record.getGroupsList().stream())
                .flatMap(group -> group.getKeyspacesList().stream())
                .anyMatch(tables -> tables.getKeyspace().equals(keyspace));
    }

    /** Returns whether any member has lost data, and so may lack SSTables that the others have marked as repaired. */
    static boolean hasAnyMemberLostData(ClusterMetadata metadata) {
        return metadata.directory.allAddresses().stream()
                .anyMatch(member -> DiskWitness.readWitnessState(member).getHasLostData());
    }
}
