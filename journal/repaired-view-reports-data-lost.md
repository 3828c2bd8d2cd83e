# A crash after the repair of a table with a view gave a false `data_lost`

**Found by** an independent tester of the core, in a record check. Two replicas were killed 15 s after a repair. Both had every row, but reported `files_lost` for the view.
`latest` was refused, and the remedy named an older point, whose restore would have reverted later writes.

**Cause.** Cassandra applies the streamed rows of a table with views without the commit log, and then flushes only the base table. The plugin recorded the view's memtable
as unflushed, and took the absence of its replay for a lost commit log.

**Fix.** A view's memtable is no evidence of a lost commit log. Its base table's is, the crash opens a gap in any case, and a restore builds views from their base tables.
A crash during such a stream, before the base table's flush, may still give a false `files_lost`; that was not tested.

**Test.** `CrashIT.crashAfterTheRepairOfATableWithAViewLosesNoFiles`.

**Cost.** None.
