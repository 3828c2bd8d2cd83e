package io.schemafence.manager.simulation;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.agent.ActiveBatch;
import io.schemafence.protocol.agent.ShuffleSchedule;
import io.schemafence.protocol.agent.SourceReaders;
import io.schemafence.protocol.format.ShufflePlan;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/** One agent's part in a shuffle, as a reader and as a target. It follows restore.proto, and keeps nothing across a restart. */
final class TargetShuffle {
    static final long STEP_MILLIS = 500;
    private static final long READER_TIMEOUT_MILLIS = 30_000;

    private record BuildKey(ByteString source, int batchIndex) {}

    final BitSet stagedBatches = new BitSet();
    ShuffleSchedule schedule = ShuffleSchedule.getDefaultInstance();

    private final Map<BuildKey, ImmutableRangeSet<Long>> builds = new HashMap<>();
    private final Map<ByteString, Long> failureTimesMillis = new LinkedHashMap<>();
    private final SimulatedTarget target;
    private final TargetNode node;

    TargetShuffle(SimulatedTarget target, TargetNode node) {
        this.target = target;
        this.node = node;
    }

    List<ByteString> listFailedReaders() {
        long nowMillis = target.environment.scheduler.getTimeMillis();
        return List.copyOf(Maps.filterValues(failureTimesMillis, time -> nowMillis - time >= READER_TIMEOUT_MILLIS)
                .keySet());
    }

    /** Builds one batch of one source, and stages one batch for {@code ranges}. */
    void advanceStep(ImmutableRangeSet<Long> ranges) {
        Map<BuildKey, ImmutableRangeSet<Long>> assigned = new LinkedHashMap<>();
        for (ActiveBatch batch : schedule.getBatchesList()) {
            schedule.getReadersList().stream()
                    .filter(source -> getReader(source, batch).equals(node.hostId.toBytes()))
                    .forEach(source -> assigned.put(
                            new BuildKey(source.getSourceHostId(), batch.getBatchIndex()),
                            TokenRanges.toRangeSet(batch.getNeededRangesList())));
        }
        builds.entrySet()
                .removeIf(build -> !assigned.containsKey(build.getKey())
                        || !build.getValue().enclosesAll(assigned.get(build.getKey())));
        assigned.keySet().stream()
                .filter(key -> !builds.containsKey(key))
                .findFirst()
                .ifPresent(key -> {
                    builds.put(key, assigned.get(key));
                    target.environment.incrementCount("built batch");
                });
        target.maxHeldBatchCount = Math.max(target.maxHeldBatchCount, schedule.getBatchesCount());
        Set<ByteString> unreachable = new LinkedHashSet<>();
        schedule.getBatchesList().stream()
                .filter(batch -> !stagedBatches.get(batch.getBatchIndex())
                        && TokenRanges.toRangeSet(batch.getNeededRangesList()).enclosesAll(ranges))
                .findFirst()
                .filter(batch -> schedule.getReadersList().stream()
                                .filter(source -> !fetchFragments(source, batch, ranges, unreachable))
                                .count()
                        == 0)
                .ifPresent(batch -> stagedBatches.set(batch.getBatchIndex()));
        failureTimesMillis.keySet().retainAll(unreachable);
        unreachable.forEach(
                reader -> failureTimesMillis.putIfAbsent(reader, target.environment.scheduler.getTimeMillis()));
    }

    private boolean fetchFragments(
            SourceReaders source, ActiveBatch batch, ImmutableRangeSet<Long> ranges, Set<ByteString> unreachable) {
        HostId readerId = HostId.fromBytes(getReader(source, batch));
        TargetNode reader = target.allNodes.get((int) readerId.value().getLeastSignificantBits() - 1);
        if (!reader.running
                || reader.agentPaused
                || reader.peerPortClosed
                || (node.peersUnreachable && !reader.equals(node))) {
            unreachable.add(readerId.toBytes());
            return false;
        }
        ImmutableRangeSet<Long> built =
                reader.shuffle.builds.get(new BuildKey(source.getSourceHostId(), batch.getBatchIndex()));
        return built != null && built.enclosesAll(ranges);
    }

    private static ByteString getReader(SourceReaders source, ActiveBatch batch) {
        return source.getReaderHostIds(batch.getBatchIndex() % source.getReaderHostIdsCount());
    }

    /** Returns the plan for equal batches of equal sources, of which {@code windowBatchCount} can be active. */
    static ShufflePlan createPlan(int sourceCount, int batchCount, int windowBatchCount) {
        ShufflePlan.Builder plan = ShufflePlan.newBuilder().setWindowBytes(windowBatchCount);
        IntStream.range(0, batchCount)
                .forEach(index -> plan.addBatchesBuilder()
                        .setSliceIndex(index)
                        .setSliceCount(batchCount)
                        .setNodeBytes(1));
        IntStream.range(0, sourceCount)
                .forEach(index -> plan.putSourceBytes(new HostId(new UUID(8, index)).toString(), batchCount));
        return plan.build();
    }
}
