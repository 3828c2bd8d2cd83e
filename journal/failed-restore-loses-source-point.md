# The source point of a failed restore expired

**Found by** an independent tester of stores and retention. A table was dropped, and its restore from a recovery point was cancelled. The window, or a `cleanup` with
under 16 MiB free, then expired that point. The restore could not be repeated, and 900 of 1,000 rows were lost.

**Cause.** Retention kept the source of a failed restore only if it was a backup. A series was protected only while the restore ran.

**Fix.** The series stays until a backup of its selection, or one of each schedule, follows the restore's end and has no unfinished table. A backup with a transient reason does not count,
because that reason can hide the mark. The rule applies to new expiries only, so that stored records stay valid.

**Cost.** One series, with what it pins, outlasts the window, also in a full store.

**Failed attempt.** The first version kept it with `window: 0` too, which must expire every unheld point. `PointSimulationTest` found that.

**Test.** `PointSeriesTest.sourceOfAFailedRestoreStaysUntilABackupHasNoUnfinishedTable`.

**Still open.** An independent tester of stores and retention renamed a keyspace into one that every schedule excludes. The next scheduled backup had no unfinished table,
so the source point expired with the window. The catalog does not record a restore's targets. Waiting for a backup of all tables was considered, and not built:
a cluster whose schedules exclude anything would keep that point's series for ever. `PointSeriesTest.sourceOfAFailedRestoreStaysWhileNoScheduleSelectsItsTarget` is expected to fail.
