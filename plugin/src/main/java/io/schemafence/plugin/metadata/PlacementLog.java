package io.schemafence.plugin.metadata;

import com.google.common.collect.MapMaker;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.plugin.PlacementHistory;
import io.schemafence.protocol.plugin.TableCreation;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.ReplicationParams;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.listeners.ChangeListener;
import org.apache.cassandra.tcm.ownership.DataPlacements;
import org.jspecify.annotations.Nullable;

/** Follows the local metadata log and keeps the recent changes of placements, Accord tables, fill marks and table IDs. Thread-safe. */
public final class PlacementLog implements ChangeListener, AutoCloseable {
    private static final long MAX_RETAINED_BYTES = 8 << 20;
    private static final int BYTES_PER_NAME = 64;

    private final FillHistory fills = new FillHistory();
    private final CreationHistory creations = new CreationHistory();
    private final PlacementConverter converter = new PlacementConverter();
    private final Map<KeyspaceMetadata, List<ByteString>> accordTablesByKeyspace =
            new MapMaker().weakKeys().makeMap();
    /** Each state by the first epoch at which it is known to hold. No change up to {@code lastEpoch} is missing. */
    private final TreeMap<Long, State> states = new TreeMap<>();

    private long lastEpoch = Long.MIN_VALUE;
    private long lastMovementEpoch;
    private @Nullable DataPlacements lastPlacements;
    private Map<String, ReplicationParams> lastReplication = Map.of();

    private record State(Map<ByteString, List<String>> keyspacesByPlacement, Set<ByteString> accordTableIds) {
        boolean hasMovedKeyspace(State previous) {
            return !Maps.difference(indexPlacements(), previous.indexPlacements())
                    .entriesDiffering()
                    .isEmpty();
        }

        private Map<String, ByteString> indexPlacements() {
            Map<String, ByteString> placements = new HashMap<>();
            keyspacesByPlacement.forEach((placement, names) -> names.forEach(name -> placements.put(name, placement)));
            return placements;
        }

        long estimateBytes() {
            return (long) BYTES_PER_NAME * accordTableIds.size()
                    + keyspacesByPlacement.entrySet().stream()
                            .mapToLong(entry -> entry.getKey().size()
                                    + (long) BYTES_PER_NAME * entry.getValue().size())
                            .sum();
        }
    }

    private PlacementLog() {}

    public static PlacementLog start() {
        PlacementLog log = new PlacementLog();
        log.recordMetadata(ClusterMetadata.current());
        ClusterMetadataService.instance().log().addListener(log);
        return log;
    }

    /** Runs before {@code next} is published. A failure must not stop the node's log, and leaves a gap instead. */
    @Override
    public void notifyPreCommit(ClusterMetadata previous, ClusterMetadata next, boolean fromSnapshot) {
        try {
            recordMetadata(previous);
            recordMetadata(next);
        } catch (RuntimeException | LinkageError | AssertionError e) {
            PluginThreads.logFailure("Cannot record the placements of " + next.epoch, e);
        }
    }

    @SuppressWarnings("ReferenceEquality") // Epochs share an unchanged DataPlacements object.
    synchronized void recordMetadata(ClusterMetadata metadata) {
        long epoch = metadata.epoch.getEpoch();
        if (!states.isEmpty() && epoch <= lastEpoch) {
            return;
        }
        fills.recordMetadata(metadata);
        creations.recordMetadata(metadata);
        long firstEpoch = epoch;
        long modifiedEpoch = metadata.placements().lastModified().getEpoch();
        if (states.isEmpty() || (epoch != lastEpoch + 1 && modifiedEpoch > lastEpoch)) {
            // Of the placements in a gap, only the last is known.
            states.clear();
            firstEpoch = Math.min(modifiedEpoch, epoch);
        }
        Map<String, ReplicationParams> replication = metadata.schema.getKeyspaces().stream()
                .collect(Collectors.toMap(keyspace -> keyspace.name, keyspace -> keyspace.params.replication));
        State last = states.isEmpty() ? null : states.lastEntry().getValue();
        State state = new State(
                last != null && metadata.placements() == lastPlacements && replication.equals(lastReplication)
                        ? last.keyspacesByPlacement()
                        : converter.convertPlacements(metadata),
                findAccordTables(metadata));
        if (!state.equals(last)) {
            if (last == null || state.hasMovedKeyspace(last)) {
                lastMovementEpoch = firstEpoch;
            }
            states.put(firstEpoch, state);
            removeOldStates();
        }
        lastEpoch = epoch;
        lastPlacements = metadata.placements();
        lastReplication = replication;
    }

