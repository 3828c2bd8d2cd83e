# A saturated store hides a restore's progress

**Found by** an independent tester of an earlier release.

**Trigger.** A restore saturates the store.

**Effect.** The CLI loses the managers, and progress falls.

**Cause,** from reading the code. `RestoreLifecycle.findRestore` needs a store request for each poll.

**Fix.** The manager that runs a restore answers a poll with `wait_ms` from its cached catalog. The CLI therefore stays with that manager, whose
progress is newer than the recorded one. A request without `wait_ms`, as that of `show`, still reads the store, so it sees another manager's `cancel` at once.

**Test.** `WriteBlockOutageIT` polls while the store answers nothing. The tester's run with a saturated store was not repeated.
