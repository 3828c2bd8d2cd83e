# A restore that completes while nodes are down

## The problem

Version 0.1.0 refused a restore if any member was unreachable, even for `--schema-only`, and waited for a node that died
later. In a ring of 120 nodes one is nearly always down. The procedure used blocking stubs, threads and the wall clock, so
no unit test reached it. It now runs on the backup's event loop and agent interface, and in the simulation.

## Where a late node gets its rows

Only the last option was built. The others were rejected by reading Cassandra's source.

| Option | Verdict |
| --- | --- |
| From the backup, with compaction left off until the node returns | A table would go without compaction for days, and the backup would stay pinned |
| From the backup, with compaction on | Brings back every row whose tombstone has been purged meanwhile |
| A full repair of the tables | Reads and hashes every replica to learn that one is empty, needs all of them up, and sends the late node's rows to the others too |
| **Cassandra's streaming from one filled replica** | What `nodetool rebuild` does, but for some tables and ranges. No new port, and Cassandra's own throttle applies |

Streaming has two hazards that the plugin closes. A tombstone that reaches the node during the stream could be purged
before its row arrives, so automatic compaction is off on that node meanwhile. A `TRUNCATE` aborts repairs but not
streams, so the plugin discards what it received if the table was truncated, and starts no stream while a truncation
that it has applied may still be running elsewhere.

A paused agent is a third way to bring rows back: it wakes up with staged files and a permission to import them. The
import therefore requires the table's mark, which is removed when compaction is turned on.

## Where the remaining work is recorded

A read-only restore may write nothing to the repository, and managers keep no state. So the record is a small file on
every reachable node, and the catalog only mirrors the pending nodes for `show`. Any manager finds the record by asking
two nodes every five seconds. A restore completes only once a quorum of each range has stored it, so every backup that has
a quorum sees it, and does not count the pending node. That node itself knows nothing.

A mark in the table's comment was the alternative. It cannot hold token ranges, and each change costs a schema entry per table.

## Nodes that join, leave or are replaced

We track which node is filled for which token ranges, and trust nothing that Cassandra's range movements copy: their source
may have been empty then. While the restore runs, a node that gains ranges loads them from the backup. Afterwards it streams
them again from a filled replica. That can copy rows twice, and compaction removes the copy. The ring that the plugin
reports holds the present replicas and those after the movements in progress, so a restore does not wait hours for a bootstrap.

## Views

A table with a view needs all its replicas; see [restore-views.md](restore-views.md).

## What the simulation found

Wrong guess: that a node which has imported its rows stays filled while it is unreachable. In 4 of 3,000 seeds a row was
missing at the end. In each, a filled node had been replaced at its own address, which keeps the host ID, had streamed from a
replica that was not filled yet, and was unreachable when the restore completed. The record now stays until every replica
has shown its disk's fingerprint after the last fill. Seeds 0 to 4,999 then passed.

In a run of 8,000, seed 6,142 cancelled a read-only restore while every node was down. Its release threw, and nothing resumes a
read-only restore. The manager now waits for the cluster there.

Seven planted bugs show that the simulation can fail. Each removes one thing that the procedure relies on, such as the
mark check of an import or the future replicas of the ring.

## Two datacenters

One run at `0927e96`: two nodes in `datacenter1`, two in `remote`, the only CMS member in `datacenter1`, no hints, and tables of
1,000 rows. The first restore started right after the kill, before Cassandra had marked the node down.

| Killed in `remote` | Replicas in `datacenter1` and `remote` | Restore | Result |
| --- | --- | --- | --- |
| One node | 2 and 0 | A dropped table; `--schema-only`; `--replace` | Completed in 4.8, 1.5 and 11.2 s, with no pending node |
| One node | 2 and 2 | `--schema-only` | Completed in 1.8 s, with no pending node |
| One node | 2 and 2 | A dropped table | Completed in 2.1 s. The plan and the result name the node, and `remote` as without `LOCAL_QUORUM`. `QUORUM` reads every row |
| Both nodes | 2 and 0 | Into a new keyspace | Completed in 2.2 s |
| Both nodes | 2 and 2 | Into a new keyspace | Refused, naming both nodes |

Within about a second of the nodes seeing each other again, `status` listed no pending node. The pending node's own SSTables
held all 1,000 keys.

## What remains

- A pending node whose Cassandra is up answers reads at `ONE` without the restored rows, until it is filled.
- A node that had imported most of the tables when it died is streamed all of them again.
- A node that imported its rows and then stays down for longer than `gc_grace_seconds` can bring back deleted rows, like any
  Cassandra node.
