# The cut: when a base and the log replace a snapshot

## Problem

A base plus the commit log equals a table only if nothing changed the table outside the log. Streaming, import, truncation, scrub,
cleanup, Accord, views and `durable_writes = false` all do, and most leave no trace that a later cut could read. A wrong "valid" loses
rows silently. A wrong "invalid" costs one ordinary snapshot.

## One comparison

Each table has a random generation, which listeners on its tracker and on the metadata log replace. Operations are allowed by name
(flush, compaction, anticompaction, index summaries), so an unknown one invalidates. Streamed and imported files
[join the base](added-sstables.md).

| Option | Why not |
| --- | --- |
| Evaluate eligibility only at each cut | Misses `durable_writes` set to false and back between two cuts |
| Let the agent discard a base when it sees the table ineligible | It does, but it polls. See "Tests that proved nothing" |
| Compare the truncation record too | Redundant: Cassandra sends `TruncationNotification` before it discards a file or saves the record |
| Key generations by table ID | `CREATE TABLE ... WITH id` would keep one. They are keyed by the identity of the tracker |

## The order

A plan (`SlotScan`) reads generations, position, schema, streams, and the generations again. Then come the write barrier and the pins.

| Rule | Without it |
| --- | --- |
| Generation before position | A renewal takes its position, the table is truncated, and then its generation is read. The base is valid, and the log after its position returns truncated rows. "Generation before the pins", the first rule, allows this |
| Schema after position | The header lacks a column of a record |
| Generation again after the schema | The restore mark is gone or the table is eligible again, but the generation is from before the import or the unlogged writes |
| `Keyspace.writeOrder` barrier between position and pins | A write is logged before the position and reaches its memtable after the capture. This cut is right, because the write was not acknowledged. Every later cut lacks it |

The barrier can last as long as a flush, if writes wait for memtable space. Only new bases need it, so a cut without one skips it, and
any other cut gives up its new bases after 1 s and is still a correct snapshot.

The plan was that reused tables also take the monitor of a running truncation. They do not. That wait exists so that a snapshot which
saw the discard ends after the record is saved. A discard has changed the generation, so such a table is pinned and waits. Every
`nodetool compact`, cleanup and incremental repair holds the same monitor while it stops compactions, and would have delayed cuts for nothing.
A drop is the same case: the store is gone, so the table takes the old path.

## Writes that outlast ineligibility

A stream into a view's base table applies its rows without the log, and continues after the view is dropped. So a table gets its first base
only once it has been seen eligible with no incoming stream. Counting every open stream was simpler, but a node that sends to a
bootstrapping peer would have had no base of a new table for hours.

`Mutation.apply` reads `durable_writes` before it enters the write order, so that barrier does not cover a write between those two steps.
At first a table stayed ineligible for 5 s after the change. That was slack and not a proof: a write that stalled for longer missed both the base
and the log, and a table that the plugin first saw after the change had no delay at all. We had assumed that nothing outside the write path can
observe such a write. But the flag exists only on a thread's stack, or in a task of the mutation stage, and both can be observed.

| Option | Verdict |
| --- | --- |
| A longer delay, for new tables too | Still no proof |
| Ineligible until the node restarts | Sound, but needs the history from before the plugin was attached, and one team's bulk load would end the log of its keyspace for months |
| Replace the keyspace's write handler by reflection | Adds code to the write path |
| Wait until the mutation stage is idle | A busy node with `commitlog_sync: group` may never be |
| Sample each thread until it is once outside those steps, pass a task through the mutation stage, and sample again (chosen) | Needs no history. Each sample is a safepoint, so it runs only before the plugin's first base and after a keyspace has become durable, not for each new table |

`WriteBarrier` runs between the position and the pins, so such a write is in the base, and the table needs no period of ineligibility.
Reading `Keyspace.applyInternal` showed a second path. While a view's lock is held, a write returns to the stage's queue with its old flag, and it can
also update a table without a view. Cassandra stops that at `write_request_timeout`, so if a keyspace that may have been non-durable has a view, the barrier first waits until Cassandra's own
clock has passed that time. A stall after that check is on a stack or in the queue again. `CutIT` holds a view's lock for both paths.

A memtable that skips the log is the third path. Cassandra includes none, and the decision follows the definition with which the update was
created, in whichever queue it then waits. So a node that has loaded such a memtable has no eligible table until it restarts.

## Tombstones

