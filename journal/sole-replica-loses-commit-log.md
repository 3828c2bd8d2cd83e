# A sole replica's lost commit log was reported only as a crash

**Found by** a review of [an earlier fix](compaction-hides-loss.md). A node restarts without its commit log, and compacts a flush of new
writes with older files before it gets its plugin. It reported only `crashed`. A sole replica has no gap, so there was no `data_lost`,
and the last backup with the rows was not held.

**Cause.** The output's header has the older files' timestamps, which passed for those of replayed writes.

**Fix.** An output that may include a recorded file proves a replay only if its compaction had no timestamp from after the process's start.
Otherwise the table has `files_lost`.

**Cost.** A false `files_lost` after a crash, if the replayed writes, a later flush and an older file are compacted together before the attach.

**Still open.** Nothing shows that a replay lacks only the newest writes, as after a power loss or the loss of one segment. The same holds for a
table whose unflushed writes were all from the last 2 s, or whose new writes have old timestamps. Taking each crash of a sole replica for a loss would
cover those. It was not built: every such crash would then hold a backup and refuse `latest` until an operator releases it.

**Tests.** `TableInventoryTest.compactionWithARecordedFilePassesForTheReplayOnlyWithoutLaterWrites`, and `merged_later` in `DiskLossIT`.
`LossCheckTest.crashOfASoleReplicaHoldsTheLastBackup` is expected to fail.
