# `--roles` gave a recreated role the former role's grants

**Found by** an independent tester of the operator's tools. After a backup, a role was dropped and created again, and its table was dropped. After `restore --roles`, the new role could read the table.

**Cause.** The grants on a created table are written with a current timestamp, unless [a cell tombstone shows a `REVOKE`](roles-restore-earlier-revoke.md). `DROP ROLE` leaves a partition tombstone.

**Fix.** Each saved grant carries its timestamp, and `RevokedPermissions` omits it if the role's partition was deleted later. This needs no further read.

**Test.** `GrantLifecycleIT.restoreOfRolesGivesARecreatedRoleNoFormerGrant`.
