package io.schemafence.manager.restore.shuffle;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.math.IntMath;
import io.schemafence.protocol.format.RingNode;
import io.schemafence.protocol.id.HostId;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Which agents of one datacenter read each saved node. Batch {@code b} of a source is read by the reader at index {@code b}
 * modulo their count. Equal inputs give an equal assignment, so a manager that takes over keeps the readers. Immutable.
 */
public final class ReaderAssignment {
    /** Each further reader of a source reads its manifest, and the packs at the ends of its batches, again. */
    static final int MAX_READER_COUNT = 4;

    private final Map<HostId, Long> sourceBytes;
    private final ImmutableListMultimap<HostId, HostId> readersBySource;

    private ReaderAssignment(Map<HostId, Long> sourceBytes, ImmutableListMultimap<HostId, HostId> readersBySource) {
        this.sourceBytes = sourceBytes;
        this.readersBySource = readersBySource;
    }

    /** Assigns the sources to the nodes of {@code datacenter} in {@code plannedRing}, or to {@code currentNodes} if it has none. */
    public static ReaderAssignment assignReaders(
            Map<HostId, Long> sourceBytes, List<RingNode> plannedRing, String datacenter, Set<HostId> currentNodes) {
        Set<HostId> planned = plannedRing.stream()
                .filter(node -> node.getDatacenter().equals(datacenter))
                .map(node -> HostId.fromBytes(node.getHostId()))
                .collect(toSet());
        return assignReaders(sourceBytes, planned.isEmpty() ? currentNodes : planned);
    }

    /** Assigns each source, largest first, to the least loaded of {@code nodes}. A node reads its own saved data. */
    static ReaderAssignment assignReaders(Map<HostId, Long> sourceBytes, Set<HostId> nodes) {
        checkArgument(!nodes.isEmpty(), "nodes is empty");
        int readerCount = Math.max(1, Math.min(MAX_READER_COUNT, nodes.size() / Math.max(1, sourceBytes.size())));
        Map<HostId, List<HostId>> readers = new HashMap<>();
        sourceBytes
                .keySet()
                .forEach(source -> readers.put(source, new ArrayList<>(Collections.nCopies(readerCount, source))));
        // Each entry is replaced below, except the first of a source that is one of the nodes.
        Map<HostId, Double> loads = createLoads(nodes);
        readers.forEach((source, list) ->
                loads.computeIfPresent(source, (node, load) -> load + getShare(sourceBytes, source, readerCount)));
        for (HostId source : sortLargestFirst(sourceBytes)) {
            for (int index = nodes.contains(source) ? 1 : 0; index < readerCount; index++) {
                requireNonNull(readers.get(source))
                        .set(index, takeLeastLoaded(loads, getShare(sourceBytes, source, readerCount)));
            }
        }
        return new ReaderAssignment(Map.copyOf(sourceBytes), freezeReaders(readers));
    }

    /**
     * Returns the assignment in which the batches of each reader that is not among {@code nodes} are spread over several of
     * them. Every other batch keeps its reader.
     */
    public ReaderAssignment restrictTo(Set<HostId> nodes) {
        if (nodes.isEmpty() || nodes.containsAll(readersBySource.values())) {
            return this;
        }
        Map<HostId, Double> loads = createLoads(nodes);
        sumByReader(sourceBytes).forEach((reader, bytes) -> loads.replace(reader, bytes));
        Map<HostId, List<HostId>> readers = new HashMap<>();
        for (HostId source : sortLargestFirst(sourceBytes)) {
            List<HostId> previous = getReaders(source);
            int copyCount = nodes.containsAll(previous)
                    ? 1
                    : IntMath.divide(MAX_READER_COUNT, previous.size(), RoundingMode.UP);
            double share = getShare(sourceBytes, source, copyCount * previous.size());
            List<HostId> current = new ArrayList<>();
            for (HostId reader : Iterables.concat(Collections.nCopies(copyCount, previous))) {
                current.add(nodes.contains(reader) ? reader : takeLeastLoaded(loads, share));
            }
            readers.put(source, current);
        }
        return new ReaderAssignment(sourceBytes, freezeReaders(readers));
    }

    /** Returns the sources in the order of their host IDs. */
    public Set<HostId> getSources() {
        return readersBySource.keySet();
    }

    public Set<HostId> listReaders() {
        return new TreeSet<>(readersBySource.values());
    }

    public List<HostId> getReaders(HostId source) {
        return readersBySource.get(source);
    }

    /** Returns, for each reader, its share of the sources' {@code values}. */
    public Map<HostId, Double> sumByReader(Map<HostId, Long> values) {
        Map<HostId, Double> sums = new TreeMap<>();
        readersBySource.forEach((source, reader) ->
                sums.merge(reader, getShare(values, source, getReaders(source).size()), Double::sum));
        return sums;
    }

    /** An empty source counts as one byte, so that such sources are spread too. */
    private static double getShare(Map<HostId, Long> values, HostId source, int readerCount) {
        return (double) Math.max(1, values.getOrDefault(source, 0L)) / readerCount;
    }

    private static Map<HostId, Double> createLoads(Collection<HostId> nodes) {
        Map<HostId, Double> loads = new TreeMap<>();
        nodes.forEach(node -> loads.put(node, 0.0));
        return loads;
    }

    private static HostId takeLeastLoaded(Map<HostId, Double> loads, double addedBytes) {
        HostId node =
                Collections.min(loads.entrySet(), Map.Entry.comparingByValue()).getKey();
        loads.merge(node, addedBytes, Double::sum);
        return node;
    }

    private static List<HostId> sortLargestFirst(Map<HostId, Long> sourceBytes) {
        return sourceBytes.entrySet().stream()
                .sorted(Map.Entry.<HostId, Long>comparingByValue(Comparator.reverseOrder())
                        .thenComparing(Map.Entry.comparingByKey()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static ImmutableListMultimap<HostId, HostId> freezeReaders(Map<HostId, List<HostId>> readers) {
        ImmutableListMultimap.Builder<HostId, HostId> builder = ImmutableListMultimap.builder();
        new TreeMap<>(readers).forEach(builder::putAll);
        return builder.build();
    }
}
