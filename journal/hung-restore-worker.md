# A worker that hangs at its start delays a restore (open)

**Found by** an independent tester of an earlier release.

**Trigger.** A restore worker hangs as it starts.

**Effect.** The restore waits over 5 minutes.

**Cause,** from reading the code. `WorkerProcess` applies the one-minute limit only once the worker has started.

**Not fixed,** and no fix was tried. Workaround: kill the worker.

**Test.** None yet.
