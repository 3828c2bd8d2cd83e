# The undo of a replaced unfinished table is refused

**Found by** an independent tester of the operator's tools.

**Trigger.** `--replace` replaced an unfinished table.

**Effect.** Its `undo_command` is refused for all tables.

**Cause,** from reading the code. `RestoreFailures.findUndoCommand` ignores that the safety backup is `incomplete`. Merely
accepting that table would remove its mark.

**Fix.** A `--replace` from a safety backup restores such a table's rows and leaves its mark, with a warning. That is the state that was
replaced. `--allow-incomplete` still removes the mark. Adding `--exclude` to the command was rejected: the writes that clients made to the
unfinished table would not return.

**Test.** `RestoredSchemaStateIT.undoBringsBackAnUnfinishedTableWithItsMark`.
