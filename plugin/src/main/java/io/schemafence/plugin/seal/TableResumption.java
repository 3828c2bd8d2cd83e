package io.schemafence.plugin.seal;

import io.schemafence.plugin.base.TableGenerations;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.protocol.log.SealedSstable;
import io.schemafence.protocol.log.SealedTable;
import io.schemafence.protocol.log.SegmentOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.lifecycle.Tracker;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.listeners.ChangeListener;
import org.slf4j.LoggerFactory;

/**
 * Gives tables their recorded history of writes and their generations, and has each live SSTable that the stored base and log
 * may lack join the base. No cut may run until the tables and the epochs are checked.
 */
final class TableResumption implements ChangeListener {
    private final TableGenerations generations;
    private final Set<ColumnFamilyStore> resumedTables = new HashSet<>();

    @FunctionalInterface
    interface Rule {
        /** Returns why the table needs a new base. */
        Optional<String> checkTable(ColumnFamilyStore store, SealedTable recorded, ResumptionRules.LiveTable live);
    }

    TableResumption(TableGenerations generations) {
        this.generations = generations;
    }

    /** Resumes only the history of writes, by which other nodes keep their bases. */
    void resumeWriteHistories(List<SealedTable> tables) {
        resumeTables(
                tables.stream()
                        .map(table -> table.toBuilder().clearGeneration().build())
                        .toList(),
                (store, recorded, live) -> Optional.empty(),
                end -> false);
    }

    /** {@code isUnlogged} tells whether the log may lack a write of an SSTable whose commit log intervals end there. */
    void resumeTables(List<SealedTable> tables, Rule rule, Predicate<SegmentOffset> isUnlogged) {
        for (SealedTable recorded : tables) {
            TableStores.findStore(ClusterMetadata.current(), recorded.getTableId())
                    .ifPresent(store -> resumeTable(store, recorded, rule, isUnlogged));
        }
    }

    /** Listens before it reads the table, so that each change is in one or the other. */
    private void resumeTable(
            ColumnFamilyStore store, SealedTable recorded, Rule rule, Predicate<SegmentOffset> isUnlogged) {
        Tracker tracker = store.getTracker();
        Set<String> unstoredNames = Set.copyOf(recorded.getUnstoredSstablesList());
        boolean canJoinUnstored = recorded.getSstablesList().stream()
                .map(SealedSstable::getName)
                .collect(Collectors.toSet())
                .containsAll(unstoredNames);
        generations.resumeGeneration(
                tracker,
                canJoinUnstored
                        ? recorded
                        : recorded.toBuilder().clearUnstoredAdditionCount().build());
        Map<SealedSstable, SSTableReader> live = new HashMap<>();
        store.getSSTables(SSTableSet.CANONICAL)
                .forEach(sstable -> live.put(SstableDescriptions.describeSstable(sstable), sstable));
        Set<SealedSstable> known = Set.copyOf(recorded.getSstablesList());
        List<SSTableReader> unknown = new ArrayList<>();
        List<SSTableReader> joining = new ArrayList<>();
        live.forEach((description, sstable) -> {
            if (!known.contains(description)) {
                unknown.add(sstable);
                joining.add(sstable);
            } else if ((canJoinUnstored && unstoredNames.contains(description.getName()))
                    || isUnlogged.test(SstableDescriptions.getCommitLogEnd(sstable))) {
                joining.add(sstable);
            }
        });
        generations.recordMissedSstables(tracker, unknown);
        if (!recorded.hasGeneration()) {
            return;
        }
        resumedTables.add(store);
        TableJournal.findEligibleDefinition(ClusterMetadata.current(), tracker)
                .map(table -> rule.checkTable(store, recorded, describeTable(store, table, live.keySet())))
                .orElse(Optional.of("it cannot have one"))
                .ifPresentOrElse(
                        reason -> rejectTable(store, reason), () -> generations.joinSstables(tracker, joining));
    }

    private static ResumptionRules.LiveTable describeTable(
            ColumnFamilyStore store, TableMetadata table, Set<SealedSstable> sstables) {
        return new ResumptionRules.LiveTable(
                sstables,
                SystemKeyspace.getTruncatedAt(table.id),
                table.epoch.getEpoch(),
                table.params.gcGraceSeconds,
                SstableDescriptions.convertPosition(store.getCurrentMemtable().getApproximateCommitLogLowerBound()),
                table.isCounter());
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

    private void rejectTable(ColumnFamilyStore store, String reason) {
        resumedTables.remove(store);
        generations.invalidateBases(store.getTracker());
        LoggerFactory.getLogger(TableResumption.class).info("Table {} needs a new base: {}", store.metadata(), reason);
    }
}
