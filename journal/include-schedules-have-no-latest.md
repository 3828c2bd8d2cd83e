# If every schedule has `include`, monitoring finds no backup

**Found by** an independent tester of retention. `SchemafenceBackupTooOld` always had its condition, and the timer's `verify latest`
failed with `not_found`, so nothing was verified. `status` had no problem.

**Cause.** The metric and `verify` use `BackupHistory.findNewestOfCluster`, which passes over a backup with `include`.

**Still open.** No fix was tried. Counting any such backup would let one schedule hide the failures of another,
so the metric and `verify` need the newest backup of each schedule.

**Test.** `BackupResolverTest.backupOfTheOnlyScheduleCanBeVerifiedAsLatest`, expected to fail.
