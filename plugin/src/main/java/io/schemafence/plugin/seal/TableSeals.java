package io.schemafence.plugin.seal;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.schemafence.plugin.base.BaseRules;
import io.schemafence.plugin.base.TableGenerations;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.log.SealedSstable;
import io.schemafence.protocol.log.SealedTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Describes each table that has a generation, with the evidence that {@link TableResumption} compares. */
final class TableSeals {
    private TableSeals() {}

    static List<SealedTable> sealTables(ClusterMetadata metadata, TableGenerations generations) throws IOException {
        List<SealedTable> sealed = new ArrayList<>();
        for (KeyspaceMetadata keyspace : metadata.schema.getKeyspaces()) {
            for (TableMetadata table : keyspace.tables) {
                ColumnFamilyStore store = TableStores.findStore(table.keyspace, table.id);
                // cassandra.yaml can make a table ineligible for one process, without an epoch.
                if (store != null
                        && BaseRules.findIneligibility(keyspace, table).isEmpty()) {
                    sealTable(store, generations).ifPresent(sealed::add);
                }
            }
        }
        return sealed;
    }

    /** Reads the generation last, so that it reflects every event that the evidence does. */
    private static Optional<SealedTable> sealTable(ColumnFamilyStore store, TableGenerations generations)
            throws IOException {
        long truncatedAtMillis = SystemKeyspace.getTruncatedAt(store.metadata.id);
        long minFlushSegment = readMinFlushSegment(store);
        return LiveSstables.tryRead(store).flatMap(live -> {
            List<SealedSstable> sstables = List.copyOf(Maps.filterValues(live.readers(), generations::reflectsSstable)
                    .keySet());
            return generations
                    .sealGeneration(store.getTracker())
                    .map(table -> table.setTableId(SchemaConverter.convertId(store.metadata.id))
                            .setTruncatedAtMillis(truncatedAtMillis)
                            .setMinFlushSegment(minFlushSegment)
                            .setTimeMillis(live.timeMillis())
                            .addAllSstables(sstables)
                            .build());
        });
    }

    /** A flush adds the table's next memtable, and then takes its commit log position. */
    private static long readMinFlushSegment(ColumnFamilyStore store) {
        long currentSegment = CommitLog.instance.getCurrentPosition().segmentId;
        return Iterables.size(store.getTracker().getView().getAllMemtables()) == 1 ? currentSegment : 0;
    }
}
