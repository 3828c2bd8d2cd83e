# The newest source with a table decides its grants

**Problem.** A drop revokes a table's grants, and a restore must undo that, but no earlier `REVOKE`. The restore told them apart by the target's tombstones. A drop deletes the
whole row and with it that evidence, and a new cluster has none. Three known issues had that cause.

**Rule.** A restore writes the backup's permissions that the newest later backup or point with that table's ID still has. The schema is captured after the snapshots, so
a source that has the table has its grants from before the drop. A keyspace is identified by its tables' IDs. A function has no identity, and keeps its saved grants.
Sources with incomplete or separately copied roles are not used, nor those from between an adoption and its restore, whose table IDs can equal the former cluster's.

The first version trusted the ID. A reviewer dropped a table, created it `WITH ID`, and took a backup: the restore of the first backup then omitted all 12 grants. No source records a table's creation.
But a drop revokes every permission, so a source now decides a resource only if it still has one of its saved permissions with the saved timestamp, as it usually has the creator's.
Otherwise the tombstones decide, as before.

| Option | Result |
| --- | --- |
| Sets alone, without any tombstone. This was the plan, and about 50 lines smaller than before (estimated) | Rejected. Nothing records a `REVOKE` or `DROP ROLE` between the last source and the drop. Five passing tests have that history, and would return a revoked grant: for 30 s with points, and for a schedule's interval without them |
| Each node records the grants as it applies a drop | Rejected. Only a quorum read before Cassandra's own revocation is exact, and it would delay every schema change on every node |
| Match the table by name | Rejected. After a migration that drops and creates a table, the new one has no grants, so the restore would have none |
| **Sets, and tombstones only after the newest source** | Chosen. It returns no grant that the former rule omitted for a good reason, and adds about 250 lines |

**Cost.** Planning bisects the later backups and the later points, which reads about 12 root manifests and schemas for a day of points, and then one source's `role_permissions`.
Tables that were dropped at different times have different newest sources. Four are read, and the tables beyond them are judged by tombstones alone, as is any table whose source cannot be read.
A cluster without grants pays nothing.

**What remains.** [A second `GRANT`](roles-restore-earlier-revoke.md) or [a recreated role](recreated-role-gets-old-grants.md) after the last source. The log holds those changes, so a restore to the epoch before
the drop would give the exact set, and the tombstone read could then go.

**Tests.** `GrantSetsTest`, and in `GrantLifecycleIT`: `newestBackupWithTheTableDecidesItsGrants`, `revocationInANewerBackupWinsOverARestoredGrant` and `revocationInANewerBackupWinsAfterADropOnTheTarget`.
