# Some schedules differed from cron

Found by an independent tester of the interfaces. `SUN-THU` was rejected, and `0 2 */2 * 0` ran on more days than in cron.

Cause: cron-utils reads `SUN` as 7, and joins two restricted day fields with OR, also where one starts with `*`. The new test
found the opposite with six fields: `0 0 2 1,15 * MON` did not run in the first 18 days of January 2027.

Fix: `CronTimes` writes 0 for a `SUN` that starts a range, gives the library one day field at a time, and joins the results
as crontab does. The cost is that a schedule that restricts both day fields can run on other days after the upgrade.

A later tester found that this left out `SUN-7`, which ran only on Sundays. It now means every day, like `0-7`.

Test: `BackupScheduleTest.matchesTheSameDaysAsCrontab`.
