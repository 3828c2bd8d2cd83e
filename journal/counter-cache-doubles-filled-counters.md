# The first increment after a restore added a deleted counter's value again

**Found by** an independent tester of restores, without any fault. Counters of 1000 were deleted and purged, and restored into the empty table. They read 1000,
and 2001 after an increment of 1, for 9 of 30 counters on three nodes. The wrong value was permanent.

**Cause.** A `DELETE` leaves the node's own shard in Cassandra's counter cache. A restore gives the saved shards new IDs, so the cached shard is written beside them
at the next increment. `TRUNCATE` clears the cache, so the usual way to empty a table did not show it.

**Fix.** Each node clears the table's cached counters when it finds the table empty. The tester also suggested clearing them at the import, as streaming does.
That would be too late for an increment during the download, and the import never changes the node's own shard.

**Test.** `RestoredSchemaStateIT.incrementAfterAFillIgnoresTheDeletedCounter`.

**Cost.** One pass over the counter cache for each filled counter table. It was not timed.
