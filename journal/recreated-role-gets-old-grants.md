# `--roles` gave a recreated role the former role's grants

**Found by** an independent tester of the operator's tools. After a backup, a role was dropped and created again, and its table was dropped. After `restore --roles`, the new role could read the table.

**Cause.** The grants on a created table are written with a current timestamp, unless [a cell tombstone shows a `REVOKE`](roles-restore-earlier-revoke.md). `DROP ROLE` leaves a partition tombstone.

**Fix.** Each saved grant carries its timestamp, and `RevokedPermissions` omits it if the role's partition was deleted later. This needs no further read.

**The same without `--roles`.** The first fix checked only the grants that `--roles` merges under their saved names. A test of the other cases showed that a plain restore,
and one with `--rename`, gave the new role the former one's grants on the table and the keyspace. Every write of a saved grant now makes the check.

**Cost.** One read for each role. It names the rows, because a role that has created many dropped tables can exceed `tombstone_failure_threshold`. A role that was dropped by mistake and
created again needs a new `GRANT`. The evidence ends when compaction purges the tombstone, after 90 days at the earliest.

**Still open,** unless [a backup or point precedes the drop](grants-as-sets.md). An independent tester gave the new role the same grants before the table's drop. The restore omits them too, and no warning names them: the drop's row tombstone does not show which permissions it deleted.

**Test.** `GrantLifecycleIT.restoreOfRolesGivesARecreatedRoleNoFormerGrant` and `restoreWithoutRolesGivesARecreatedRoleNoFormerGrant`. `recreatedRoleGetsAGrantThatItHadAtTheDrop` is expected to fail.
