# A batch's hint is lost with a replaced table

Open. Found once by an independent tester of restores, in [the fix for blocked hints](hints-of-replaced-table.md).

**How it showed.** With a node down, batches wrote the same keys to two tables, and one table was replaced. The node then had 0 of 500
rows of the other table, and `status` was clean. Without the replacement it had all of them.

**Cause, by reading.** Such a batch is one mutation, and so one hint. `DroppedTableHints` discards all of it, as Cassandra means to.
Before that fix, neither this hint nor any later one arrived, so the fix stays.

**Untried fix.** `status` could name the node and the repair after a replacement with a replica down. No test shows the bug yet.
