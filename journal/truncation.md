# TRUNCATE during a backup

## Problem

`TRUNCATE` is not in the metadata log. If it falls between two nodes' snapshots, the restored table is a mix of before and
after. The design compares truncation records before the first and after the last snapshot, and snapshots a changed table
again.

## A case that the comparison misses

Node A applies the statement before the first read, and node B after the last. Neither record changes, yet the snapshots
are a mix. `SchemaBarrierIT` reproduces the state by dropping `TRUNCATE_REQ` on one node.

Records hold only a local time, so they cannot be matched to a statement. We compare their ages, each by its own node's
clock. A truncation is pending while the newest record is under 60 s old, and another node has no record or one that is
more than twice as old. The factor of two needs no tuning: a completed statement whose nodes were 50 ms apart is pending
for 50 ms, and a node whose record is from yesterday is waited for until the statement would have timed out.

## Options

| Option | Result |
| --- | --- |
| Snapshot only the changed table again (the design) | Not built. A node manifest would combine two attempts with different epochs, and a table that is truncated often could still fail every round |
| Repeat every snapshot, up to 10 times (84bbf5e) | Simple, and correct. Review showed that it starves: if some table is truncated during every round, the backup ends `data_only` after 11 rounds |
| Save the table as empty if every node has truncated it since the request; otherwise repeat | Chosen. With 5 s snapshots and a truncation every second, the simulated backup is restorable after one round |

Leaving out the files is right because the statement had not finished at the request, so every write that the backup
promises preceded it or was concurrent with it. The price: rows written to that table between the truncation and the
snapshot, which no promise covers, wait for the next backup. Every node must have the record, because a statement that
fails halfway leaves rows in the cluster.

## What the records cannot show

`TruncationIT` blocks Cassandra's post-flush executor, as another table's slow flush does. Version 0.1.0 then called two
mixed states restorable:

| Case | Restored |
| --- | --- |
| A second statement, which one node applies later than the time between the two | That node's 10 rows of 30 |
| No durable writes and no snapshot: every node has discarded the memtable, and none has a record yet | The flushed rows, without the newer ones |

| Option | Result |
| --- | --- |
| Wait until every record is 60 s old | Not built. Any team's `TRUNCATE` would add up to a minute to the backup |
| Count each node's truncations in the plugin | Not built. Counts have no common start after a restart, and one failed statement shifts them for good |
| Ask the coordinators | Chosen. A coordinator holds a callback for each node that has not answered, so the plugin needs no state and no clock |

Nodes are not read at one instant: a node can be read just before it finishes, and the coordinator just after. So the
records are read once more after the coordinators are idle, if any table has a recent one. A callback does not name its
table, so a running statement makes every recently truncated table wait.

A coordinator whose agent is down cannot be asked. But it sends one message to all nodes, and each answers with that message's ID after it has written its record.
The plugin notes those answers, and equal IDs on all nodes settle the table (c387c96d). With the coordinator's agent dead and a replica paused for 3 s, two backups of three real nodes
took 0.76 and 0.84 s, and restored only the rows that followed the statement. Otherwise, as after a plugin's start, records more than 1 s apart are awaited for the full 60 s. In what
remains, and after a statement that timed out, no node has finished a truncation between its own snapshot and the last
one, and the statement was not acknowledged. The cluster itself returned those rows at the end of the last snapshot.
`TruncationIT` compares the two for a statement that times out.
