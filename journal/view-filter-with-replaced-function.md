# Two kinds of view filter do not restore as they were (open)

**Found by** an independent tester of the fixes of 0.3.0.

**Trigger.** A view's filter calls a function that was replaced later, or has a cast after `CONTAINS`.

**Effect.** The restored view has other rows, or backups are `incomplete`.

**Cause,** from reading the code. `FilterConverter` evaluates the function's current body, and does not use the element type for
`CONTAINS`.

**Not fixed,** and no fix was tried. Workaround: create the view again.

**Test.** None yet.
