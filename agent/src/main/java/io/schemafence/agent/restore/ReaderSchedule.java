package io.schemafence.agent.restore;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Streams;
import io.schemafence.agent.restore.peer.Peer;
import io.schemafence.agent.restore.plan.TableBatch;
import io.schemafence.protocol.agent.ShuffleSchedule;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A manager's decision about who reads which saved node, and which batches are to be built.
 *
 * @param neededRanges by the index of each active batch, in the order of their builds
 */
record ReaderSchedule(
        long version, Map<HostId, List<Peer>> readers, Map<Integer, ImmutableRangeSet<Long>> neededRanges) {
    static final ReaderSchedule NONE = new ReaderSchedule(0, Map.of(), Map.of());

    static ReaderSchedule fromMessage(ShuffleSchedule schedule) {
        Map<HostId, List<Peer>> readers = new TreeMap<>();
        schedule.getReadersList()
                .forEach(source -> readers.put(
                        HostId.fromBytes(source.getSourceHostId()),
                        Streams.zip(
                                        source.getReaderHostIdsList().stream(),
                                        source.getEndpointsList().stream(),
                                        (hostId, endpoint) -> new Peer(
                                                HostId.fromBytes(hostId),
                                                endpoint,
                                                hostId.equals(schedule.getOwnHostId())))
                                .toList()));
        Map<Integer, ImmutableRangeSet<Long>> neededRanges = new LinkedHashMap<>();
        schedule.getBatchesList()
                .forEach(batch ->
                        neededRanges.put(batch.getBatchIndex(), TokenRanges.toRangeSet(batch.getNeededRangesList())));
        return new ReaderSchedule(schedule.getVersion(), readers, neededRanges);
    }

    Optional<Peer> findReader(HostId source, int batchIndex) {
        List<Peer> peers = readers.getOrDefault(source, List.of());
        return peers.isEmpty() ? Optional.empty() : Optional.of(peers.get(batchIndex % peers.size()));
    }

    /** Returns whether this agent is among the readers of {@code source}. */
    boolean isLocalSource(HostId source) {
        return readers.getOrDefault(source, List.of()).stream().anyMatch(Peer::isLocal);
    }

    List<HostId> listLocalSources() {
        return readers.keySet().stream().filter(this::isLocalSource).toList();
    }

    /** Returns whether one reader has all batches of {@code source}, and builds them for most of the ring. */
    boolean readsMostOf(HostId source) {
        double minTokenCount = SavedSource.MIN_CACHED_FRACTION * TokenRanges.countTokens(TokenRanges.WHOLE_RING);
        return readers.getOrDefault(source, List.of()).size() == 1
                && neededRanges.values().stream().anyMatch(ranges -> TokenRanges.countTokens(ranges) >= minTokenCount);
    }

    /** Returns the builds that this agent must hold, in order, each with its tokens. */
    Map<FragmentBuild.Key, ImmutableRangeSet<Long>> listLocalBuilds(List<TableBatch> batches) {
        List<HostId> sources = listLocalSources();
        Map<FragmentBuild.Key, ImmutableRangeSet<Long>> builds = new LinkedHashMap<>();
        neededRanges.forEach((batchIndex, needed) -> {
            TableBatch batch = batches.get(batchIndex);
            for (HostId source : sources) {
                for (FragmentBuild.Key key : listKeys(source, batch)) {
                    if (key.content() == FragmentBuild.Content.UNINDEXED) {
                        // It stays while another reader has the active slices, because this one gets a later slice.
                        builds.merge(key, needed, ImmutableRangeSet::union);
                    } else if (findReader(source, batchIndex).orElseThrow().isLocal()) {
                        builds.put(key, needed.intersection(batch.ranges()));
                    }
                }
            }
        });
        return builds;
    }

    /** Returns the builds that together hold the rows of {@code source} in {@code batch}. */
    static List<FragmentBuild.Key> listKeys(HostId source, TableBatch batch) {
        return batch.isSlice()
                ? List.of(
                        new FragmentBuild.Key(
                                source, batch.index() - batch.sliceIndex(), FragmentBuild.Content.UNINDEXED),
                        new FragmentBuild.Key(source, batch.index(), FragmentBuild.Content.SSTABLES))
                : List.of(new FragmentBuild.Key(source, batch.index(), FragmentBuild.Content.ALL));
    }
}
