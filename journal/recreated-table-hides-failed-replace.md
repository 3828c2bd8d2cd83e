# A client's `CREATE TABLE` hides a `--replace` that failed after its drop

## Symptom

An independent tester of the operator's tools repeated `CREATE TABLE IF NOT EXISTS` during a `--replace`. The restore failed
and named its undo, but `status` was clean and later backups were `restorable` with an empty table.

## Cause

`RestoreHealth` and `DroppedByRestore` count only absent or marked tables.

## Fix

Open, and not attempted. Both should compare the table's ID with the replaced and the planned one. An operator can run the
restore's `undo_command`.

**Test of the open bug.**
[recreated_table_hides_failed_replace.py](../cli/src/test/known-issues/recreated_table_hides_failed_replace.py), which
`KnownIssuesIT` expects to fail.
