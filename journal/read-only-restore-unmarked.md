# A client could remove the whole mark of a read-only restore

## Symptom

A review of the code found it, and an independent tester of restores reproduced it. After one `ALTER TABLE` of `comment` and
`compaction` during `restore --read-only`, a backup was `restorable` with 0 of 1,000 rows.

## Cause

Both parts of the mark are table options. Backups also read the catalog's restores, but a read-only one is not among them.

## Fix

A read-only restore also prefixes the comment of the first partition key column, which only `COMMENT ON COLUMN` changes.

Table IDs in the nodes' fill records were rejected: no other manager knows whether a read-only restore has ended, so a record
on a node that was down could never be deleted safely. The schema is ordered against snapshots and survives the manager.

## Cost

Two more statements for each table of a read-only restore.

At first, a column whose own comment exceeded 103 characters got no prefix, because `max_comment_length` is 128. Cassandra checks
that only where it validates a client's statement, so the plugin now skips the check for the mark.

## Test

`BackupDuringRestoreIT.tableOfAReadOnlyRestoreStaysUnfinishedAfterAClientReplacesItsCommentAndCompaction`,
`RestoredSchemaStateIT.readOnlyRestoreMarksAColumnWithTheLongestComment` and `FillMarkTest`.
