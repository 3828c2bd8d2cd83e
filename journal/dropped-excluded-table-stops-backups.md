# Dropping an excluded table stopped all backups

Found by an independent tester of the operator's tools. A schedule excluded `shop."Orders"`, beside `shop.orders`. After a client
dropped the first, every backup and recovery point failed with `no_matching_tables`.

Cause: the check for [mistyped exclude globs](unmatched-exclude-glob.md) saw only the current schema, in which the glob looks mistyped.

First fix: a glob that a committed backup had was only reported. But a tester found that a drop before the schedule's first backup still failed it,
and a mistyped glob saved its table if the schedule had run before the table was created.

Fix: scheduled backups and points never fail for such a glob, and what they save no longer depends on the excluded table's existence. The table with the similar name is
[omitted and reported](unmatched-exclude-glob.md) from the start, or saved if an include glob names it exactly. So a client's `DROP TABLE` changes the backups of no other table.

Test: `TableSelectionIT.pointsContinueAfterTheExcludedTableIsDropped` and `CapturedMetadataTest.scheduledBackupOmitsATableThatIsExcludedInAnotherCase`.
