# Capturing memtables in place

## Problem

The first snapshot flushed each changed table, one at a time. A flush costs the same however little it holds: an earlier
spike counted 16 sync calls and 6 to 11 ms of CPU for each table. A schema change waits behind running flushes, because it
flushes `system_schema` through the same executors. And each flush leaves a small SSTable, which is compacted and then
uploaded a second time.

## Options

| Option | Assessment |
| --- | --- |
| Flush several tables at a time | Built and measured below |
| Serialize partitions to a file, and build SSTables at restore | Built, measured below, and chosen |
| Write SSTables without syncs or registration | Not built. With sync calls disabled, the spike's flush of 9,000 tables still took 51 s of CPU. About 2.6 ms for each table is a histogram buffer that every SSTable writer allocates |
| Save the commit log's tail | Not built. It lacks keyspaces with `durable_writes = false`. It mixes all tables, so restoring one would read the others. Decoding a mutation needs the schema of its time |

## The comparison

One real node with 4 JVM processors, so one capture thread, on an otherwise idle 8-core machine. It had 1,000 MiB of
memtable space, fsync on, and rows of 1,000 random bytes. The variants ran one after another. Each round wrote new rows
and took one snapshot, with an `ALTER TABLE` starting 20 ms into it. Cells are the range over the rounds after the first.
CPU is the whole node's, with compilation, garbage collection, compaction and the `ALTER`. `CaptureBenchmark` and the flush
variants are in commit `b085d96`.

1,000 changed tables, 10 MB in each round, 3 rounds:

| Variant | Snapshot | Node CPU | New bytes | `ALTER` during the snapshot | `ALTER` before it |
| --- | --- | --- | --- | --- | --- |
| Flush, 1 at a time | 10.9 to 12.7 s | 10 to 26 s | 15.7 MB | 82 to 177 ms | 53 to 87 ms |
| Flush, 4 at a time | 3.0 to 5.5 s | 7 to 19 s | 15.7 MB | 206 to 329 ms | 55 to 74 ms |
| In place | 0.13 to 0.15 s | 0.5 to 0.6 s | 10.6 MB | 120 to 171 ms | 83 to 122 ms |

4 changed tables, 100 MB in each round, 4 rounds:

| Variant | Snapshot | Node CPU | `ALTER` during the snapshot | `ALTER` before it |
| --- | --- | --- | --- | --- |
| Flush, 1 at a time | 0.91 to 1.29 s | 1.3 to 4.0 s | 902 to 1,271 ms | 67 to 151 ms |
| Flush, 4 at a time | 0.34 to 0.70 s | 1.2 to 2.8 s | 357 to 819 ms | 99 to 424 ms |
| In place | 0.93 to 1.38 s | 1.5 to 1.6 s | 66 to 86 ms | 60 to 124 ms |

Parallel flushing is about twice as fast on a few large memtables, because it uses four threads where we allow one. It
also makes the schema change wait for the whole snapshot. Over all 5 rounds of 100 MB, compaction raised the bytes to
upload to 941 MB for both flush variants, against 518 MB in place. On a machine whose disk and cores were shared with
other work, the 1,000 tables took 32 to 35 s, 9 to 11 s and 0.19 to 0.26 s.

At 9,000 tables on that shared machine, a snapshot in place took 0.25 to 0.47 s with 5,500 changed memtables, and 0.08 to
0.17 s with none. Looking a table's store up through its keyspace instead of by ID alone was expected to halve the latter.
It gained nothing measurable: the profile is spread evenly over map lookups and reference counts.

## How it works, and why

**Memory safety.** Off-heap memtable memory is freed after a flush, once all reads that began earlier have ended. The
obvious implementation is one read (`readOrdering`) around the whole scan. But memory reclamation and `DROP TABLE` wait
for reads, the latter on the metadata log's thread, so a slow disk would stop both. `MemtableGuard` ends the read around
every disk operation and every 256 rows. On resuming it checks that the memtable is still in the table's view. If not,
the scan is abandoned, and the rows come from the SSTable instead. `SnapshotIT` blocks a capture on a named pipe, and runs
`CREATE`, `ALTER`, a flush, `TRUNCATE` and `DROP` meanwhile. Resuming an iterator is safe because no memtable of
6.0-alpha2 reuses memory before it is discarded. Check that again for each new Cassandra version.

**One view.** An image is kept only if its memtable is in the same view as the pinned SSTables. Otherwise a flush and a
compaction between the two steps could purge a tombstone whose shadowed rows are still in the image.

**The header can go stale.** A flush reads a memtable that no longer changes; we do not. Cassandra's row serializer
decides "has all columns" by counting, so a concurrent write to another column could be stored under the wrong name.
Filtering that column out would save half of a write. The scan instead ends the image and starts another one with a wider
header.

