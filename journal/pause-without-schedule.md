# Without a schedule, `status` does not report a pause

**Found by** an independent tester of retention. `schedule pause` stopped the recovery points, and `status` said "Nothing needs attention".
The metric `schedule_paused` and its alert were right.

**Cause.** `StatusProblems.checkBackups` reports `schedule_paused` only if a schedule exists.

**Still open.** No fix was tried. It should also report it if a manager has published a policy with recovery points. About 20 cluster tests
pause the points, and those that also read `status` must be checked with that change.

**Test.** `StatusProblemsTest.pauseOfRecoveryPointsIsReportedWithoutASchedule`, expected to fail.
