package io.schemafence.manager.restore.shuffle;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Maps;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.schemafence.protocol.agent.ActiveBatch;
import io.schemafence.protocol.format.RestoreBatch;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides which batches the readers of one datacenter hold. It activates the batches that some node lacks in cyclic order,
 * within a window of bytes, and retires each once the nodes for which it was activated no longer need it. Its only inputs are
 * the nodes' reports, so another manager can take over at any time. A wrong schedule costs time, and no row: each node checks
 * that the fragments cover its ranges. Not thread-safe.
 */
public final class ShuffleScheduler {
    /** Readers and targets each work on two batches at a time. */
    static final int MIN_ACTIVE_BATCH_COUNT = 3;

    /** A node that the restore waits for, with all tokens that it loads and the indexes of the batches that it has staged. */
    public record Target(ImmutableRangeSet<Long> ranges, BitSet stagedBatches) {}

    /** {@code awaitedNodes} has the ranges that each node had when they were last found within {@code ranges}. */
    private record Activation(
            ActiveBatch message, ImmutableRangeSet<Long> ranges, Map<HostId, ImmutableRangeSet<Long>> awaitedNodes) {}

    private final Map<Integer, Activation> activations = new LinkedHashMap<>();
    private final List<RestoreBatch> batches;
    private final long windowBytes;

    private int nextIndex;

    /** Creates a scheduler. The {@code node_bytes} of more than three active batches add up to at most {@code windowBytes}. */
    public ShuffleScheduler(List<RestoreBatch> batches, long windowBytes) {
        this.batches = batches;
        this.windowBytes = windowBytes;
    }

    /** Applies the current state of all {@code targets}, and returns the active batches in the order of their activation. */
    public List<ActiveBatch> updateBatches(Map<HostId, Target> targets) {
        BitSet waiting = findLackedBatches(targets);
        activations.keySet().forEach(waiting::clear);
        boolean isWindowNeeded = !waiting.isEmpty();
        activations.values().removeIf(activation -> {
            removeFinishedNodes(activation, targets);
            if (activation.awaitedNodes().isEmpty() && !isWindowNeeded) {
                addLateNodes(activation, targets);
            }
            return activation.awaitedNodes().isEmpty();
        });
        activateBatches(targets);
        return activations.values().stream().map(Activation::message).toList();
    }

    private BitSet findLackedBatches(Map<HostId, Target> targets) {
        BitSet lacked = new BitSet();
        lacked.set(0, batches.size());
        targets.values().forEach(target -> lacked.and(target.stagedBatches()));
        lacked.flip(0, batches.size());
        return lacked;
    }

    private static void removeFinishedNodes(Activation activation, Map<HostId, Target> targets) {
        activation.awaitedNodes().entrySet().removeIf(node -> {
            Target target = targets.get(node.getKey());
            return target == null
                    || target.stagedBatches().get(activation.message().getBatchIndex())
                    || !(target.ranges().equals(node.getValue())
                            || activation.ranges().enclosesAll(target.ranges()));
        });
    }

    /** A batch that would be activated again at once stays, because its readers would read the same bytes. */
    private static void addLateNodes(Activation activation, Map<HostId, Target> targets) {
        selectLackingNodes(activation.message().getBatchIndex(), targets).forEach((hostId, ranges) -> {
            if (activation.ranges().enclosesAll(ranges)) {
                activation.awaitedNodes().put(hostId, ranges);
            }
        });
    }

    private void activateBatches(Map<HostId, Target> targets) {
        BitSet waiting = findLackedBatches(targets);
        activations.keySet().forEach(waiting::clear);
        long activeBytes = activations.keySet().stream()
                .mapToLong(index -> batches.get(index).getNodeBytes())
                .sum();
        Map<Set<HostId>, ImmutableRangeSet<Long>> rangesByNodes = new HashMap<>();
        while (!waiting.isEmpty()) {
            int index = waiting.nextSetBit(waiting.length() > nextIndex ? nextIndex : 0);
            activeBytes += batches.get(index).getNodeBytes();
            if (activations.size() >= MIN_ACTIVE_BATCH_COUNT && activeBytes > windowBytes) {
                return;
            }
            Map<HostId, ImmutableRangeSet<Long>> nodes = selectLackingNodes(index, targets);
            ImmutableRangeSet<Long> ranges =
                    rangesByNodes.computeIfAbsent(Set.copyOf(nodes.keySet()), unused -> uniteRanges(nodes));
            ActiveBatch message = ActiveBatch.newBuilder()
                    .setBatchIndex(index)
                    .addAllNeededRanges(TokenRanges.toRanges(ranges))
                    .build();
            activations.put(index, new Activation(message, ranges, nodes));
            waiting.clear(index);
            nextIndex = index + 1;
        }
    }

    private static Map<HostId, ImmutableRangeSet<Long>> selectLackingNodes(int index, Map<HostId, Target> targets) {
        return new HashMap<>(Maps.transformValues(
                Maps.filterValues(targets, target -> !target.stagedBatches().get(index)), Target::ranges));
    }

    private static ImmutableRangeSet<Long> uniteRanges(Map<HostId, ImmutableRangeSet<Long>> nodes) {
        RangeSet<Long> union = TreeRangeSet.create();
        nodes.values().forEach(union::addAll);
        return ImmutableRangeSet.copyOf(union);
    }
}
