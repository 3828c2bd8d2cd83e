# A restore that any manager can resume, and that a late one cannot harm

## Reconciling instead of replaying

A restore issues thousands of statements, and its manager can stop after any of them without knowing whether the last
was committed. A recorded position in a statement list would cost a catalog record per statement and still leave that
doubt. Instead each step is a pure function from the target's current schema to the statements that are still missing
(`SchemaSteps`), applied until it returns none. The catalog holds only the plan, the phase and a state per node.

The whole plan is stored, compressed, and not derived again from the request: after `--replace` has dropped a table, the
target no longer shows what was decided.

## Dropping by table ID

CQL drops by name. A check before `DROP TABLE` leaves a window in which a paused manager can drop the table that its
successor has restored. A CMS member executes a transformation against one epoch and appends it only at the next, so a
check inside the transformation is atomic with the commit. The plugin wraps the statement in such a check and submits it
on a member. The log holds only the plain statement, so a node needs no plugin to replay it. A custom transformation kind
was rejected for that reason: a node without the plugin could not start.

## Marking unfinished tables

| Option | Why not |
| --- | --- |
| `disableautocompaction` on each node | Lost at a restart, and invisible |
| A catalog record | A read-only restore writes none, and it is not ordered against a snapshot |
| Table `extensions` | CQL cannot set them |
| A comment prefix and `compaction = {'enabled': false}` (chosen) | Costs one more change per table |

The mark is part of `CREATE TABLE`, so no snapshot can see the table without it. It shows in `DESCRIBE`, and it records
the table's own compaction setting.

## Checks

We began a list of the settings that disable a feature, and replaced it before it ran: the plugin applies the real
statements to a copy of the schema in memory. That also finds missing classes, unknown memtable configurations and index
names that are taken, before `--replace` drops anything. It refused two of our own rendering bugs without a change to the
cluster. It runs on one node, so it assumes that the nodes are configured alike, as Cassandra's own DDL does.

## Views

Views are built from the restored base table. Their own saved files are captured at another instant than the base
table's, and a difference between the two would be permanent.

Wrong guess: that a view is complete when every node lists it in `system.built_views`. On two nodes, one of three rows was
missing. The first node's build had sent it 0.1 s before the second node created the view, and it was left in the sender's
batchlog. Waiting for the view write counters, with a timeout, did not help. Waiting until each node's
batchlog held nothing older than the end of its build did. The plugin now [writes the view rows itself](restore-views.md).

## Grants

Each node revokes a table's grants when it applies the drop, at its own clock. At first they were read before the drop, kept in
the catalog, and written back after every node had applied the later creation. [A guard](restore-races.md#grants) has replaced that.

The wait was not enough, and the guard's removal needs it too. Cassandra publishes an epoch first, and revokes grants afterwards, in a post-commit listener. A lagging
node applies bulk drops and creations as one step, so it reported the final epoch while it was still revoking. A new test
in `LiveRestoreIT`, a cancelled `--replace` of 20 tables with one lagging node, lost 19 of the 20 grants. A completed restore
uses the same wait. A node now confirms an epoch only after its log follower has finished it.

## Departures from the design

- An empty target table with the same columns is filled, not dropped: a write could arrive between the check and a drop.
- `--replace` takes its backup after the download and not before it, so that [writes are blocked](restore-races.md) as briefly as possible.
- `--roles` merges by write time. A role that was dropped on the target after the backup stays dropped, and the result names it.
