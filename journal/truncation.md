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