A base plus the log is a node that stopped compacting, so purging resurrects nothing. The opposite difference remains: a purged tombstone still
hides a late write with an older timestamp. The base's age is bounded by `gc_grace_seconds`, which covers tombstones written after it. Operators
purge on purpose by lowering `gc_grace_seconds`, compacting and raising it, so raising it starts a generation. With the age rule alone, a table with a
grace of seconds would be renewed without pause, so below 600 s it is ineligible.

A tombstone that is already older than `gc_grace_seconds` in the base can be purged at any time. We deleted 100 rows on three replicas with a deletion time
ten days ago, took bases, compacted, and wrote the rows again with timestamp 1.

| Backup | Replicas that compacted | Rows at `QUORUM` | Rows restored |
| --- | --- | --- | --- |
| Base and log | 3 | 100 | 0 |
| Plain snapshot | 2 | 100 | 0 |

We left this as it is, and [fixed it later](purged-tombstone-hides-write.md). The promise excepts a write that a deletion superseded, and in Cassandra the timestamp decides that. The live cluster returns the row only
if a compaction happened to run first, so a client cannot rely on it, and a plain backup hides it too while one replica has the tombstone. A base
extends that time by its age.

| Option | Why not |
| --- | --- |
| Invalidate a base at each compaction that may purge | That is nearly every compaction of a table with TTLs or deletions |
| Drop the base's purgeable tombstones at the restore | Those that the node had not purged still hide the write there, so deleted rows would return |
| Fall back when a record has an old timestamp | Clients choose timestamps in any unit, and each update would have to be decoded on the node |

## Counters and the base tables of views

Both stay ineligible. A counter's leader logs the resolved shard with its clock, not the increment, so we expected a replay to be exact. We admitted both
kinds in a scratch build, and compared a restore with its source on three replicas, 100 rows a case. Every table used its bases.

| Case | Rows in the source | Equal in the restore |
| --- | --- | --- |
| Concurrent increments through three leaders | 100 | 100 |
| The same, then half of the cells or rows deleted | 50 | 50 |
| Partition deleted, then incremented again | 100 | **0**: for example 11 or 12 instead of 31 |
| Cell's tombstone in the base, purged, then incremented | 100 | **0**: no row |
| Rows streamed into a view's base table | 100 | **0**: no row |

Merging counter cells is not associative across a deletion: an old shard survives if it meets a newer cell before it meets the tombstone, and `LogSource` merges
in the order of bytes. Merging a partition's updates by timestamp should repair that. The fourth case has no such remedy. A counter cell's tombstone wins whatever the
timestamps, so it hides increments that came after the deletion. Cassandra does not guarantee updates of a deleted counter, but a snapshot
restores what the replicas hold, and the log would not. We did not go on to repair and restart.

`CassandraStreamReceiver` applies a stream into a view's base table as unlogged mutations, which appear as an ordinary flush. Such a table would be sound if every
incoming stream ended its generation, at the cost of a new base after each repair. That needs a listener on streams, and is not built.

## Renewals beside cuts

One permit used to serialize captures. A second spool for renewals was the smallest change, but a fallback would then store whole memtables again
instead of the rows since the base. Renewals now have their own thread and share the images. A capture is offered to others only after its
file is closed, by compare-and-set against the capture that it extends, and a cancelled snapshot no longer removes all images.

## Measurements

One node with 9,000 tables, on a 32-core machine with a load average of 30 to 46. Medians of `CreateSnapshot` and `EndSnapshot` through the socket, with
the caller's encoding, from a temporary test.

| Case | Time |
| --- | --- |
| All bases valid, first 21 cuts | 105 ms |
| The same after 12 s of cuts | 63 ms |
| `ListFallbackTables`, warm | 46 ms |
| Counter table with 144,000 unflushed rows at 1,000 writes a second, paced as a plain snapshot | 789 ms |
| The same in a cut, which paces only after 1 s | 267 ms |
| That table and 9,000 reused ones | 323 ms |
| The same during a renewal of 6.3 s | 253 ms |

Known bases were first indexed by `ByteString`, whose hash collides for Cassandra's consecutive table IDs. `TableId` keys took a warm cut from 69 to 63 ms
and the list from 55 to 46 ms, in single runs. The rest is hash lookups, about half of the samples in three maps. A flag on the generation could replace the second lookup
of each store and save an estimated 10 ms, but needs its own rule for drops, so it was not built.

## Tests that proved nothing

With generations frozen and the barrier removed, eight tests failed, but the end-to-end tests of "ineligible and back" and of purged
tombstones still passed. The agent had seen the table ineligible and discarded its base. They now pause the agent meanwhile.

A stalled post-flush executor does not stop a `DROP TABLE` after the removal of the store: the node first flushes its metadata log. `CutIT` holds a read
of the table open instead.
