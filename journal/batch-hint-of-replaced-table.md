# A batch's hint is lost with a replaced table

Found once by an independent tester of restores, in [the fix for blocked hints](hints-of-replaced-table.md).

**How it showed.** With a node down, batches wrote the same keys to two tables, and one table was replaced. The node then had 0 of 500
rows of the other table, and `status` was clean. Without the replacement it had all of them.

**Cause, by reading.** Such a batch is one mutation, and so one hint. `DroppedTableHints` discards all of it, as Cassandra means to.
Before that fix, neither this hint nor any later one arrived, so the fix stays.

**Fix.** `MutationFilter` removes only the dropped tables' updates. An update has no length, so its end is found with the dropped table's
definition, which `FormerTables` computes from the metadata log on its own thread. Meanwhile the hint is answered with a failure, and the
sender repeats it. Searching the bytes for the next table's ID was rejected, because a client's value can contain that ID.

**Cost.** One repetition of the hint delivery, about 10 s, for each definition of a dropped table that a batch used. If neither the node nor the CMS
has the log entries, as after a recovery of the CMS, the hint is still discarded, with a warning in Cassandra's log.

**Test.** `ReplicaStateAfterRestoreIT.hintOfABatchKeepsTheRowsOfTheTablesThatWereNotReplaced`.
`SoleCmsCrashIT.hintOfABatchKeepsItsOtherRowsIfNoLogDefinesItsDroppedTables` reproduces the remaining loss, and is expected to fail: the CMS has lost
its log, and the node catches up from a metadata snapshot. Refusing that hint instead would block all later ones.
