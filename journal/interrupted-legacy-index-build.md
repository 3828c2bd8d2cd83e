# A repair during the build of a legacy index fails the restore

**Found by** an independent tester of the latest fixes.

**Trigger.** `nodetool repair`, `cleanup` or `compact` runs on a restored table while Cassandra builds its legacy index.

**Effect.** The restore failed. All of its tables kept their marks, with compaction off, and later backups were `incomplete`.
`nodetool rebuild_index` repaired the index, but not the restore.

**Cause.** A regression from [the fix that reports failed builds](accord-table-with-legacy-index.md). These commands interrupt the initial build,
which leaves the index in the same state as a permanent failure.

**Fix.** While a restore awaits the builds, the plugin starts a failed initial build again, up to 10 times for each index, before it reports the failure.

`rebuildIndexesBlocking` was rejected from the source: it records the index as built before it flushes it, so a crash between the two would leave
an index that lacks rows. The plugin repeats Cassandra's initial build, which flushes first.

**Cost.** A permanent failure is reported after 11 builds. Each retry starts from the first row, and the eleventh interruption on one node still fails the restore.
The count lasts until the node restarts or the index is dropped.

**Tests.** `TransactionalReplaceIT.transientlyFailedBuildOfLegacyIndexIsRetried` fails without the fix. It causes the same state with a transactional mode,
because a test cannot time an interruption deterministically. `TransactionalReplaceIT.failedBuildOfLegacyIndexFailsTheRestore` had truncated its table,
so that a retry would succeed; its table now keeps the row that fails every build.
