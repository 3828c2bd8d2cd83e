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

A `--replace --read-only` is not in the catalog, so backups treated its table as dropped by a client. The cluster that owns the repository now refuses
that combination. A record on the nodes was rejected: [no manager could delete it safely](read-only-restore-unmarked.md). The cost: while its catalog
is damaged or its store is full, the owner must use `--rename`, or drop the table itself.

## Remainder

A cluster can restore from one repository and be backed up to another. That catalog has no record of the restore, with or without `--read-only`,
so between the drop and the create its backups treat the table as dropped by a client. An agent serves one repository, so this takes a second set of agents, or
an interrupted restore after which the operator configures the other repository. The latter is reproduced: the backup is `restorable` without the table.

No fix was built. These were considered:

| Option | Why not |
| --- | --- |
| Refuse `--replace` on a cluster that does not own the repository | It is the only way to repeat an interrupted restore into a new cluster. Dropping the table by hand gives the same backups |
| Have agents report the tables that they stage | The other repository has other agents, and staged files expire |
| Mark the table before its drop, and report it from the plugin's history | A restart loses the history, and a client's drop of an unfinished table looks the same |
| Drop and create in one log entry | Only a bulk entry can, and a cluster with other tables gets none |
| Name the tables in a user type that exists from before the drop until the creation | It would work, as the schema is ordered against backups. But backups, restores and downloads must then all omit that type, and a crashed `--read-only` restore never removes it |

## Test

`InterruptedDropsIT.backupsNameTheDroppedTableUntilAnUndoThatKeepsTheOtherTable` and
`backupsNameATableThatWasDroppedWithoutASafetyBackup`. No test has over 500 tables.
`readOnlyRestoreDropsNoTableOfTheOwner` shows the refusal. `backupToAnotherRepositoryNamesTheDroppedTable` is expected to fail.
