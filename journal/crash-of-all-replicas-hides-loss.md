# A crash of all replicas lost saved rows without `data_lost`

**Found by** an independent tester of [an earlier fix](sole-replica-loses-commit-log.md). Both replicas of a keyspace were killed with a compressed commit log and periodic sync.
The cluster kept 100 of 200 rows. Nothing was held, and `latest` restored those 100.

**Cause.** Each node renewed its loss ID, but a `crashed` gap is no loss, so each passed for intact and compensated for the other.

**First fix.** A node with a `crashed` gap was not intact until a checked backup of the keyspace listed its loss ID. The manager thus inferred the kind of crash from two separate facts,
and a second independent tester broke that twice, each time with 100 of 200 rows and no `data_lost`:

- A crash does not replace the cause of an open gap, so an unrepaired `replica_removed` gap hid the power loss.
- A backup that lists the loss ID does not refill the replica. After it, the replica passed for intact, and compensated for another's lost files.

A repair before the next backup also hid the loss, because a node reports no closed gap of a crash.

**Fix.** The plugin knows the kind of crash, so it records it: the gap's cause is `unsynced_writes_lost`. That is a cause of loss like `files_lost`, and the manager's special case is gone.

**Cost.** Once all replicas of a range have had a power loss without both a repair and a later backup in between, their keyspaces have `data_lost` until a `release`, even if they had no recent write.
Until the repair, each backup takes its snapshots twice, as after lost files. A script that looks for the cause `crashed` must also look for the new one.

**Tests.** In `LossCheckTest`: `powerLossHoldsTheLastBackupOnlyIfAllReplicasHadOne`, `replicaIsNotIntactUntilARepairAfterItsPowerLoss` and `repairAfterAPowerLossOfAllReplicasHidesNoLoss`.
`GapLedgerTest.onlyACrashThatLostWritesReplacesTheCauseOfAnOpenGap`, and `DataLossIT.powerLossOfASoleReplicaHoldsTheLastBackup` for the cause on a real node.
