# A backup that overlaps a restore

## Problem

A backup looked for a restore's mark in two places: each node's snapshot, and the captured schema. Two sequences passed
both and were listed `restorable` without the table's rows:

1. A whole restore runs after the first node's snapshot. Another node then takes a new snapshot, because its agent
   restarted, and the new barrier captures the finished table. The first node counts toward its coverage with no rows.
2. A client sets the table's comment, which was the mark. The restore fails, and nothing names the table any more.

`BackupDuringRestoreIT` has both. At 883ab03 the first restored 50 of 100 rows, and the second listed an empty table.

## A restore between two snapshots

| Option | Result |
| --- | --- |
| A node that lacked the table does not count for it | Misses a table that existed and was empty. Makes every `CREATE TABLE` during a backup `incomplete` |
| Compare the table's epoch with the snapshots' | Cannot tell a restore from any `ALTER TABLE`, and there is one every few seconds |
| Ask the catalog which restores ran | A read-only restore, or another repository's, is not there |
| The plugin remembers each table's last marked epoch (chosen) | Exact. It follows the metadata log for placements already |

A node that has restarted or skipped entries says from which epoch it knows the marks, and the capture moves to another
node. Naming the table would have been enough, but repeating the snapshots gives a `restorable` backup, and 300 teams
restore often. After three repetitions the table is named.

## A mark that a client cannot remove

There is none: CQL can replace every option that CQL can set. A security label cannot be part of `CREATE TABLE`, and a
trigger would block writes. So three things each cover the others' holes:

| | Covers | Does not cover |
| --- | --- | --- |
| The letter case of `'enabled': 'fAlSe'`, which Cassandra keeps and ignores | A changed comment, for any restore, also just before the mark is removed | A statement that sets the compaction too |
| A backup names the tables of the catalog's unfinished restores | Both options, until the release | A read-only restore |
| The release marks the tables again | Everything after the failure | A read-only restore whose manager dies |

Left open: during a read-only restore, one client replaces both options, and a backup runs before that restore's release.
