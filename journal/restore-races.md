# Statements that race a restore

`RacingRestoreIT`, run against 0.1.0 on two nodes, showed four wrong results. A `--replace` under writes lost 13
acknowledged writes. Two restores into one empty counter table both completed. A `TRUNCATE` between the imports of two nodes
ended as `completed`. A change of the replication during the download made `--replace` drop the table and then fail.

## Writes during `--replace`

A write between the safety backup's snapshot and the drop is in neither. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Keep the dropped table's files, and back them up afterwards | A replica acknowledges a write to a table whose store it has just removed (`Keyspace.applyInternal` logs it and goes on). The only copy would also be unsaved for a while |
| Reject writes in the plugin | Lost at a restart, absent where the plugin is, and a coordinator's local write passes no hook |
| Revoke `MODIFY` | Needs authorization, and does not stop superusers or grants on the keyspace |
| A constraint that is always false | Does not stop deletions |
| **A trigger whose class does not exist** | Every coordinator rejects every write, with an error that names the class |

The trigger is in the schema, so it survives restarts. Only `CREATE TRIGGER`'s validation loads the class; applying the log
entry logs a warning. A replica that has applied the entry rejects writes from a coordinator that has not. Each reachable
node then waits for the requests that it was already executing, and the safety backup starts. Writes fail from then until
the table is created again, which is why this comes after the download.

A manager that is paused can commit the trigger after its restore has been cancelled and released. So the task that fills
pending nodes also removes such triggers.

## Two restores, one table

The mark in the comment is the lock, but it has an ABA problem: the first restore can mark, fill and unmark a table between
the second's check that it is empty and its own mark. Checking for rows again after the mark would fail a restore as soon as
a client writes. Instead the mark carries the epoch of the plan, and the CMS member rejects it if the table's own epoch is later.

## `TRUNCATE`

It is not in the metadata log. The catalog holds one digest per node of its truncation records for the restored tables,
from the plan, and the restore fails if a digest differs after the imports. One digest per node keeps the manager's state
independent of the number of tables.

## Grants

`DROP TABLE` revokes a table's grants, so a restore that creates a table reads the saved ones. Reading them by CQL during each
backup would slow it, and would not help older backups. One agent instead reconciles the saved replicas of
`system_auth.role_permissions` while the restore is planned.

Our first test found the grants intact on 0.1.0. It had revoked one of three permissions before the backup, after which the drop left
the other two in place. With a `GRANT` after the `REVOKE`, the drop removed them and the test failed as expected.

A node that applies a drop late revokes the grants of whichever table has that name by then. The grants are therefore kept in
the nodes' fill record until every member has applied the drop, and written again for each table that then has none. A table
whose last grant an administrator has revoked meanwhile looks the same, and gets its grants back.
