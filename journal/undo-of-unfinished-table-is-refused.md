# The undo of a replaced unfinished table is refused (open)

**Found by** an independent tester of the operator's tools.

**Trigger.** `--replace` replaced an unfinished table.

**Effect.** Its `undo_command` is refused for all tables.

**Cause,** from reading the code. `RestoreFailures.findUndoCommand` ignores that the safety backup is `incomplete`. Merely
accepting that table would remove its mark.

**Not fixed,** and no fix was tried. Workaround: add `--exclude` for that table.

**Test of the open bug.** [undo_of_unfinished_table_is_refused.py](../cli/src/test/known-issues/undo_of_unfinished_table_is_refused.py),
which `KnownIssuesIT` expects to fail.
