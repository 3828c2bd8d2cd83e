package io.schemafence.plugin.replica;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.CrashLedgerFile;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.cassandra.schema.TableId;

/**
 * The ranges in which a crash may have cost this node its last writes, and the peers that kept running through it, its
 * survivors. Peers are keyed by Cassandra's node ID. Does no I/O. Thread-safe. See journal/coverage.md.
 */
final class CrashLedger {
    /** {@code survivorIds} kept running through every crash that has contributed to {@code ranges}. */
    record CrashGap(ImmutableRangeSet<Long> ranges, Set<Integer> survivorIds) {
        CrashGap {
            survivorIds = Set.copyOf(survivorIds);
        }

        private CrashGap addGap(CrashGap other) {
            return new CrashGap(ranges.union(other.ranges), Sets.intersection(survivorIds, other.survivorIds));
        }

        private CrashGap removeSurvivors(Set<Integer> ids) {
            return new CrashGap(ranges, Sets.difference(survivorIds, ids));
        }
    }

    /**
     * A peer's gossip state.
     *
     * @param baseGeneration its first generation since its last crash, or 0 if its plugin has not published that
     * @param shutDown whether it has announced its shutdown
     * @param hasSeenThisProcess whether the state names this node's current generation
     */
    record Peer(
            int generation,
            int baseGeneration,
            int heartbeat,
            boolean alive,
            boolean shutDown,
            boolean hasSeenThisProcess) {
        private boolean hasRunSince(int recordedGeneration) {
            return generation == recordedGeneration || baseGeneration == recordedGeneration;
        }
    }

    private final Map<TableId, CrashGap> gaps = new HashMap<>();
    /** Thousands of tables usually have one gap. */
    private final Interner<CrashGap> interner = Interners.newWeakInterner();

    private final Map<Integer, Integer> firstHeartbeats = new HashMap<>();
    private final Map<Integer, Integer> unconfirmedPeers;
    private Map<Integer, Integer> livePeers;

    CrashLedger(CrashLedgerFile stored) {
        livePeers = stored.getLivePeersMap();
        unconfirmedPeers = new HashMap<>(stored.getUnconfirmedPeersMap());
        for (CrashLedgerFile.Gap group : stored.getGapsList()) {
            CrashGap gap =
                    new CrashGap(TokenRanges.toRangeSet(group.getRangesList()), Set.copyOf(group.getSurvivorIdsList()));
            group.getTableIdsList().forEach(id -> gaps.put(TableId.fromString(id), gap));
        }
    }

    /** Opens gaps for a crash of the previous process. The peers that it last saw alive may turn out to be survivors. */
    synchronized void recordCrash(Map<TableId, ImmutableRangeSet<Long>> rangesByTable) {
        Set.copyOf(Sets.difference(Map.copyOf(unconfirmedPeers).entrySet(), livePeers.entrySet()))
                .forEach(peer -> rejectPeer(peer.getKey()));
        unconfirmedPeers.putAll(livePeers);
        Set<Integer> peerIds = Set.copyOf(livePeers.keySet());
        rangesByTable.forEach((id, ranges) -> {
            CrashGap gap = new CrashGap(ranges, peerIds);
            putGap(id, Optional.ofNullable(gaps.get(id)).map(gap::addGap).orElse(gap));
        });
    }

    /**
     * Decides which peers have survived, and notes the live ones for the next crash.
     *
     * @param isStarting whether gossip may not have marked the running peers as alive yet
     */
    synchronized void observePeers(Map<Integer, Peer> peers, boolean isStarting) {
        Map<Integer, Integer> live = new HashMap<>();
        peers.forEach((id, peer) -> {
            checkSurvival(id, peer);
            Integer previous = livePeers.get(id);
            if (!peer.shutDown() && (peer.alive() || (isStarting && previous != null && peer.hasRunSince(previous)))) {
                live.put(id, peer.baseGeneration() == 0 ? peer.generation() : peer.baseGeneration());
            }
        });
        // A node without a live peer is in no write quorum, so the earlier peers are still those of its last writes.
        if (!live.isEmpty()) {
            livePeers = live;
        }
    }

    synchronized boolean hasUnconfirmedPeers() {
        return !gaps.isEmpty() && !unconfirmedPeers.isEmpty();
    }

    synchronized Set<TableId> getTableIds() {
        return Set.copyOf(gaps.keySet());
    }

    synchronized boolean hasGap(TableId id) {
        return gaps.containsKey(id);
    }

    /** Returns the gaps with their confirmed survivors only. */
    synchronized Map<CrashGap, Set<TableId>> getTableIdsByGap() {
        Map<CrashGap, Set<TableId>> confirmed = new HashMap<>();
        groupTables()
                .forEach((gap, ids) ->
                        confirmed.merge(gap.removeSurvivors(unconfirmedPeers.keySet()), ids, Sets::union));
        return confirmed;
    }

    synchronized void closeRanges(TableId id, RangeSet<Long> ranges) {
        CrashGap gap = gaps.get(id);
        if (gap != null && gap.ranges().asRanges().stream().anyMatch(ranges::intersects)) {
            putGap(id, new CrashGap(gap.ranges().difference(ranges), gap.survivorIds()));
        }
    }

    synchronized CrashLedgerFile.Builder toStored() {
        CrashLedgerFile.Builder stored =
                CrashLedgerFile.newBuilder().putAllLivePeers(livePeers).putAllUnconfirmedPeers(unconfirmedPeers);
        groupTables()
                .forEach((gap, ids) -> stored.addGapsBuilder()
                        .addAllTableIds(ids.stream().map(TableId::toString).toList())
                        .addAllRanges(TokenRanges.toRanges(gap.ranges()))
                        .addAllSurvivorIds(gap.survivorIds()));
        return stored;
    }

    /**
     * Being alive proves nothing: a third node can pass on a state from before the crash, and the peer's next process
     * answers the echo request that marks that state as alive.
     */
    private void checkSurvival(int id, Peer peer) {
        Integer recordedGeneration = unconfirmedPeers.get(id);
        if (recordedGeneration == null) {
            return;
        }
        if (peer.hasRunSince(recordedGeneration)) {
            int firstHeartbeat = firstHeartbeats.computeIfAbsent(id, key -> peer.heartbeat());
            if (peer.hasSeenThisProcess() || peer.heartbeat() != firstHeartbeat) {
                unconfirmedPeers.remove(id);
            }
        } else if (peer.baseGeneration() != 0) {
            rejectPeer(id);
        }
    }

    private void rejectPeer(int peerId) {
        unconfirmedPeers.remove(peerId);
        groupTables().forEach((gap, ids) -> {
            CrashGap remaining = gap.removeSurvivors(Set.of(peerId));
            ids.forEach(id -> gaps.put(id, remaining));
        });
    }

    private IdentityHashMap<CrashGap, Set<TableId>> groupTables() {
        IdentityHashMap<CrashGap, Set<TableId>> groups = new IdentityHashMap<>();
        gaps.forEach(
                (id, gap) -> groups.computeIfAbsent(gap, key -> new HashSet<>()).add(id));
        return groups;
    }

    private void putGap(TableId id, CrashGap gap) {
        if (gap.ranges().isEmpty()) {
            gaps.remove(id);
        } else {
            gaps.put(id, interner.intern(gap));
        }
    }
}
