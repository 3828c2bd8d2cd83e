# `CREATE TABLE ... LIKE` during a restore copies the mark

## Symptom

An independent tester of the operator's tools copied a table while it was restored. The copy kept compaction off, and every
later backup was `incomplete`.

## Cause

`FillMark` is not bound to a table ID, and `LIKE` copies the comment and the compaction options.

## Fix

When a restore finishes or is released, it removes its mark from every table outside its plan.

Putting the table's ID into the mark was rejected: the copy would no longer be reported, but its compaction would stay off.

## Remainder

A copy of a table that a restore has left unfinished is marked too, and no restore runs that could remove the mark. So is a copy that
gets a comment of its own, since the rest of its mark names no restore. `status` names both. An operator can set `comment` and
`compaction` of the copy with one `ALTER TABLE`.

## Test

`RestoredSchemaStateIT.copyOfATableThatIsBeingRestoredLosesTheMark`. For the remainder,
`table_copy_inherits_restore_mark.py`, which `KnownIssuesIT` expects to fail.
