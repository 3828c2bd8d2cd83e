# Wrong sources were named before a backup had recorded a loss

**Found by** an independent tester of the operator's tools. In each case a sole replica had lost its SSTables, and only points had reported that.

| How it showed | Cause | Fix | Test in `RecoveryRulesTest` |
| --- | --- | --- | --- |
| After `repository adopt`, `recovery_pending` advised a point with 0 of 1,000 rows | The adoption took the newest point | It takes the last one before the loss | `recoverySourceIsTheLastPointBeforeAnUnrecordedLoss` |
| `data_lost` disappeared while Cassandra was down | `status` asked only the nodes | While one does not answer, it reads the newest point | The same |
| With one corrupt entry, "the last before the loss" had 500 of 900 rows | The binary search took an unreadable point for one after the loss | It skips that point | `corruptEntryHidesNoLaterPointBeforeALoss` |
| After `expire` of the newest backup, it had 100 of 1,000 rows, and the later points expired | Their series pinned a newer backup than the held one | An expired backup without a new loss ID does not count as newer | `lastPointBeforeALossOutlastsTheExpiryOfItsBackup` |

**Cost.** The adoption's point is older for intact keyspaces too; restore those from the newest one by its ID. While a node does not answer, `status` reads the newest point.

**Replaced.** A replacement cluster's page still offered the newest point, and so did `recovery_pending` after a recorded loss. Since [points record a loss themselves](loss-rule.md), none is unrecorded,
and the searches above are gone. `status` shows the record on any cluster, and the remedy names a source for each keyspace (`RecoveryProblemsTest`). The tests above are now in `LossRecorderTest`.
