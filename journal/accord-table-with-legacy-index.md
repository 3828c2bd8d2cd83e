# An Accord table with a legacy index never restores

**Found by** an independent tester of restores.

**Trigger.** No fault: a table has `transactional_mode = 'full'` and a legacy index that was created while it was empty.

**Effect.** The backup is `restorable`, but its restore stays in `building` without an error, and index queries fail. A restore into an
existing empty table fails with `RetryOnDifferentSystemException`, after it has added the rows.

**Cause.** Cassandra builds a legacy index with non-transactional reads, which `full` rejects. After a failed initial build it keeps the
status `FULL_REBUILD_STARTED`, and `TableInspector` looked only for `BUILD_FAILED`. So every failed build of a legacy index counted as pending.

**Fix.**

- A legacy index that has that status, is not queryable and has no running build fails the restore. The error names the node and the index;
  Cassandra keeps the exception only in its log. An interrupted build for an import leaves the index queryable, so it is still retried.
  A draining node reports no failure, because it repeats the build at startup.
- The restore alters the table that it has created to `mixed_reads` before the import, and back before it removes the mark. Both modes
  write through Accord, so neither change starts a migration.
- The plan refuses to fill an existing table in that mode if it or the saved table has a legacy index. The restore does not alter the mode of a client's table.

Building the index in the plugin was rejected from the source: adding an SSTable starts Cassandra's own build, whose failure marks the index
as not built.

**Cost.** Two more schema changes for each such table. One that stays unfinished keeps `mixed_reads`. The refusal also applies if the saved table is empty.

**Tests.** `TransactionalReplaceIT.accordTableIsRestoredWithItsLegacyIndex` and `TransactionalReplaceIT.failedBuildOfLegacyIndexFailsTheRestore`.
