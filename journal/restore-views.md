# Restoring materialized views

Cassandra pairs each replica of a base row with one replica of its view row. When a client changes the base row, each base
replica reads its own old value and deletes the old view row on its pair. Nothing compares a view with its base table later.

## Views and pending nodes

First wrong guess: that Cassandra's own build works while a node is down. With three nodes and three replicas, each node is
its own pair. On five nodes the restore stayed in `building`, because the build fails while a pair is down.

Second wrong guess: that it is enough for one filled base replica to write each view row to every reachable view replica, and
for a pending node to stream the view like a table. That is right only while no client changes a row, and our tests changed none.
A pending base replica has no old value, so it deletes nothing, and its pair keeps the row for good. With one of four agents
down and 300 rows changed, reads at `ONE` returned 85 stale rows, 49 of them deleted.

Only the last option was built. The others were rejected by reading Cassandra's source.

| Option | Verdict |
| --- | --- |
| Stream the base table through the write path | An old row that arrives after its deletion changes nothing, so it yields no view update |
| Leave the pending node's pair empty until the fill | A read repair of the view copies the rows there, and they go stale again. Two pending nodes can cost a view row its quorum |
| Compare view and base table after the fill | A scan of the view on every node, with a remote read for each row |
| Create the view after the fill | Keeps the restore available. But the fill would need definitions, grants and schema changes, and a view that exists already, or that must precede a static column, still needs the next option |
| **Require all replicas** | Accord tables have this rule already, so it is one more condition |

The price: with a node down the operator must `--exclude` the view, and a restore that loses a replica of the view's keyspace
waits, with all its tables.

Each base replica now writes only to its own pair. With one writer for all view replicas, a writer that had missed a client's
update would spread the old row, and its hint would later remove only one copy.

A client can still create a view while a node is pending. That node's build finds no base rows, and streaming bypasses the
write path, so the fill starts Cassandra's build again. Such a view has the weakness of the second option, which is why the manual
says to create it once no node is pending.

## What the base table may hold

| Input | What happened | Change |
| --- | --- | --- |
| Any view, on several nodes with `-ea` | `RequestCallbacks` asserts that `MUTATION_REQ` has a coordinator's handler | `READ_REPAIR_REQ`, which applies a mutation too and takes any callback |
| A partition with 120,000 null cells | `executeLocally` applies `tombstone_failure_threshold` | `queryMemtableAndDisk`, below the limits of a query. Paging would not do: a page counts live rows only |
| A row that grew past `max_mutation_size` | No mutation can hold it | One mutation for each cell |
| A value over 65,535 bytes in a view's key | No SSTable can hold the key | The view omits the row. Checking only the derived key failed the test, because a composite key throws while it is built |

## Failures

A failed restore named no cause. The node's last error was read after the retry delay, when the ring poll had cleared it. A node now
reports a cause for each table and goes on with the next. The manager retries only those tables, five times instead of
100, and unmarks the others before it fails. An attempt that a restart interrupts still counts only towards the 100.

The undo stalled for another reason. Cassandra's own build ran beside ours and failed on the same partition. `ViewBuilder.stop`
rethrows that failure, the drop of the view calls it from the log follower, and the node discards the entry. We now stop
Cassandra's build when ours starts, and mark the view as built when ours ends. That leaves a restore that is cancelled in between,
and a view whose build failed without us, so `--replace` also stops the builds before the drop. If it is cancelled at that
moment, a build that was running resumes only at the node's next start.

One run in three of the new tests found a second way in which the drop harms a node. Cassandra's build had sent a row before its
pair knew the view, so the row stayed in the batchlog, and the next `--replace` dropped the view seconds later. Each replay then
threw `CoordinatorBehindException` at that entry, which `BatchlogManager` neither catches nor removes. Deleting the entries first would
lose view rows if the drop did not follow, so each node waits for its batchlog instead: at most twice the write timeout plus 5 s.

Marking the view as built before creating it would keep Cassandra's build from starting. It was rejected because the mark
goes by name: left behind by a cancelled restore, it would leave a client's later view empty.
