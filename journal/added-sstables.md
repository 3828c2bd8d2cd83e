# Streamed and imported SSTables join the base

## Problem

Streams and imports bypass the commit log, so each one started a new generation. The new base then uploaded all compaction output
since the last one: with daily bases, 1 to 2.3 TB a node by simulation, for a repair that may have streamed a few rows.

## Options

| Option | Result |
| --- | --- |
| Store the live SSTables that the base lacks | Wrong, and uploads the compaction output anyway. Mixing a compaction's inputs with later outputs returns rows whose tombstones were purged |
| Write the streamed rows into the log as records | Not built. It decodes every streamed byte in the node, and a restore applies records at twice the cost of SSTables |
| Hard-link the added files | Not built. It is file I/O on the stream's thread, the links need their own cleanup, and validation needs the open reader. They would outlast a restart, but only for the seconds or minutes until the upload |
| Hold a reference to each added SSTable (chosen) | No I/O. The existing pins, upload and entries serve, so restore, `verify`, `download` and cleanup are unchanged |

A base with the log and every later addition equals a node that stopped compacting. Anticompaction and a failed repair only move rows
between files, and a failed stream adds none. Cleanup and truncation remove rows, so they still start a generation. Ranges that return to a node
without a cleanup bring back the same stale rows on the node as in its base.

## Completeness is a count

The generation is a random value plus the number of additions. A base that is k behind is valid while the last k additions are pinned,
and the snapshot that pins them yields its next `TABLE_BASE` entry. Every doubt and every limit has the same remedy: count without pinning, or release.
My first design had a separate counter in the stored entry. Any code that compared only generations would then have accepted an incomplete base.

Cassandra makes an SSTable visible before it notifies, and builds legacy indexes between the two. A base that is pinned in that interval has the file,
or the output of its compaction. If that purged a row together with its tombstone, adding the file returns the row. So a file joins only if
it is still live at the notification and no base has pinned it, and a base reads the count before and after it pins its view. Reading it once with the
log position, as for the generation, has the same fault for the length of a whole renewal.

## Purged tombstones

[A later rule](purged-tombstone-hides-write.md) replaced this one.

A stored tombstone that the node has since purged hides an older row that arrives later. For client writes that needs an explicit timestamp.
But "purge, then import the old snapshot" is how operators undo a deletion, and `nodetool forcecompact` purges regardless of `gc_grace_seconds`.

| Rule | Result |
| --- | --- |
| Always join | The restore lacks the undeleted rows |
| Never join a file with a timestamp at or below the newest of a compacted SSTable that had tombstones | Right, but a full repair streams old rows, so it would renew nearly every table with deletions or TTLs |
| That rule for `nodetool import` and `sstableloader` only (chosen) | Rows from another replica were in the backup already, and a restore merged them with the same tombstone. Such a row is one that repair resurrected |

The notification does not name its source. The plugin checks the operations of the table's open streams, and looks for the stream receiver on
its own call stack. If either check fails, the stricter rule applies.

With each of the two checks of visibility, the timestamp rule and the exception for replicas removed in turn, a test on real nodes failed.

## Releasing the pins

The agent's periodic survey carries its bases, which is the acknowledgement. Releasing at once would invalidate a cut that read its state a moment
earlier, and a renewal that was pinned before the addition and is still uploading. So a running upload retains the later additions, and each release waits a minute.

A pin costs nothing until compaction replaces the file. The limits count only those files, and need no agent.

## A pin kept a node from starting

I killed a node while it pinned a compacted SSTable, expecting nothing, and it refused to start: "Unexpected files detected for sstable". I suspected the
`DROP INDEX` in that test, but the record was that of the compaction's other, unpinned input. Cassandra deletes an input's standard components at its
release, and its SAI files only when the whole transaction ends. At startup it compares the newest remaining file's time with its log, to the second.
So any pin on one of several inputs could do this, a plain snapshot's too. Added SSTables made it the usual state after a repair.

| Option | Result |
| --- | --- |
| Let no SSTable with an index join | The new base's snapshot has the same fault, for longer |
| Pin the other inputs too | They are released before the notification, and a small pinned file would retain a large one |
| Hard links in place of all references | Removes the cause, but costs eight or more links for each SSTable of each snapshot |
| Delete an obsolete SSTable's index files once its `Data.db` is gone (chosen) | A crash within about a second of the input's release can still leave them, as it can with Cassandra's own streams and validations |

The deletion also runs after a drain, which discards the queued tasks of Cassandra's executor. The first version waited for a
`RejectedExecutionException`, which that executor does not throw during a shutdown.

## Measurement

`ContinuousStreamingIT`: two nodes, a base of 1,048,645 bytes on each, ten rows missing on each, and a major compaction before and after each repair.
A new base would have uploaded the whole table again.

| | Added to the base on each node | The next backup's upload, for all tables |
| --- | --- | --- |
| Full repair, stored by the cut | 5.5 KB in one SSTable | 7.3 KB |
| Incremental repair, stored in the background | 5.7 KB in one SSTable | 3.7 KB, with no file of this table |

## Daily bases

I checked `base_age: 24h` by reading and calculation, for 9,000 tables and 17 MB/s of log. No test has run for a day. Five constants were tied to
the age or ignored it. Of their corrections, only the first changes anything at 1h.

| At 24h | Now |
| --- | --- |
| A base expired at `gc_grace_seconds` before its renewal, for any grace up to about 32 h. The table then had no base until the next was stored | A task of its own renews it 30 minutes before, or at half of a shorter grace |
| Each batch of 1,024 renewals was paced over 4.2 h, so 9,000 tables took 38 h | 1.4 h, which is within its slot |
| A missing base was paced over 4.2 h too, and meanwhile each backup fell back | 15 minutes, within the cap of 128 MiB/s |
| A table that was invalidated repeatedly waited up to 2 h for its base | 5 minutes |
| A pause retained 24 days of runs | 2 days |

The limit of 200 sessions does not depend on the age: a session closes once a backup references its objects, and a day needs 24 without any backup.

What grows with the age is the run list, which is in every manifest and read by every restore: about 220 runs a day after both merge levels.
A run records the sizes of only its 256 largest tables, so the log of any other table is limited by age alone.

A repair of many subranges adds hundreds of small SSTables to a table. Above 50,000 on a node, the bases with the fewest bytes for each are renewed.
A limit for each table would have renewed the large tables, or allowed millions of entries.
