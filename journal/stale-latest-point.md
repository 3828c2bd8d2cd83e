# `latest-point` was stale without a warning

An independent tester of retention and adoption reproduced it. One keyspace lacked a quorum, so points stopped while backups saved the others.
`restore latest-point` returned 100 of 1,000 rows and named no newer backup.

**Cause.** `PointResolver.describeNewerBackup` counted only `restorable` backups of the whole cluster.

**Fix.** It names the newest later backup that can restore any requested table, except one from between an adoption and its restore.

**Cost and limits.** `latest-point` still means the newest point. A refusal would fail the command after every backup until the next point.

**Test.** `RecoveryRulesTest.latestPointNamesANewerBackupOfTheRequestedTables`.
