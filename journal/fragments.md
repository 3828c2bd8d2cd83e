# Fragments: the encoding between readers and targets

## Problem

A restore into other tokens reads each saved node once, on one agent, and moves its rows to the targets. The worker needed an output that
can be cut at any token, costs little for 9,000 small tables, and lets a target notice every wrong byte. Built in be1a9579.

## What a reader sends

CPU seconds for each GB of one replica, from a prototype on a loaded machine (two runs, about 20% noise). Three replicas of four SSTables; two lack 0.5% of the rows.

| Step | Partitions of 230 B | 100 rows each | Rows of 4 KB |
| --- | --- | --- | --- |
| Direct merge of all 12 SSTables | 49, 53 | 47, 46 | 13, 16 |
| Splitting one replica's SSTables without decoding them | 5.5, 5.6 | 6.2, 6.4 | 6.4, 6.5 |
| Merging one replica into fragments (chosen) | 17, 18 | 14, 17 | 8, 8 |
| Merging three replicas' fragments | 54, 43 | 32, 28 | 16, 14 |
| The same, decoding equal partitions once (chosen) | 33, 32 | 21, 23 | 14, 13 |

A split without decoding is cheapest on the reader. But each SSTable has its own header, so equal rows have different bytes, and the target
would decode every version of every replica. Fragments all use one header, which depends only on the table.

Equal bytes are not skipped for counters: local shards add up, so the direct merge counts both. `FragmentTest` compares the two paths for such shards.
Skipping has one visible effect. Cassandra removes the cells that a deletion shadows only when it merges two versions, so three equal versions now keep them, as
one replica does. The test normalizes that.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a checksum covers | A frame's bytes, its offset and a random series ID | The bytes alone. A fragment of another build or table, or a wrong offset in a shared file, would be valid rows |
| A partition above 64 KiB | Streamed, in fragments of its own that all have its token | Buffering it to learn its length: memory then depends on the partition. Such partitions are not compared, so each replica's is decoded |
| Compression dictionary | A series of its own, with every token | A field of the listing: 64 KB for each table and saved node |
| Bloom filter size | Each fragment's partitions, divided by the saved nodes that supply its token | A key sketch: 5 KB for each series, and not divisible by range |
| When a fragment is read | When the merge reaches its first token | When the previous one ends. A target has 66 sources, so it would hold 66 MiB for each task |
| Counter shards, time windows | Left to the target. The worker ignores the salt when it writes fragments | Relying on the agent to omit the salt |

The estimate of a Bloom filter is too low by up to the replication factor if one replica alone has the rows, until the first compaction.

## Small tables

Milliseconds of CPU in the worker for each table, in rounds of 1,000 tables on a loaded machine, with the compiler's time.

| Task | First round | Fourth |
| --- | --- | --- |
| One SSTable and a log of one row to fragments, with 1,920 cut tokens | 3.8 | 1.4 |
| 66 fragments of one 4 KB row each to a synced SSTable | 10.7 | 6.7 |

The 66 inputs are about a fifth of the second row. The rest is the SSTable: a quarter is `fsync`, of which Cassandra's writer makes half whatever `skip_sync` says, and a tenth is its
tombstone histogram, whose buffer has a constant size. For 4,000 tables that is 27 s on each node. Nothing of it was changed.
