package io.schemafence.manager.restore.estimate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeMap;
import com.google.protobuf.ByteString;
import io.schemafence.manager.restore.ring.Ring;
import io.schemafence.protocol.agent.SizeRatios;
import io.schemafence.protocol.agent.SourceDescription;
import io.schemafence.protocol.agent.TableLocation;
import io.schemafence.protocol.format.KeyspaceOwnership;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The descriptions of a backup's saved nodes, added up. Its memory grows with nodes plus tables. Not thread-safe. */
final class SourceSizes {
    /** A saved table that is restored, or a view that is built again. */
    record Table(String sourceKeyspace, String targetKeyspace, TableDefinition definition) {
        TableId getId() {
            return TableId.fromBytes(definition.getId());
        }
    }

    /**
     * What one target node loads, if no row is overwritten.
     *
     * @param bytesByRanges for the node's ranges of each replication
     * @param sources the saved nodes that have some of those rows
     */
    record NodeLoad(Map<ImmutableRangeSet<Long>, Double> bytesByRanges, Set<HostId> sources) {
        long getBytes(double sizeRatio) {
            return Math.round(sizeRatio
                    * bytesByRanges.values().stream()
                            .mapToDouble(Double::doubleValue)
                            .sum());
        }
    }

    /** Keyspaces that share their replicas, both in the backup and in the target. */
    private static final class Group {
        final Map<HostId, Double> restoredBytes = new HashMap<>();
        final Map<HostId, ImmutableRangeSet<Long>> sourceRanges;
        final Map<HostId, ImmutableRangeSet<Long>> targetRanges;

        Group(Map<HostId, ImmutableRangeSet<Long>> sourceRanges, Map<HostId, ImmutableRangeSet<Long>> targetRanges) {
            this.sourceRanges = sourceRanges;
            this.targetRanges = targetRanges;
        }
    }

    private final Map<String, Map<HostId, ImmutableRangeSet<Long>>> rangesByKeyspace = new HashMap<>();
    private final Map<HostId, ImmutableRangeSet<Long>> wholeRings = new TreeMap<>();
    private final Map<HostId, Long> sourceBytes = new TreeMap<>();
    private final Map<HostId, Long> downloadBytes = new TreeMap<>();
    private final Map<ByteString, SourceDescription.LogSort> largestLogSorts = new HashMap<>();
    private final Map<ByteString, DoubleSummaryStatistics> expiredFractions = new HashMap<>();
    private final List<TableLocation> locations = new ArrayList<>();
    private final List<Group> groupOfTable = new ArrayList<>();
    private final List<Table> tables;
    private final long[] maxTableBytes;
    private long maxRestoredBytes;

    SourceSizes(RootManifest root, List<Table> tables, Ring ring) {
        this.tables = tables;
        maxTableBytes = new long[tables.size()];
        root.getNodesList()
                .forEach(node -> wholeRings.put(HostId.fromBytes(node.getNode().getHostId()), TokenRanges.WHOLE_RING));
        Stream.concat(
                        wholeRings.keySet().stream(),
                        root.getRoleCopiesList().stream().map(copy -> HostId.fromBytes(copy.getHostId())))
                .forEach(hostId -> sourceBytes.put(hostId, 0L));
        for (KeyspaceOwnership ownership : root.getOwnershipList()) {
            Map<HostId, ImmutableRangeSet<Long>> ranges = new TreeMap<>();
            ownership
                    .getNodesList()
                    .forEach(node -> ranges.put(
                            HostId.fromBytes(node.getHostId()), TokenRanges.toRangeSet(node.getRangesList())));
            ranges.keySet().retainAll(wholeRings.keySet());
            ranges.values().removeIf(ImmutableRangeSet::isEmpty);
            ownership.getKeyspacesList().forEach(keyspace -> rangesByKeyspace.put(keyspace, ranges));
        }
        IdentityHashMap<Object, IdentityHashMap<Object, Group>> groups = new IdentityHashMap<>();
        for (Table table : tables) {
            Map<HostId, ImmutableRangeSet<Long>> saved = getSavedRanges(table.sourceKeyspace());
            Map<HostId, ImmutableRangeSet<Long>> planned = ring.getRangesByNode(table.targetKeyspace());
            groupOfTable.add(groups.computeIfAbsent(saved, unused -> new IdentityHashMap<>())
                    .computeIfAbsent(planned, unused -> new Group(saved, planned)));
        }
    }

    /** Returns the saved replicas of {@code keyspace}. If the backup does not know its placement, each has the whole ring. */
    Map<HostId, ImmutableRangeSet<Long>> getSavedRanges(String keyspace) {
        return rangesByKeyspace.getOrDefault(keyspace, wholeRings);
    }

    /** Returns all tokens of each saved node that replicates some of the tables. */
    Map<HostId, ImmutableRangeSet<Long>> uniteSavedRanges() {
        Map<HostId, ImmutableRangeSet<Long>> united = new TreeMap<>();
        listGroups()
                .forEach(group -> group.sourceRanges.forEach(
                        (hostId, ranges) -> united.merge(hostId, ranges, ImmutableRangeSet::union)));
        return united;
    }

