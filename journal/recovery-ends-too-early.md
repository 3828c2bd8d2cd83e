# `latest` became the empty backup of a new cluster

An independent tester of retention and adoption reproduced it. With one schedule for each keyspace, the restore of one ended `recovery_pending`.
A `release` after a complete restore had the same result: `restore latest` returned 0 of 1,000 rows.

**Cause.** The state had one backup ID. A release deleted it with the position that identifies the backups from before the restore.

**Fix.** The state has one entry for each unrestored backup, and each ends by itself. An ended entry stays, with both of its positions.

**Cost and limits.** While any entry is pending, `latest` is refused for every new backup, also of restored keyspaces. A checkpoint keeps one small entry
for each recovered backup.

**Test.** `RecoveryRulesTest.recoveryLastsUntilEachSelectionIsRestored` and `backupFromBeforeTheRestoreIsRefusedAfterTheFormerOneHasExpired`.
