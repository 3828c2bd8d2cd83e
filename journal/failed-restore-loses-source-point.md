# The source point of a failed restore expired

**Found by** an independent tester of stores and retention. A table was dropped, and its restore from a recovery point was cancelled. The window, or a `cleanup` with
under 16 MiB free, then expired that point. The restore could not be repeated, and 900 of 1,000 rows were lost.

**Cause.** Retention kept the source of a failed restore only if it was a backup. A series was protected only while the restore ran.

**Fix.** The series stays until a backup of its selection, or one of each schedule, follows the restore's end and has no unfinished table. A backup with a transient reason does not count,
because that reason can hide the mark. The rule applies to new expiries only, so that stored records stay valid.

**Cost.** One series, with what it pins, outlasts the window, also in a full store.

**Failed attempt.** The first version kept it with `window: 0` too, which must expire every unheld point. `PointSimulationTest` found that.

**Test.** `PointSeriesTest.sourceOfAFailedRestoreStaysUntilABackupHasNoUnfinishedTable`.

**A renamed target.** An independent tester of stores and retention renamed a keyspace into one that every schedule excludes. The next scheduled backup had no unfinished table,
so the source point expired with the window. A restore's record now names its renamed targets, and its source, a point or a backup, stays until a backup has examined them or another restore has filled them.
Waiting for a backup of all tables was rejected: a cluster whose schedules exclude anything would keep the series of every failed restore. The test is `PointSeriesTest.sourceOfAFailedRestoreStaysWhileNoScheduleSelectsItsTarget`.
