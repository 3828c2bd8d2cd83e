# A read-only store is not reported as unusable

**Found by** an independent tester of the interfaces.

**Trigger.** The store becomes read-only or full.

**Effect.** No `repository_unusable`.

**Cause.** The manager stops checking that it can write after its first successful write.

**Fix.** Each `status` repeats the conditional write of `catalog/probe`. The object exists, so nothing changes and a versioned
bucket gets no version, but the store checks the permission, and a directory needs a block for the temporary file.
Reporting the heartbeat's last error was rejected: a heartbeat is empty, and fits on a full file system.

**Cost.** One write and one read for each `status` and scrape. A store that accepts the probe but not a backup is reported by
its results: `point_overdue`, `backup_overdue` or `task_failing`.

**Test.** `FullRepositoryIT.expiryAndCleanupFreeAFullFileSystem`.
