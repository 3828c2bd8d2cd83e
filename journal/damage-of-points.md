# Damaged recovery points stayed restorable

**Found by** an independent tester of repositories. `repository repair` checked no object of a point. A restore or download
that failed at a missing pack left the point `restorable`. `latest-point` named a point that `verify` had marked.

**Cause.** `DamageRecorder` recorded only what a listed backup, the newest point or a verified point needed. Repair read only
listed backups, and `PointResolver` ignored damage.

**Fix.** Any confirmed missing object that a series retains is recorded, and a corrupt one of a point that is restored or downloaded.
Repair checks every point. The newest of each series would not do, because runs are merged, so only a few points need a small run.
`latest-point` takes the newest point without damage in the requested tables, with a warning, and the newest if all have some.

**Cost.** Repair makes one request for each point and node, and four for each point. It only lists the segments of points.
`list --recovery-window` still reads no manifest, so it does not mark damaged points; `show` does.

**Tests.** `LostObjectIT.repairMarksAPointThatLacksAPackAndLatestPointSkipsIt` and `commandThatMeetsAMissingPackMarksAnOlderPoint`.

A [truncated object](truncated-object-in-points.md) was a separate bug.

**What remains.** Only a read finds changed bytes in an object of the right length. Until one does, later points and backups reference it.
`point_references_corrupt_pack.py` shows that, and is expected to fail.

**Expected to fail:** `DirectoryFaultsIT.recoveryWindowMarksADamagedPoint`.
