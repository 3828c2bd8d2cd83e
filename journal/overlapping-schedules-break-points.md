# Overlapping schedules make every point incomplete (open)

**Found by** an independent tester of the interfaces.

**Trigger.** Two schedules overlap, and one has an exclude glob.

**Effect.** Every point is `incomplete`.

**Cause,** from reading the code. `SeriesRotation.uniteSelections` selects tables for the points that no schedule's backup saves.

**Not fixed,** and no fix was tried. Workaround: use one schedule.

**Test of the open bug.** [overlapping_schedules_break_points.py](../cli/src/test/known-issues/overlapping_schedules_break_points.py),
which `KnownIssuesIT` expects to fail.
