# A saturated store hides a restore's progress (open)

**Found by** an independent tester of an earlier release.

**Trigger.** A restore saturates the store.

**Effect.** The CLI loses the managers, and progress falls.

**Cause,** from reading the code. `RestoreLifecycle.findRestore` needs a store request for each poll.

**Not fixed,** and no fix was tried. Workaround: set `rate-limit`; follow with `show`.

**Test.** None yet.
