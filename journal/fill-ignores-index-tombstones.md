# A restore into an empty table ignored its index's tombstones

**Found by** an independent tester of restores, without any fault. Clients deleted every row, and compaction purged the table. The restore was `completed`,
and a query through the legacy index returned 0 of 100 rows.

**Cause.** Compaction writes a tombstone into the index's own table for each cell that it removes, with that cell's timestamp. A restored cell has the same timestamp, so
the tombstone wins. [The fix for views](fill-ignores-view-tombstones.md) had missed this second kind of dependent table. SAI has no state outside the table's SSTables.

**Fix.** The data of a legacy index counts as its table's, so the restore is refused and names `--replace`.

**Test.** `RestoredSchemaStateIT.tableWhoseIndexHasTombstonesIsNotFilled`.

**Cost.** Such a table needs `--replace` or a `TRUNCATE`, which also empties its indexes.
