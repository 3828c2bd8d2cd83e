# Two `exclude` schedules hide each other from `verify latest`

**Found by** an independent tester of the fix for [`include` schedules](include-schedules-have-no-latest.md), in 2 of 2 runs. Two schedules, with `exclude: [logs.*]` and `exclude: [shop.*]`,
split a cluster, and the older backup lost its objects. `verify latest --read-data` exited 0 and `status` had no problem, but `restore latest --include 'shop.*'` failed.
The code before that fix behaves the same. By the code, the age metrics also follow only the newer backup.

**Cause.** If no schedule has `include`, `MonitoredBackups` selects one backup, the newest of any schedule.

**Fix.** Schedules with different selections are monitored one by one.

**Test.** `MonitoredBackupsTest.eachOfTwoSchedulesWithDifferentExcludesCounts`.
