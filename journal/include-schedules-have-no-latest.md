# If every schedule has `include`, monitoring found no backup

**Found by** an independent tester of retention. `SchemafenceBackupTooOld` always had its condition, and the timer's `verify latest`
failed with `not_found`, so nothing was verified. `status` had no problem.

**Cause.** The metric and `verify` used `BackupHistory.findNewestOfCluster`, which passes over a backup with `include`.
After one manual backup of all tables, the timer verified only that one.

**Fix.** If every schedule has `include`, `MonitoredBackups` selects the newest backup of each. The age metrics report the oldest of them, and `verify latest` checks all.
Counting the newest of any schedule was rejected: one schedule would hide the failures of another. Elsewhere `latest` keeps its meaning, because it must name one backup.

**Cost.** The alert's threshold must allow for the least frequent schedule. `status` and the web page still say, correctly, that no backup has the whole cluster.

**Tests.** `MonitoredBackupsTest` and `TableStatusIT.metricAndVerificationCoverEachIncludeSchedule`.

**A second round.** An independent tester of the fix split a cluster into an `exclude` and an `include` schedule, and `verify latest` never read the second one's backups.
Each schedule now counts unless one selects all tables, or none has `include`. `MonitoredBackupsTest.includeScheduleCountsBesideOneThatExcludesItsTables` shows it.
