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
pending nodes also removes the triggers of released restores.

## Proving that the block held

At 883ab03 the restore set the block and then trusted it. Tests against that commit, on real nodes:

| Steps | Result at 883ab03 | Cause | Now |
| --- | --- | --- | --- |
| Kill the manager, `DROP TRIGGER`, write | `completed`, write lost | The successor set a new block and reused the old backup | A successor takes its own backup |
| `DROP TRIGGER` in `creating_schema` | Table dropped | The precondition was only the table's ID | It includes the table's epoch |
| Write through a partitioned node | `completed` | A node that was marked down was skipped, although its agent answered | Refused, or fails before the drop |
| `IF NOT EXISTS` on Paxos v2, lagging coordinator | 5 of 5 lost | Replicas filtered only mutations | They filter proposals too |
| `nodetool import` during the backup | 1 of 1 lost | An import runs no trigger | The backup is repeated |
| Start another repository's manager | Block removed within 8 s | It took an unknown restore for an ended one | It removes only blocks that it knows to be released |

The block has two parts, and each needs its own identity.

**In the schema**, the trigger's presence proves nothing, because it can be dropped and created again. The table's epoch does, and
the CMS member compares it atomically with each statement of the drop. That also catches a switch to Accord. The price is
another backup after a harmless `ALTER TABLE`. A unique trigger name for each block would avoid that, but would break the documented
`DROP TRIGGER`. The catalog needs no new field: a successor backs up again, or, once a table has been dropped, uses the
safety backup's schema epoch.

**On a node**, the plugin has a random block ID, which changes when it starts or a blocked table receives SSTables. The manager
reads it before and after the backup. Only nodes that gave the same ID twice and are in the backup count, and the others must not
be a local quorum. That is weaker than a majority: one of two replicas is enough.

Which Paxos messages to reject was decided from Cassandra's source. Only the last option was built.

| Option | Verdict |
| --- | --- |
| All proposals | The safety backup finishes acknowledged transactions by proposing them again, so it could not |
| Commits | The same, and v1 acknowledges a commit at `ANY` without any answer |
| Messages with an old epoch | The coordinator can catch up after it has read the table's triggers |
| Proposals whose timestamp is their ballot's | `PaxosRepair` also resends a proposal under its original ballot |
| **Proposals from nodes that have not drained their requests** | Costs a second round, which tells each node who has drained |

Not closed: the nodes' part cannot be checked atomically with the drop. A replica that restarts after its last confirmation
has no filter until its plugin starts, which matters only while an unreachable coordinator still lags behind the block.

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

A node that applies a drop late revokes the grants of whichever table has that name by then. 883ab03 kept the grants in the
fill record and wrote them again for each table that then had none. `GrantRestoreIT` showed three wrong results there: a
revoked grant returned after the late drop, another returned after a `cancel`, and a table that a client had dropped and
created again got the old table's grants. A `GRANT` from after the restore was in no record, so the late drop deleted it.

| Option | Verdict |
| --- | --- |
| Refresh the recorded grants in each pass | A `REVOKE` after the last pass, or while no manager runs, is still undone. The drop's row tombstone hides the evidence |
| Write back with the old timestamps | They lose to the drop's tombstone, which has the late node's current time |
| Replace Cassandra's listener in the plugin | A restarted node can apply the drop before the plugin is loaded |
| Delete the index rows through which the drop finds the grants | Each `GRANT` adds one again. A tombstone with a future timestamp prevents that, but cannot be undone |
| **Add an index row whose role is empty** | The only one built. The drop deletes all grants in one batch, which Cassandra rejects for the empty key; it logs a warning and goes on |

With that guard a replaced table's grants are never deleted, so nothing is written back, and no manager has to be running when the
node returns. It rests on how `CassandraAuthorizer` is written, which `GrantRestoreIT` checks. Its consequences:

- The guard is written and deleted with one timestamp, which the catalog records first. A paused manager cannot write it again,
  and one restore cannot delete a later one's. Saved grants get that timestamp too, so a repeated write loses to a `REVOKE`.
  Like every write to `system_auth`, this needs the nodes' clocks to agree to within the time between two changes.
- A client's drop of the restored table must still revoke. We first planned a check in each pass, but two seconds after
  `DROP` and `CREATE` it would delete the new table's grants. The plugin instead listens for the drop of the recorded table ID.
- A backup can hold a guard, so `restore --roles` removes those that it finds, once no node lags.

## Roles that were dropped later

A `DROP ROLE` after the backup hides the imported rows, and 883ab03 said nothing. Writing the rows with a new timestamp would
also bring back every login that was removed on purpose. So the restore compares the saved names with the target's after the
import, and names the absent ones.

## `CREATE TABLE IF NOT EXISTS` during `--replace`

Applications run it at each start. One that fell between a batch's drops and its creations failed the restore, with the whole
batch dropped, as `LiveRestoreIT` showed on 883ab03. Dropping the client's table is unsafe, because no precondition
of a drop can check that it is still empty. Only a bulk entry could drop and create atomically, and a shared cluster gets none.
So the conflict fails only its table. A rejection names no table in a structured form, and the steps are idempotent, so a batch
that fails is repeated in halves. The others are filled and unmarked, and then the restore fails.

A drop, or a new comment or compaction, between a table's creation and its import failed the agents' jobs, and so all tables.
The first fix skipped a dropped table silently, and left it to the manager's check of the marks. That does not extend to
an `ALTER`, which a client can revert before the check. So each agent reports the imports that Cassandra rejected. A truncation
of a table that the restore created needs no digest: any record of it is new.

## User types

Files store a type's fields by index. The planner used the header check's rule, which ignores field names because within one
cluster another name means `ALTER TYPE ... RENAME`. A type that was created separately can have another order, and `city` was
restored as `street`. Accepting names that occur at no other index would still read `(city, street)` as `(road, town)`, and
reordering would rewrite every value, including keys and their tokens. So names and order must match: in the plan, with
`--schema-from target`, and again when the types and tables are created.
