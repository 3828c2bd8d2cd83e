# Damaged recovery points stayed restorable

**Found by** an independent tester of repositories. `repository repair` checked no object of a point. A restore or download
that failed at a missing pack left the point `restorable`. `latest-point` named a point that `verify` had marked.

**Cause.** `DamageRecorder` recorded only what a listed backup, the newest point or a verified point needed. Repair read only
listed backups, and `PointResolver` ignored damage.

**Fix.** Any confirmed missing object that a series retains is recorded, and a corrupt one of a point that is restored or downloaded.
Repair checks every point. The newest of each series would not do, because runs are merged, so only a few points need a small run.
`latest-point` takes the newest point without damage in the requested tables, with a warning, and the newest if all have some.

**Cost.** Repair makes one request for each point and node, and four for each point. It only lists the segments of points.
`list --recovery-window` read no manifest, and so marked no point. While the catalog has any damaged key, it now reads each point's entry, its root
manifest and the affected nodes' manifests. `status` does not.

**Tests.** `LostObjectIT.repairMarksAPointThatLacksAPackAndLatestPointSkipsIt` and `commandThatMeetsAMissingPackMarksAnOlderPoint`, and
`DirectoryFaultsIT.recoveryWindowMarksADamagedPoint`.

A [truncated object](truncated-object-in-points.md) was a separate bug.

**What remains.** Only a read finds changed bytes in an object of the right length. Until one does, later points and backups reference it.
`point_references_corrupt_pack.py` shows that, and is expected to fail.

No practical fix exists. A point references every base and the log since, so it would have to read the cluster's whole data every 30 s: 13 TB/s at 400 TB.
Comparing a listing's modification times or ETags was considered, and not built. It would find an overwrite, as in that script, but bytes that decay on a disk change neither.
