# A client's `CREATE TABLE` hides a `--replace` that failed after its drop

## Symptom

An independent tester of the operator's tools repeated `CREATE TABLE IF NOT EXISTS` during a `--replace`. The restore failed
and named its undo, but `status` was clean and later backups were `restorable` with an empty table.

## Cause

`RestoreHealth` and `DroppedByRestore` count only absent or marked tables.

## Fix

The restore marks the client's table as unfinished, like a table of its own whose mark a client has removed. Until then,
`DroppedByRestore` compares the table's ID with the plan. A table of any restore, such as an early undo, has a name-based UUID
and is left alone.

Comparing IDs only in `status` and in backups was rejected: a released restore has no plan, and a read-only one is not in the
catalog.

## Cost

The client's table has its compaction off until it is replaced or dropped. That includes a table that a client drops and creates
on purpose during a `--replace`.

## Test

`InterruptedDropsIT.tableThatAClientCreatesAfterTheDropIsUnfinishedUntilTheUndo`, and
`RestorePlannerTest.failedReplacementMarksAClientsTableButNotThatOfALaterRestore`.
