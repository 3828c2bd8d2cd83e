# Backups that follow a disaster

## Problem

Retention and `latest` assumed that a newer backup is a better one. After a loss it is a correct backup of less data. At
883ab03 a new cluster with `last: 3` that adopted a repository kept with `last: 200` expired 11 of 16 backups, and its
`restore latest` completed with no user table. `status` had advised the adoption. `RecoveryIT` has these steps, and two
in which a keyspace at RF 1 loses a replica. Only the chosen options below were built.

## The former policy

| Option | Why not, or why |
| --- | --- |
| Hold every earlier backup | 200 `release` commands |
| Keep the policies under their names | A manager's default name is its address. A rebuilt host would replace the policy within a second |
| Keep them under a name that no manager can have | Chosen. The policy that a catalog repair adds had been cleared too, and now stays |

The former schedules count for retention only. For `latest` they would make a dead schedule look current.

## `latest` after an adoption

| Option | Why not, or why |
| --- | --- |
| Refuse to adopt on an empty cluster | Breaks a deliberate fresh start, and scripts |
| Skip backups without user tables | Applications create their empty tables at start-up |
| Look for a completed restore in the catalog | A read-only restore leaves none, and a released one has dropped its target's nodes |
| Ask the nodes once, at the adoption, whether a table of the last backup has rows | Chosen. If they do not answer, the answer is no |

A restore of only roles, the schema or some tables must not end that state, so a restore records whether it loads all tables.
The first version ended it at any user row: after the most urgent keyspace, the next hourly backup hid all others. The
adoption requires every keyspace, but not every table, since a cluster that only changed its addresses keeps dropping tables. The state
keeps the position of its end, because the empty backup is still the newest after the restore.

"Any row in any table" let an application's migrations pass for a restore: they create every keyspace, and write their version.

| Evidence of a restore | Why not, or why |
| --- | --- |
| A table ID that a restore derived | A restore into an empty table keeps the client's ID, and `--schema-only` derives one too |
| One row whose timestamp precedes the backup's end | A restore of one table passes, once migrations have created the others |
| Such a row in every table with saved data | Chosen. It errs toward a refusal if a table's rows have all expired |
| A completed restore of all tables in the catalog, and a table ID that derives from it | Also accepted, so that expiry does not disturb the usual order of steps |

Clients still pass for a restore if they write old timestamps into every such table.

## A sole replica's loss

The first design read the data gaps in the root manifest. That was a wrong guess: a sole replica has no gap, because it
holds whatever the cluster holds and no repair could close one. Making such backups `incomplete` fails for the same reason.
A node now reports a random ID of its newest loss; a counter would repeat after a rollback. The first commit that shows the
ID for a keyspace holds the earlier backup. A hold, not a retention rule, because only an operator knows when the rows are back.

Two more wrong guesses were found by reading the draft:

- A catalog-wide set of known IDs. A backup of another keyspace, such as a safety backup, would have consumed the ID.
- That the previous backup precedes the loss. With coverage `all` a backup does not wait for a restarted node's disk check,
  so it can lack the rows and the ID. It is marked `unchecked`, and retention keeps the last one that is not.

The new fields do not raise `min_writer_version`, so that managers upgrade one at a time. A manager of 883ab03 ignores
them, and can omit them from a checkpoint: the protection needs every manager upgraded.
