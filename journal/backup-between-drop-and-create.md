# A backup during `--replace` was restorable without the dropped tables

## Symptom

An independent tester of restores took a backup after the first drop of a `--replace`. It was `restorable`, and `restore
latest` completed with 39 of 40 tables. Recovery points had the same fault.

## Cause

`RestoreOverlap` examined only the tables of the captured schema, and a dropped table is not in it.

## Fix

`DroppedByRestore` names each selected table that a restore replaces and the schema lacks. The backup is `incomplete` with
`restore_unfinished`, and a restore that requests the table needs `--allow-incomplete`. After a failure or cancellation this
lasts until the table exists again or the safety backup is expired. A completed undo, or a later backup of the table, ends it
for good, so that a client can drop the table later.

Dropping and creating table by table was rejected: it only shortens the window.

A released restore no longer has its plan, and only its safety backup names up to 500 tables. So with `--skip-safety-backup`, or
with more tables, the release creates each dropped table again, empty and marked.

## Remainder

A `--replace --read-only` is not in the catalog. Between its drop and its create, and for good if its manager stops there,
backups treat the table as dropped by a client.

## Test

`InterruptedDropsIT.backupsNameTheDroppedTableUntilAnUndoThatKeepsTheOtherTable` and
`backupsNameATableThatWasDroppedWithoutASafetyBackup`. No test has over 500 tables.
`backupsNameATableThatAReadOnlyRestoreHasDropped` is the expected failure of the remainder.
