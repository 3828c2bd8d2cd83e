# `latest-point` is empty after a data loss (open)

**Found by** an independent tester of the fixes of 0.3.0.

**Trigger.** A range loses its only replica.

**Effect.** Until the next backup, `status` is clean and `latest-point` restores no rows, without a warning.

**Cause,** from reading the code. The point has the loss, but neither `StatusProblems` nor `PointResolver` checks it.

**Not fixed,** and no fix was tried. Workaround: run `backup`, then follow `status`.

**Test.** None yet.
