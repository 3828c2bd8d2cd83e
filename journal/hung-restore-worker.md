# A worker that hangs at its start delays a restore

**Found by** an independent tester of an earlier release.

**Trigger.** A restore worker hangs as it starts.

**Effect.** The restore waits over 5 minutes.

**Cause,** from reading the code. `WorkerProcess` applies the one-minute limit only once the worker has started.

**Fix.** The start has the same limit, after which the process is killed at once and its tasks are repeated.

**Test.** `WorkerProcessTest`, which waits for that minute.
