# A sole replica's lost commit log was reported only as a crash

**Found by** a review of [an earlier fix](compaction-hides-loss.md). A node restarts without its commit log, and compacts a flush of new
writes with older files before it gets its plugin. It reported only `crashed`. A sole replica has no gap, so there was no `data_lost`,
and the last backup with the rows was not held.

**Cause.** The output's header has the older files' timestamps, which passed for those of replayed writes.

**Fix.** An output that may include a recorded file proves a replay only if its compaction had no timestamp from after the process's start.
Otherwise the table has `files_lost`.

**Cost.** A false `files_lost` after a crash, if the replayed writes, a later flush and an older file are compacted together before the attach.

**Tests.** `merged_later` in `DiskLossIT`. The rule was later [replaced](javaagent.md) by watching the replay.

## Only the newest writes

**Cause.** Nothing in the files shows that a replay lacks only the newest writes. A backup can have them, since the plugin reads the commit log before its sync.

**Fix.** The plugin decides by the kind of crash instead. With `periodic` sync, unsynced writes survive only in the page cache: the commit log must be mapped, and the
kernel's boot ID unchanged. After any other crash the node renews its loss ID, so a sole replica has `data_lost`.

**Rejected.** Taking each crash for a loss: a killed process with a mapped or synced log loses nothing. Comparing the replay's flush with a recorded position or timestamp:
Cassandra deletes the replayed segments before the plugin is attached, the flush has the new process's position, and clients choose the timestamps.

**Cost.** After a power loss, or any crash with a direct, compressed or encrypted commit log, the node's keyspaces with one replica have `data_lost` until a `release`, even if they had no recent write.

**Tests.** `CrashMonitorTest.unsyncedWritesOutlastACrashOnlyInTheSamePageCache`, `DataLossIT.powerLossOfASoleReplicaHoldsTheLastBackup`.

**Still open.** After any other crash, a segment with only the newest writes can be deleted or corrupted before the restart. The node's files then equal those of a crash just before
these writes, so only an alarm after every crash would cover it. `LossCheckTest.crashOfASoleReplicaHoldsTheLastBackup` is expected to fail.
