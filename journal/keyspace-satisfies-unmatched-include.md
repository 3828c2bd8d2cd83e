# `restore --include 'shop.*'` completed with no table

**Found by** an independent tester of [the fix for views](view-satisfies-unmatched-include.md). The backup had `--exclude shop.items`, the keyspace's only table. The restore completed with 0 tables and no warning.

**Cause.** The backup has the keyspace's own definition, which `SourceSelection` counts as a match, so that a keyspace without tables can be restored.

**Fix.** The keyspace counts only if the backup's schema has no table in it. **Cost:** such a backup's types and functions cannot be restored alone by that glob.

**Test.** `RestorePlannerTest.keyspaceWhoseTablesTheBackupExcludedMatchesNoInclude`.
