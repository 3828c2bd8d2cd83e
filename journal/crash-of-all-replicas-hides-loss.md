# A crash of all replicas lost saved rows without `data_lost`

**Found by** an independent tester of [an earlier fix](sole-replica-loses-commit-log.md). Both replicas of a keyspace were killed with a compressed commit log and periodic sync.
The cluster kept 100 of 200 rows. Nothing was held, and `latest` restored those 100.

**Cause.** Each node renewed its loss ID, but a `crashed` gap is no loss, so each passed for intact and compensated for the other.

**Fix.** A node with a `crashed` gap is not intact until a checked backup of the keyspace lists its loss ID.

**Cost.** After a power loss of all replicas of a range, their keyspaces have `data_lost` until a `release`, even if they had no recent write.

**Tests.** `LossCheckTest.powerLossHoldsTheLastBackupOnlyIfAllReplicasHadOne` and `crashOfAReplicaWithARecordedLossIdLeavesItIntact`.

**Still open.** By reading, a repair before the next backup or point hides the loss, because a node reports no closed gap of a crash. That needs a mark in the plugin's ledger,
which was not tried. `LossCheckTest.repairAfterAPowerLossOfAllReplicasHidesNoLoss` is expected to fail.
