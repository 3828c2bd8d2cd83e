package io.schemafence.plugin.seal;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.schemafence.plugin.base.TableGenerations;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.plugin.transaction.TransactionFinisher;
import io.schemafence.protocol.log.SealedSstable;
import io.schemafence.protocol.log.SealedTable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.listeners.ChangeListener;
import org.slf4j.LoggerFactory;

/**
 * Gives tables their sealed generations, and then replaces each one unless the evidence shows that only flushes, compactions
 * and harmless schema changes have happened since the seal. No cut may run until the SSTables and the epochs are checked.
 */
final class TableResumption implements ChangeListener {
    /** A compaction changes the live SSTables in two steps, and writes its history after both. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    private static final Duration RETRY_DELAY = Duration.ofMillis(400);

    private final TableGenerations generations;
    private final Set<ColumnFamilyStore> resumedTables = new HashSet<>();
    private final Set<Descriptor> joinedDescriptors = new HashSet<>();
    private final Map<ColumnFamilyStore, SealedTable> uncheckedTables = new HashMap<>();

    private record Observation(SealedTable table, SstableBalance balance, long timeMillis) {}

    /** {@code generations} observes every event after this call. */
    TableResumption(TableGenerations generations, List<SealedTable> sealedTables) {
        this.generations = generations;
        for (SealedTable sealed : sealedTables) {
            ColumnFamilyStore store = TableStores.findStore(ClusterMetadata.current(), sealed.getTableId())
                    .orElse(null);
            if (store != null) {
                generations.resumeGeneration(store.getTracker(), sealed);
                resumedTables.add(store);
                uncheckedTables.put(store, sealed);
            }
        }
    }

    /** Takes an epoch that the node applied after the seal. */
    @Override
    public void notifyPostCommit(ClusterMetadata previous, ClusterMetadata next, boolean fromSnapshot) {
        generations.notifyPreCommit(previous, next, fromSnapshot);
        resumedTables.stream()
                .filter(store -> next.schema.getTableMetadata(store.metadata.id) == null)
                .toList()
                .forEach(store -> rejectTable(store, "it was dropped and created again"));
    }

    void checkTables() throws IOException, InterruptedException {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !uncheckedTables.isEmpty(); attempt++) {
            Map<ColumnFamilyStore, Observation> observations = new HashMap<>();
            for (Map.Entry<ColumnFamilyStore, SealedTable> table : uncheckedTables.entrySet()) {
                LiveSstables.tryRead(table.getKey())
                        .ifPresent(live -> observations.put(
                                table.getKey(), joinFlushedSstables(table.getKey(), table.getValue(), live)));
            }
            checkObservations(observations);
            if (!uncheckedTables.isEmpty()) {
                // With the same SSTables, because later ones can include the compaction of a flush.
                Thread.sleep(RETRY_DELAY.toMillis());
                checkObservations(Maps.filterKeys(observations, Set.copyOf(uncheckedTables.keySet())::contains));
            }
        }
        List.copyOf(uncheckedTables.keySet())
                .forEach(store -> rejectTable(store, "flushes and compactions do not explain its SSTables"));
    }

    /** Pins the flushed SSTables at once, before a compaction deletes them. */
    private Observation joinFlushedSstables(ColumnFamilyStore store, SealedTable sealed, LiveSstables live) {
        SstableBalance balance = SstableBalance.compareSstables(
                sealed, List.copyOf(live.readers().keySet()));
        List<SSTableReader> flushed = new ArrayList<>();
        for (SealedSstable sstable : balance.flushed()) {
            SSTableReader reader = requireNonNull(live.readers().get(sstable));
            if (joinedDescriptors.add(reader.descriptor)) {
                flushed.add(reader);
            }
        }
        if (!flushed.isEmpty()) {
            generations.addMissedFlush(store.getTracker(), flushed);
        }
        return new Observation(sealed, balance, live.timeMillis());
    }

    private void checkObservations(Map<ColumnFamilyStore, Observation> observations) {
        observations.values().stream()
                .mapToLong(observation -> observation.table().getTimeMillis())
                .min()
                .ifPresent(startMillis -> {
                    CompactionHistory history = CompactionHistory.readSince(startMillis);
                    observations.forEach((store, observation) -> checkTable(store, observation, history));
                });
    }

    private void checkTable(ColumnFamilyStore store, Observation observation, CompactionHistory history) {
        SealedTable sealed = observation.table();
        List<CompactionHistory.Compaction> compactions =
                history.listCompactions(store.metadata(), sealed.getTimeMillis(), observation.timeMillis());
        // A truncation pauses the strategy from before its notification until it has saved its record.
        boolean mayBeTruncating = !store.getCompactionStrategyManager().isActive();
        if (SystemKeyspace.getTruncatedAt(store.metadata.id) != sealed.getTruncatedAtMillis()) {
            rejectTable(store, "it was truncated");
        } else if (!mayBeTruncating
                && observation.balance().isExplainedBy(compactions, TransactionFinisher.getProcessStartMillis())) {
            uncheckedTables.remove(store);
            observation.balance().removed().stream()
                    .filter(SealedSstable::hasMaxTombstoneTimestamp)
                    .forEach(sstable ->
                            generations.recordMissedPurge(store.getTracker(), sstable.getMaxTombstoneTimestamp()));
        }
    }

    private void rejectTable(ColumnFamilyStore store, String reason) {
        uncheckedTables.remove(store);
        generations.recordUnknownWrites(store.getTracker());
        generations.invalidateBases(store.getTracker());
        LoggerFactory.getLogger(TableResumption.class)
                .info("Table {} needs a new base for the time without the plugin: {}", store.metadata(), reason);
    }
}