    private void removeOldStates() {
        long retainedBytes =
                states.values().stream().mapToLong(State::estimateBytes).sum();
        while (states.size() > 1 && retainedBytes > MAX_RETAINED_BYTES) {
            retainedBytes -= states.pollFirstEntry().getValue().estimateBytes();
        }
    }

    private Set<ByteString> findAccordTables(ClusterMetadata metadata) {
        Set<ByteString> tableIds = new HashSet<>();
        for (KeyspaceMetadata keyspace : metadata.schema.getKeyspaces()) {
            tableIds.addAll(accordTablesByKeyspace.computeIfAbsent(
                    keyspace,
                    key -> key.tables.stream()
                            .filter(TableMetadata::requiresAccordSupport)
                            .map(table -> SchemaConverter.convertId(table.id))
                            .toList()));
        }
        return tableIds;
    }

    /** Returns the first epoch at which the newest placements are known to have been in force. */
    public synchronized long getLastChangeEpoch() {
        return states.lastKey();
    }

    /** See {@link CreationHistory#listCreations}. */
    synchronized List<TableCreation> listCreations(long previousEpoch, long maxEpoch) {
        return creations.listCreations(previousEpoch, maxEpoch);
    }

    /** Returns a response with the placements, Accord tables and fill marks from {@code fromEpoch} up to {@code metadata}. */
    synchronized CaptureSchemaResponse.Builder describeHistory(long fromEpoch, ClusterMetadata metadata)
            throws IOException {
        recordMetadata(metadata);
        Long firstKey = states.floorKey(fromEpoch);
        Map<ByteString, Long> firstEpochs = new LinkedHashMap<>();
        SetMultimap<ByteString, String> keyspaces =
                MultimapBuilder.hashKeys().treeSetValues().build();
        Set<ByteString> accordTableIds = new HashSet<>();
        states.subMap(firstKey == null ? fromEpoch : firstKey, true, metadata.epoch.getEpoch(), true)
                .forEach((epoch, state) -> {
                    accordTableIds.addAll(state.accordTableIds());
                    state.keyspacesByPlacement().forEach((placement, names) -> {
                        firstEpochs.putIfAbsent(placement, Math.max(epoch, fromEpoch));
                        keyspaces.putAll(placement, names);
                    });
                });
        PlacementHistory.Builder history = PlacementHistory.newBuilder()
                .setComplete(firstKey != null)
                .setUnchangedSinceEpoch(firstKey == null ? fromEpoch : firstKey)
                .setLastMovementEpoch(lastMovementEpoch)
                .addAllNodes(converter.getNodes());
        for (Map.Entry<ByteString, Long> placement : firstEpochs.entrySet()) {
            history.addPlacementsBuilder()
                    .mergeFrom(placement.getKey())
                    .setFirstEpoch(placement.getValue())
                    .addAllKeyspaces(keyspaces.get(placement.getKey()));
        }
        return fills.describeHistory(fromEpoch, CaptureSchemaResponse.newBuilder())
                .setPlacementHistory(history)
                .addAllAccordTableIds(accordTableIds);
    }

    @Override
    public void close() {
        ClusterMetadataService.instance().log().removeListener(this);
    }
}