**Only changed rows.** Without flushes, a memtable outlives many backups. Storing it whole each time would have made the
five rounds above 1,554 MB (calculated) instead of 518 MB. Write timestamps cannot select the new rows, since clients
choose them. So each scan writes a 64-bit hash of every serialized row to a file in token order, and the next scan reads
that file alongside and omits the rows that it finds. This takes fixed heap, and 16 bytes of disk for each row. The hash
has a secret seed, and is compared only within one token. A memtable is written whole again after 24 to 128 images, by its size, or when its
images reach twice its size. Range tombstones, and possibly rows over 128 KiB, are repeated in every image.

## Roofline and what is left

With 1,000-byte rows one thread scanned 500 MB in 1.4 s. With 100-byte rows it took about 2 microseconds a row. SHA-256
alone would allow 1,470 MB/s. The profile of the small rows is flat: of 162 samples, 31 were in walking the skip list, 25
in SHA-256, 24 in Cassandra's row serializer, 22 in creating partition iterators and 11 in the row hash.

A changed memtable is still scanned whole, so CPU time follows its size and not the change. Skipping unchanged partitions
needs either heap for each partition or identity hash codes, whose 31 bits would lose a row too often. Memtables are
bounded by the node's memory, so this was left.

## Effect on client latency

One node pinned to 4 cores with an 8 GiB heap and 300 tables, and the client on the 4 other cores. The load was 10,000
writes of 200 bytes and 2,000 reads a second, with a schema change every 3 s. Windows of 9 s with and without one snapshot
alternated, and their histograms were pooled. Nothing was uploaded. A snapshot took 1.7 to 4.8 s.

| Collector | Window pairs | Write p99, control and snapshot | Read p99 | Schema change median |
| --- | --- | --- | --- | --- |
| G1 | 14 | 99 and 103 ms (+4%) | 103 and 116 ms (+12%) | 189 and 208 ms |
| Shenandoah | 12 | 12.0 and 21.7 ms (+81%) | 12.6 and 22.6 ms (+79%) | 195 and 232 ms |

**Without pacing, the goal of 10% is missed within those 9 s.** G1's pauses hide most of the effect, and its figures are within the
variation between windows. With Shenandoah the snapshot's window was worse in 9 of 12 pairs. The schema changes were too
few for a p99. The cause was not profiled. The candidates are the one core of four that the scan occupies, and the
iterators that Cassandra allocates for every partition. The scan yields the processor every 256 rows, whose own gain was
not measured.

A first attempt compared the p99 of single windows under G1. It showed nothing: at 5,000 writes a second the control
windows alone ranged from 1 to 36 ms.

### Pacing

`CapturePacer` parks a capturing thread while the node coordinates at least 200 requests a second. The first 100 ms are
not paced, so small captures keep their speed, and nothing is paced after 60 s. Four variants ran with the Shenandoah
setup above, each on its own machine. The paced runs were not complete when we chose. The first pair of each run is left out. The
figures are medians of each window's write p99.

| Work and pause | Window pairs | Snapshot | Control | Snapshot window |
| --- | --- | --- | --- | --- |
| Not paced | 13 | 1.5 to 4.9 s | 8.0 ms | 19.4 ms |
| **1 ms and 3 ms** | 8 | 18 to 34 s | 6.1 ms | 6.3 ms |
| 0.2 ms and 0.6 ms | 5 | 32 to 60 s | 3.8 ms | 5.8 ms |
| 0.2 ms and 1.6 ms | 3 | 62 to 64 s | 3.7 ms | 6.0 ms |

The second was chosen. The evidence is weak: the pairs are few, its control windows ranged from 2.5 to 25 ms, and a paced
snapshot's window is as long as the snapshot. The cost is clear. The capture took about 7 times as long, where the duty
cycle predicts 4; the difference was not analyzed. That is acceptable against a goal of 30 minutes for a real node's
backup, in which the latency limit is the constraint.

The finished runs, with all windows pooled, support the choice for reads and writes. DDL has too few samples (21 to 190
a cell) for a p99; its maximum rose in the paced runs, whose snapshot windows hold three to seven times as many samples.

| Work and pause | Write p99, control to snapshot | Read p99 | DDL median |
| --- | --- | --- | --- |
| Not paced | 11.8 to 24.1 ms | 12.2 to 25.0 ms | 209 to 226 ms |
| **1 ms and 3 ms** | 8.9 to 9.7 ms | 10.1 to 10.4 ms | 208 to 191 ms |
| 0.2 ms and 0.6 ms | 7.3 to 7.0 ms | 7.7 to 7.4 ms | 148 to 152 ms |
| 0.2 ms and 1.6 ms | 10.0 to 9.4 ms | 10.4 to 9.7 ms | 201 to 182 ms |

## Heap

Live heap by class histogram, on a node with 9,000 tables and 3,000 SSTables:

| State | Added heap |
| --- | --- |
| Converted schema, kept between backups | 9.5 MB |
| An open snapshot of the 3,000 SSTables | 1.8 MB, of which about 270 bytes for each SSTable |
| An open snapshot with 5,500 memtable images as well | 4.9 MB |

By calculation from those object sizes, 90,000 SSTables (720,000 files) take 24 MB, and the limit of 40,000 images about
12 MB. The total with the schema is under 50 MB.