    /** Adds a description whose {@code table_bytes} are parallel to the tables. */
    void addDescription(HostId source, SourceDescription description) {
        double savedBytes = (double) description.getTableBytesList().stream()
                .mapToLong(Long::longValue)
                .sum();
        for (int index = 0; index < tables.size(); index++) {
            long bytes = description.getTableBytes(index);
            if (bytes > 0) {
                groupOfTable
                        .get(index)
                        .restoredBytes
                        .merge(
                                source,
                                (double) description.getRestoredBytes() * (double) bytes / savedBytes,
                                Double::sum);
            }
            if (!tables.get(index).definition().hasView()) {
                maxTableBytes[index] = Math.max(maxTableBytes[index], bytes);
                sourceBytes.merge(source, bytes, Long::sum);
            }
        }
        locations.addAll(description.getLocationsList());
        downloadBytes.put(source, description.getDownloadBytes());
        maxRestoredBytes = Math.max(maxRestoredBytes, description.getRestoredBytes());
        description
                .getLogSortsList()
                .forEach(sort -> largestLogSorts.merge(
                        sort.getSourceTableId(),
                        sort,
                        BinaryOperator.maxBy(Comparator.comparingLong(SourceDescription.LogSort::getRequiredBytes))));
        description
                .getExpiredRowsList()
                .forEach(rows -> expiredFractions
                        .computeIfAbsent(rows.getSourceTableId(), unused -> new DoubleSummaryStatistics())
                        .accept(rows.getFraction()));
    }

    /** Returns the bytes of the restored tables on each saved node, and 0 for each role copy. */
    Map<HostId, Long> getSourceBytes() {
        return sourceBytes;
    }

    List<TableLocation> getLocations() {
        return locations;
    }

    Map<HostId, Long> getDownloadBytes() {
        return downloadBytes;
    }

    /** Returns the largest restored size of one saved node's rows. */
    long getMaxRestoredBytes() {
        return maxRestoredBytes;
    }

    /** Returns, for each table that is no view, the most bytes that one saved node has of it. */
    NavigableMap<TableId, Long> getMaxTableBytes() {
        NavigableMap<TableId, Long> bytes = new TreeMap<>();
        IntStream.range(0, tables.size())
                .filter(index -> !tables.get(index).definition().hasView())
                .forEach(index -> bytes.put(tables.get(index).getId(), maxTableBytes[index]));
        return bytes;
    }

    Optional<Double> findExpiredFraction(ByteString sourceTableId) {
        return Optional.ofNullable(expiredFractions.get(sourceTableId)).map(DoubleSummaryStatistics::getAverage);
    }

    /** Returns the most that the sort of one saved node's log needs beyond its SSTables. Overwrites shrink only those. */
    long computeLogSortBytes(SizeRatios ratios) {
        return largestLogSorts.values().stream()
                .mapToLong(sort -> sort.getRequiredBytes()
                        - Math.round((double) sort.getExpectedBytes()
                                * ratios.getTableRatiosOrDefault(
                                        TableId.fromBytes(sort.getSourceTableId())
                                                .toString(),
                                        1)))
                .reduce(0, Math::max);
    }

    /**
     * Returns the load of each target replica. Each token weighs the mean of what its saved replicas have per token.
     *
     * @param onlySources as in {@code RestorePlan}
     */
    Map<HostId, NodeLoad> estimateLoads(Map<String, String> onlySources) {
        Map<HostId, NodeLoad> loads = new TreeMap<>();
        for (Group group : listGroups()) {
            RangeMap<Long, Set<HostId>> sourcesByToken = TreeRangeMap.create();
            Map<HostId, Double> bytesPerToken = new HashMap<>();
            group.sourceRanges.forEach((source, ranges) -> {
                bytesPerToken.put(
                        source, group.restoredBytes.getOrDefault(source, 0.0) / TokenRanges.countTokens(ranges));
                ranges.asRanges()
                        .forEach(range -> sourcesByToken.merge(
                                range,
                                Set.of(source),
                                (first, second) -> Sets.union(first, requireNonNull(second))
                                        .immutableCopy()));
            });
            group.targetRanges.forEach((target, ranges) -> {
                NodeLoad load =
                        loads.computeIfAbsent(target, unused -> new NodeLoad(new LinkedHashMap<>(), new TreeSet<>()));
                Optional<HostId> onlySource =
                        Optional.ofNullable(onlySources.get(target.toString())).map(HostId::parse);
                load.bytesByRanges().putIfAbsent(ranges, 0.0);
                for (Range<Long> range : ranges.asRanges()) {
                    sourcesByToken.subRangeMap(range).asMapOfRanges().forEach((tokens, replicas) -> {
                        Set<HostId> sources = onlySource
                                .filter(replicas::contains)
                                .map(Set::of)
                                .orElse(replicas);
                        double meanBytes = sources.stream()
                                .mapToDouble(source -> requireNonNull(bytesPerToken.get(source)))
                                .average()
                                .orElseThrow();
                        load.bytesByRanges().merge(ranges, meanBytes * TokenRanges.countTokens(tokens), Double::sum);
                        load.sources().addAll(sources);
                    });
                }
            });
        }
        return loads;
    }

    private List<Group> listGroups() {
        return groupOfTable.stream().distinct().toList();
    }
}
