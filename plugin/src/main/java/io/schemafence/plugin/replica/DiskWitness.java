package io.schemafence.plugin.replica;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.schemafence.plugin.node.ClusterMembers;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.plugin.DiskMark;
import io.schemafence.protocol.plugin.DiskMarks;
import io.schemafence.protocol.plugin.SourceState;
import io.schemafence.protocol.plugin.WitnessState;
import io.schemafence.protocol.plugin.WitnessedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.cassandra.gms.ApplicationState;
import org.apache.cassandra.gms.EndpointState;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.gms.VersionedValue;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.membership.NodeId;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Detects that the node's disk was replaced by an older or empty one. Each node publishes its durable marks by gossip,
 * and its witnesses publish the last marks of its ended runs back. Nothing on a disk can reveal its own rollback, and
 * gossip reaches a witness whose agent is down. See journal/data-gaps.md.
 */
final class DiskWitness implements AutoCloseable {
    /** Cassandra passes these two padding states on without reading them. */
    private static final ApplicationState MARK_STATE = ApplicationState.X9;

    private static final ApplicationState WITNESS_STATE = ApplicationState.X10;
    /** Bounds a node's gossip state, whatever the size of the cluster. */
    private static final int WITNESS_COUNT = 8;

    private static final int MAX_GENERATION_COUNT = 3;
    /** How long to wait for a witness that is down or has no plugin. */
    private static final Duration ABSENT_WITNESS_TIMEOUT = Duration.ofSeconds(10);

    private final long startNanos = System.nanoTime();
    private final DiskHistory history;
    private final GapLedger ledger;
    private volatile boolean confirmed;

    DiskWitness(DiskHistory history, GapLedger ledger) {
        this.history = history;
        this.ledger = ledger;
    }

    long getRunId() {
        return history.getRunId();
    }

    /** Returns whether the marks of this node's witnesses have been compared with its disk. */
    boolean isConfirmed() {
        return confirmed;
    }

    /** Returns the empty message for a node whose plugin has published none. */
    static WitnessState readWitnessState(InetAddressAndPort peer) {
        return readState(getGossipState(peer), WITNESS_STATE, WitnessState.parser())
                .orElse(WitnessState.getDefaultInstance());
    }

    void publishMark() throws IOException {
        publishState(MARK_STATE, history.advanceCounter());
    }

    /** Records the current marks of the nodes that this one witnesses, and publishes those of their ended runs with {@code source}. */
    void witnessPeers(ClusterMetadata metadata, Optional<SourceState> source) {
        Map<Integer, WitnessedNode> peers = new TreeMap<>();
        WitnessState.Builder published = WitnessState.newBuilder().setHasLostData(ledger.hasUnloggedGap());
        for (NodeId peer : selectNeighbors(metadata, Comparator.naturalOrder())) {
            WitnessedNode witnessed = addCurrentMark(
                    history.getPeers().getOrDefault(peer.id(), WitnessedNode.getDefaultInstance()),
                    getGossipState(metadata.directory.endpoint(peer)));
            peers.put(peer.id(), witnessed);
            published.putPeers(
                    peer.id(),
                    witnessed.toBuilder().removeMarks(witnessed.getGeneration()).build());
        }
        history.setPeers(peers);
        source.ifPresent(published::setSource);
        publishState(WITNESS_STATE, published.build());
    }

    /** Records a gap in every table if a witness has seen a mark that the disk lacks. */
    void checkOwnDisk(ClusterMetadata metadata) throws IOException {
        int generation = getGeneration(getGossipState(FBUtilities.getBroadcastAddressAndPort()));
        boolean awaitsAbsentWitness = System.nanoTime() - startNanos < ABSENT_WITNESS_TIMEOUT.toNanos();
        boolean isAnyPending = false;
        for (NodeId witness : selectNeighbors(metadata, Comparator.reverseOrder())) {
            InetAddressAndPort endpoint = metadata.directory.endpoint(witness);
            Optional<WitnessedNode> witnessed = readState(
                            getGossipState(endpoint), WITNESS_STATE, WitnessState.parser())
                    .map(state -> state.getPeersMap().get(metadata.myNodeId().id()));
            for (DiskMark mark : witnessed
                    .orElse(WitnessedNode.getDefaultInstance())
                    .getMarksMap()
                    .values()) {
                if (!DiskMarks.contains(history.getMarks(), mark)) {
                    ledger.recordDiskLoss(DataGap.Cause.DISK_ROLLED_BACK);
                    history.adoptMark(mark);
                }
            }
            isAnyPending |=
                    witnessed.filter(node -> node.getGeneration() == generation).isEmpty()
                            && (awaitsAbsentWitness || (witnessed.isPresent() && ClusterMembers.isAlive(endpoint)));
        }
        if (!isAnyPending) {
            confirmed = true;
        }
    }

    private static WitnessedNode addCurrentMark(WitnessedNode known, Optional<EndpointState> state) {
        int generation = getGeneration(state);
        TreeMap<Integer, DiskMark> marks = new TreeMap<>(known.getMarksMap());
        readState(state, MARK_STATE, DiskMark.parser()).ifPresent(mark -> {
            if (!marks.containsKey(generation) && marks.size() == MAX_GENERATION_COUNT) {
                marks.pollFirstEntry();
            }
            marks.put(generation, mark);
        });
        return WitnessedNode.newBuilder()
                .setGeneration(generation)
                .putAllMarks(marks)
                .build();
    }

    /** Returns the members that follow this node in the cyclic {@code order} of node IDs. */
    private static List<NodeId> selectNeighbors(ClusterMetadata metadata, Comparator<NodeId> order) {
        TreeSet<NodeId> members = new TreeSet<>(order);
        ClusterMembers.streamMemberIds(metadata).forEach(members::add);
        NodeId self = metadata.myNodeId();
        return Stream.concat(members.tailSet(self, false).stream(), members.headSet(self, false).stream())
                .limit(WITNESS_COUNT)
                .toList();
    }

    static Optional<EndpointState> getGossipState(InetAddressAndPort endpoint) {
        return Optional.ofNullable(Gossiper.instance.getEndpointStateForEndpoint(endpoint));
    }

    private static int getGeneration(Optional<EndpointState> state) {
        return state.map(present -> present.getHeartBeatState().getGeneration()).orElse(0);
    }

    private static Optional<String> readText(Optional<EndpointState> state, ApplicationState key) {
        return state.map(present -> present.getApplicationState(key)).map(value -> value.value);
    }

    /** Returns empty too for a value that other software has published. */
    private static <T> Optional<T> readState(Optional<EndpointState> state, ApplicationState key, Parser<T> parser) {
        return readText(state, key).flatMap(text -> {
            try {
                return Optional.of(parser.parseFrom(Base64.getDecoder().decode(text)));
            } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
                return Optional.empty();
            }
        });
    }

    private static void publishState(ApplicationState key, MessageLite message) {
        String text = Base64.getEncoder().encodeToString(message.toByteArray());
        if (!readText(getGossipState(FBUtilities.getBroadcastAddressAndPort()), key)
                .equals(Optional.of(text))) {
            // Gossiper assigns the version.
            Gossiper.instance.addLocalApplicationState(key, VersionedValue.unsafeMakeVersionedValue(text, 0));
        }
    }

    /** Tells the peers not to wait for this witness. */
    @Override
    public void close() {
        publishState(WITNESS_STATE, WitnessState.getDefaultInstance());
    }
}
