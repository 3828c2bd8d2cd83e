# A legacy index lacked the restored cells of cached partitions

**Found by** an independent tester of restores. A table had a row cache and a legacy index. Before the import, clients updated another column of 100 rows, and read them.
The restore completed, and the table had 300 matching rows, of which the index returned 200.

**Cause.** Cassandra builds a legacy index while it adds the SSTables, and reads each partition through the row cache. The plugin invalidated the cache only afterwards,
so the build indexed partitions from before the import.

**Fix.** After the invalidation, the plugin builds the legacy indexes of those SSTables again. Invalidating first would not do: a read can cache the partition again before the SSTables
are live, and the index manager is notified before any listener of ours.

**Cost.** The legacy indexes of a table with a row cache are built twice. That was not timed. Other tables pay nothing.

**Test.** `ImportIT.indexesTheRestoredCellsOfACachedPartition`.
