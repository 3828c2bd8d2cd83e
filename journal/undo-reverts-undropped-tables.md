# The undo of a cancelled `--replace` reverted tables that were never dropped

## Symptom

An independent tester of restores cancelled a `--replace` of 20 tables after one drop, wrote to another table, and ran
`undo_command`. All 100 new rows were gone.

## Cause

The command restored the whole safety backup. Only the text of one kind of failure had `--exclude` options.

## Fix

A `--replace` from a safety backup skips each table that still has its saved ID, with a warning, unless `--include` gives its
exact name.

Recording the dropped tables in the command was rejected: a cancellation is recorded while a drop may be in flight, and
commands that were already printed would stay wrong.

A restore can also end between the drop of a view and that of its table. The undo therefore creates the saved views that a
skipped table lacks, and waits until Cassandra has built them. Creating them at the release was rejected: it cannot tell whether
a client has dropped the view.

## Test

`RestorePlannerTest.undoSkipsTheTablesThatWereNeverDroppedUnlessTheyAreNamed`, and `InterruptedDropsIT`, with
`undroppedTableGetsAllItsViewsBack`.
