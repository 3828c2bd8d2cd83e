# A lagging node returned the rows of a dropped table

**Found** while reviewing what a node that is 30 s behind contributes to a backup.

**Trigger.** `DROP TABLE t`, then `CREATE TABLE t ... WITH id` with the old ID, while one replica is still behind the drop.

**Effect.** That replica saved the old table under the ID of the new one. The backup was `restorable`, and on three real nodes its restore returned all 20 dropped rows beside the new one. The header check finds it only if the columns differ.

| Option | Verdict |
| --- | --- |
| Compare `TableMetadata.epoch` | Rejected. Every `ALTER` raises it too |
| Leave out each node that is behind a creation | Rejected. Some node always is |
| The capturing node reports the creations since the oldest snapshot's epoch, and a snapshot that began before one omits that ID | **Chosen.** For an ordinary creation, such a snapshot has no entry to omit |

The node still counts for the table: it could acknowledge no write to the new one before the request. A creation after every snapshot's epoch is not reported, so that a backup which
precedes the drop on all nodes keeps the rows. Only consecutive epochs give a creation, since a false one would omit live rows.

**Entries that the capturing node has not seen.** It knows no creation before its plugin's start, or among the entries that it skipped with a metadata snapshot. But a table whose
`TableMetadata.epoch` is not above a snapshot's epoch was certainly created before that snapshot. For any other table that changed in such a gap, the older snapshot omits the table,
and its node does not count for it, because the table may only have been altered. That costs one replica of those tables, and only while a node lags for longer than another takes to restart.

**Test.** `SlowDropIT.stalledNodeDoesNotReturnTheRowsOfATableWhoseIdWasUsedAgain` and `stalledNodeDoesNotCountForATableWhoseCreationNoCapturingNodeHasSeen`.
