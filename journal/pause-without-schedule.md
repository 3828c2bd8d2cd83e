# Without a schedule, `status` did not report a pause

**Found by** an independent tester of retention. `schedule pause` stopped the recovery points, and `status` said "Nothing needs attention".
The metric `schedule_paused` and its alert were right.

**Cause.** `StatusProblems.checkBackups` reported `schedule_paused` only if a schedule existed.

**Fix.** It also reports it if the managers' published policies call for recovery points.

**Cost.** `status` exits 1 during such a pause.

**Test.** `StatusProblemsTest.pauseOfRecoveryPointsIsReportedWithoutASchedule`.
