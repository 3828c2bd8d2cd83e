# With two schedules, points omitted one schedule's tables

**Found by** an independent tester of stores and retention. With one schedule for `shop.*` and one for `bank.*`, every point omitted the tables above 8 MiB of the schedule that had not run last.

**Cause.** A point was offered the newest backup, and the newest that covers its selection. No backup covers the union of the schedules, so the agent dropped each base
that references the other schedule's packs.

**Fix.** A point is offered the newest backup of each selection that its series has pinned.

**Cost.** An agent reads one more node manifest for each schedule.

**Test.** `PointSeriesTest.pointReusesTheNewestBackupOfEachSchedule`.
