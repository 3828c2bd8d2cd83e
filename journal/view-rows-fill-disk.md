# The rows of views filled a node's disk

**Found by** an independent tester of restores. A table of 100 MB with three views was restored to a disk with 248 MB free. Flushes failed,
writes to other tables timed out, and the restore hung.

**Cause.** The estimate counted only base tables, and `ViewWriter` never measured free space.

**Fix.** The estimate plans each selected view like a table, from its saved files, and scales a table by the saved ratio of index bytes to its own.
`ViewWriter` checks the floor once per MiB, and counts the views' unflushed memtables. I rejected counting each view at its base table's size:
that refuses a restore of narrow views onto the hardware that held them.
My first check divided the memtables evenly among the disks and left nothing for compaction, and a flush in the test still ran out of space. Each disk now reserves
all of them, and its part of half the views' SSTables.

**Cost.** Some restores that were accepted are refused. Memtables count uncompressed, so the build can fail somewhat before the floor.

**Open.** Cassandra's index builds have no floor, and a node at the floor still receives the view rows of other nodes. Only the estimate covers those.

**Test.** `FullDataDiskIT.estimateIncludesViewsAndIndexes` and `viewRowsStopAtTheFloor`.
`RestoredSchemaStateIT.estimateIncludesAViewThatTheBackupLacks` is the expected failure for a view that only the target has.
