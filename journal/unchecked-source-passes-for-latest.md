# A point from before a node's disk check passed for `latest-point`

**Found by** a review of [an earlier fix](latest-point-after-data-loss.md), and reproduced in a unit test. A sole replica restarts without
its files, and a point saves it before it has checked its disk. That point lacks the rows, and `latest-point` selected it.

**Cause.** The point has no loss ID yet. It is marked `unchecked`, which retention honored, and the choice of a source did not.

**Fix.** `restore` and `download` refuse an unchecked `latest-point`, and name the last checked one. They refuse an unchecked `latest` once a
point reports a loss in the requested keyspaces.

**Cost.** Until the next point after a sole replica's restart, a restore of a point needs its ID. The mark names no keyspace, so that holds for all tables.

**Still open.** An unchecked backup passes for `latest` until a later point or backup reports the loss; `status` has `data_lost` meanwhile.
Refusing each such backup was not built: after an ordinary restart it would last until the next backup. A backup could instead wait for the check, as it does when coverage needs the node.

**Tests.** `RecoveryRulesTest.uncheckedPointIsRefusedAsLatestPoint` and `uncheckedBackupIsRefusedAsLatestOnceAPointReportsALoss`.
`uncheckedBackupIsRefusedAsLatestWithoutALaterPoint` is expected to fail.

**A needless refusal, still open.** An independent tester raised the replication of `system_auth` without a repair, dropped a keyspace with a gap, and stopped one of three nodes.
Each point was then unchecked, and `latest-point` was refused for an intact keyspace. The mark would have to name its keyspaces. The fix stays, since the former bug restored too few rows.
