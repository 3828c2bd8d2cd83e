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

## Remainder

A released restore no longer has its plan or its cluster's identity. So after a failed `--replace` with
`--skip-safety-backup`, and for all but the first 100 tables of a failed one with more than 500, later backups treat the
tables as dropped by a client. So do all backups during a `--replace --read-only`, which is not in the catalog.

## Test

`InterruptedDropsIT.backupsNameTheDroppedTableUntilAnUndoThatKeepsTheOtherTable`.
