# Dropping an excluded table stopped all backups

Found by an independent tester of the operator's tools. A schedule excluded `shop."Orders"`, beside `shop.orders`. After a client
dropped the first, every backup and recovery point failed with `no_matching_tables`.

Cause: the check for [mistyped exclude globs](unmatched-exclude-glob.md) saw only the current schema, in which the glob looks mistyped.

Fix: if a committed backup in the catalog has the glob, scheduled backups and points save their tables. They are `incomplete`, as with an unmatched
include glob, until the glob is corrected or removed. A new glob and a manual backup are still refused.

Omitting the table with the similar name was rejected: a client's `DROP TABLE` would end the backups of another, live table.

Cost: a mistyped glob is only reported, and its table is saved, if the schedule ran before the table was created or under 0.2.0.
A drop before the schedule's first backup still fails it.

Test: `TableSelectionIT.pointsContinueAfterTheExcludedTableIsDropped`.
