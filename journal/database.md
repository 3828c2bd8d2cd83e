# The database: Apache Cassandra 6.0-alpha2, unmodified

## Problem

A backup needs a schema that is at least as new as every node's files. The customer changes the schema every few seconds
on 120 nodes, so there may be no instant at which all nodes report one schema version. A schema version in Cassandra 5.0
is a digest: two of them are equal or different, and neither is newer. Nothing can be proven from that.

## Decision

Cassandra 6.0 orders schema and topology changes in one Paxos-replicated log. A position in it, the epoch, is
comparable. "The schema is new enough" becomes `schema epoch >= every snapshot epoch`, and the same log says which node
replicated which range at each epoch. The design prescribed this version, and no alternative was built:

| Alternative | Why not |
| --- | --- |
| Cassandra 5.0 with a wait for schema agreement | The wait has no bound under continuous changes |
| A patched Cassandra with a snapshot that records its epoch | Operators would have to run our build of their database |
| A simulated database | It would have none of the behavior in the next section |

The price is an alpha release and a dependency on its internal classes. Only the `plugin` module imports them, and it
refuses every other version.

## What its source changed in our code

| Finding in 6.0-alpha2 | Consequence |
| --- | --- |
| A node removes a dropped table's store before it publishes the epoch of the drop | A snapshot checks for the store after pinning. If it is gone, the table is left out and the snapshot waits for that epoch |
| `DROP TABLE` waits for every open read of the table (`readOrdering`) on the log's thread | A capture that held a read open during disk I/O would block the whole metadata log. See [memtable-capture.md](memtable-capture.md) |
| `TRUNCATE` discards SSTables first and saves its record afterwards | Comparing records after the snapshots could miss a truncation that a snapshot saw. Both steps hold the table's monitor, so the snapshot passes through that monitor after pinning |
| A replacement at the same address is `JOINED` while it streams | A node counts as ready only after its daemon's setup has completed, and not during `nodetool rebuild` |
| A node that catches up from a metadata snapshot skips epochs | Placement history is marked incomplete across such a gap, unless the placements' own `lastModified` epoch precedes it |
| `ALTER TABLE`, even of the comment, can flush the table | The first capture benchmark altered its busiest table, and so measured a flush without intending to |

One gap remains, read from the source and not reproduced. With both `durable_writes = false` and `auto_snapshot: false`,
`TRUNCATE` discards the memtable before it takes the monitor. A backup that takes its snapshot and reads the truncation
records entirely between those two steps sees the SSTables without the memtable. Such a table has the same content after
any crash of the node.

## Accord tables

The question was whether a snapshot holds every acknowledged transaction. It does not. Accord acknowledges a transaction
once its outcome is decided, and applies it to the table afterwards. `TransactionalMode.full` documents that the client's
consistency level is ignored and the commit runs at `ANY`.

`AccordIT` shows it on two nodes with two replicas. Node 2 drops `ACCORD_APPLY_REQ`. A write at consistency `ALL` is
acknowledged, and node 2's snapshot of the table is empty. Coverage would have counted node 2 as sufficient.

| Option | Assessment |
| --- | --- |
| Save Accord's journal | Its entries name node IDs and epochs of the source cluster. Replaying them elsewhere is a consensus protocol of our own. Not built |
| Run an Accord synchronization point over all local ranges before each snapshot | It needs a quorum of every range, so a local step would depend on other nodes, in an alpha subsystem. Not built |
| Report the table | Chosen |

The plugin lists every table that Accord managed, or that was migrating away from it, at any epoch of the backup. The
backup saves the table's files, names it, and is not `restorable`. A backup that excludes the table is.
