# `--roles` undid a `REVOKE` on a table that was then dropped

Found by an independent tester of the clients. After a backup, a `REVOKE` and a `DROP TABLE`, `restore --roles` returned the
revoked grant.

Cause: a created table gets its saved grants with a current timestamp, to override the revocation by the drop.

Fix: a `REVOKE` leaves a cell tombstone, and removes the role from the index from which the drop deletes whole rows. CQL
shows neither, so `RevokedPermissions` reads a quorum of replicas directly, and the write omits permissions with a cell
tombstone. The second restore of an unfinished table had the same fault, and does the same. The cost is one read for each
role. `--dry-run` still lists the omitted permissions.

Still open, unless [a backup or point follows the `REVOKE`](grants-as-sets.md): another `GRANT` on that table puts the role back into the index. The drop then deletes the row, which discards
the cell tombstone, so the target keeps no evidence of the `REVOKE`. The drop deletes the index's partition too, so both tables are as after a plain
drop. Omitting every grant that a row tombstone hides would therefore omit all grants of every dropped table, which a restore promises to return.
A restore of the role's other permissions puts it back into the index too, so a second drop and restore have the same effect.

Test: `GrantLifecycleIT.restoreOfRolesUndoesTheDropButNotAnEarlierRevocation`.
`restoreOfRolesKeepsARevocationThatAnotherGrantFollowed` and `secondRestoreOfADroppedTableKeepsARevocation` are expected to fail.
