# `CREATE TABLE ... LIKE` during a restore copies the mark

## Symptom

An independent tester of the operator's tools copied a table while it was restored. The copy kept compaction off, and every
later backup was `incomplete`.

## Cause

`FillMark` is not bound to a table ID, and `LIKE` copies the comment and the compaction options.

## Fix

Open, and not attempted. An operator can set both `comment` and `compaction` of the copy with one `ALTER TABLE`.

**Test of the open bug.** [table_copy_inherits_restore_mark.py](../cli/src/test/known-issues/table_copy_inherits_restore_mark.py),
which `KnownIssuesIT` expects to fail.
