package io.schemafence.plugin.ddl;

import com.google.common.collect.MapMaker;
import java.util.Map;
import java.util.Set;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.index.Index;
import org.apache.cassandra.index.internal.CassandraIndex;

/**
 * Repeats the failed initial build of a legacy index. A repair, cleanup or major compaction interrupts that build, and
 * Cassandra records an interruption like any other failure.
 */
final class LegacyIndexRetries {
    private static final int MAX_RETRY_COUNT = 10;
    private static final Map<Index, Integer> RETRY_COUNTS =
            new MapMaker().weakKeys().makeMap();

    private LegacyIndexRetries() {}

    /**
     * Starts the build of {@code indexName} asynchronously, or returns false if the index has no retry left. The caller
     * holds the monitor of the index manager of {@code store}, and has checked that no build of the index is running.
     */
    static boolean retryBuild(ColumnFamilyStore store, String indexName) {
        Index index = store.indexManager.getIndexByName(indexName);
        if (!(index instanceof CassandraIndex) || RETRY_COUNTS.getOrDefault(index, 0) >= MAX_RETRY_COUNT) {
            return false;
        }
        RETRY_COUNTS.merge(index, 1, Integer::sum);
        // Unlike rebuildIndexesBlocking, the initial build flushes the index before it records the index as built.
        store.indexManager.markIndexesBuilding(Set.of(index), true, false);
        var unused = store.indexManager.buildIndex(index);
        return true;
    }
}
