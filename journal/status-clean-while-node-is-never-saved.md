# `status` is clean while a node is never saved

**Found by** an independent tester of the interfaces.

**Trigger.** An agent answers, but its uploads always fail.

**Effect.** Every backup lacks the node, and `status` is clean.

**Cause.** `StatusProblems` checks whether nodes answer, and not what the newest backup and point hold.

**Fix.** `RecentResults` derives problems from the results, so that an unforeseen cause shows too. `node_not_saved` names a ready
node that the newest two backups, or the newest two points, lack, with the reason from the root manifest. A single result would
report every restart until the next backup. A point that hangs fails no task, so `point_overdue` reports the age of the newest.
Many problem codes had no alert rule. Two rules now cover them, and one of those also covers any later code.

**Cost.** Each `status` and scrape lists one series and reads two point entries. A node that was down for two backups stays
reported until the next one.

**Tests.** `ManagerTest.statusNamesTheNodeThatEveryBackupLacks`, `StatusProblemsTest` and `problem-alerts.yaml`.
