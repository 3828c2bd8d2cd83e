# The write block of `--replace` lasts for the whole upload (open)

**Found** in a test of an earlier release. With a slow upload, writes failed for 50 to 113 s while `status` was clean.

**Cause.** `SafetyBackup.backUpTables` blocks writes before its first backup.

**Not fixed,** and no fix was tried. A backup before the block would leave only the remainder to the blocked one. An operator gets that effect with `schemafence backup` just before
the restore.

**Reported.** `status` now has `writes_blocked` with the tables, which `WriteBlockScopeIT` checks. The block is as long as before.

**Test of the open bug.** `WriteBlockScopeIT.writesAreBlockedOnlyAfterTheEarlierRowsAreUploaded`.
