# A point from before a node's disk check passed for `latest-point`

**Found by** a review of [an earlier fix](latest-point-after-data-loss.md), and reproduced in a unit test. A sole replica restarts without
its files, and a point saves it before it has checked its disk. That point lacks the rows, and `latest-point` selected it.

**Cause.** The point has no loss ID yet. It is marked `unchecked`, which retention honored, and the choice of a source did not.

**First fix.** `restore` and `download` refused an unchecked `latest-point`, and an unchecked `latest` once a point reported a loss. That left three faults:

- An unchecked backup passed for `latest` until then. Refusing each would have lasted until the next backup after an ordinary restart.
- An independent tester raised the replication of `system_auth` without a repair, dropped a keyspace with a gap, and stopped one of three nodes.
  The mark named no keyspace, so `latest-point` was refused for an intact one.
- By reading, a range with several replicas was not marked although none of them had checked its disk.

**Fix.** The mark names its keyspaces, and includes those ranges. A backup that would get it waits for the check and repeats those nodes' snapshots. Any source that still
has it is refused for those keyspaces, and the refusal names the last checked one.

**Cost.** A backup after such a restart takes up to 20 s longer. Until the next point, a restore of those keyspaces from a point needs its ID. A sole replica with the plugin of 0.2.0
is unchecked, so its keyspaces need an ID until a backup follows its upgrade. The mark of an earlier version concerns all keyspaces.

**Tests.** `RecoveryRulesTest.uncheckedPointIsRefusedAsLatestPoint`, `uncheckedBackupIsRefusedAsLatestWithoutALaterPoint` and `uncheckedSourceIsRefusedOnlyForItsUncheckedKeyspaces`;
`LossCheckTest.keyspaceIsUncheckedWhileNoReplicaHasCheckedItsDisk`; `FaultCostTest.gapCheckIsAwaitedIfNoReplicaHasCheckedItsDisk`.
