# A repair before the next backup hides a data loss (open)

**Found by** an independent tester of the fixes of 0.3.0.

**Trigger.** All replicas of a range lose their files, and the repair that `status` advises runs before the next backup.

**Effect.** No `data_lost`; the last backup with the rows is not held.

**Cause,** from reading the code. Only a backup records a loss. The repair closes the gaps, so `LossCheck.findUnprotectedHosts`
sees intact replicas, although each has a new loss ID.

**Not fixed,** and no fix was tried. Workaround: `hold` it, or run `backup` before the repair.

**Test.** None yet.
