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

One real node with 4 JVM processors, so one capture thread. It had 1,000 MiB of memtable space, fsync on, and rows of
1,000 random bytes. The three variants ran at the same time on a shared 32-core machine with a load average of 20 to 50,
so only large ratios mean anything. Each round wrote new rows and took one snapshot, with an `ALTER TABLE` starting 20 ms
into it. Cells are the range over the rounds after the first. CPU is the whole node's, with compilation, garbage
collection, compaction and the `ALTER`. `CaptureBenchmark` and the flush variants are in commit `b085d96`.

1,000 changed tables, 10 MB in each round, 3 rounds:

| Variant | Snapshot | Node CPU | New bytes |
| --- | --- | --- | --- |
| Flush, 1 at a time | 31.5 to 35.0 s | 25 to 60 s | 15.7 MB |
| Flush, 4 at a time | 9.4 to 10.7 s | 22 to 36 s | 15.7 MB |
| In place | 0.19 to 0.26 s | 0.7 to 1.1 s | 10.6 MB |

4 changed tables, 100 MB in each round, 4 rounds:

| Variant | Snapshot | Node CPU | `ALTER` during the snapshot | `ALTER` before it |
| --- | --- | --- | --- | --- |
| Flush, 1 at a time | 0.80 to 1.20 s | 1.0 to 2.8 s | 785 to 1,040 ms | 139 to 289 ms |
| Flush, 4 at a time | 0.34 to 0.53 s | 1.5 to 2.4 s | 383 to 1,319 ms | 138 to 578 ms |
| In place | 0.72 to 1.23 s | 1.2 to 1.7 s | 99 to 140 ms | 94 to 181 ms |

Parallel flushing is about twice as fast on a few large memtables, because it uses four threads where we allow one. It
also makes the schema change wait for the whole snapshot. Over all 5 rounds of 100 MB, compaction raised the bytes to
upload to 941 MB for both flush variants, against 518 MB in place.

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

With 1,000-byte rows one thread scanned 500 MB in 1.2 s. With 100-byte rows it took about 2 microseconds a row. SHA-256
alone would allow 1,470 MB/s. The profile of the small rows is flat: of 162 samples, 31 were in walking the skip list, 25
in SHA-256, 24 in Cassandra's row serializer, 22 in creating partition iterators and 11 in the row hash.

A changed memtable is still scanned whole, so CPU time follows its size and not the change. Skipping unchanged partitions
needs either heap for each partition or identity hash codes, whose 31 bits would lose a row too often. Memtables are
bounded by the node's memory, so this was left.

## Heap

Live heap by class histogram, on a node with 9,000 tables and 3,000 SSTables:

| State | Added heap |
| --- | --- |
| Converted schema, kept between backups | 9.5 MB |
| An open snapshot of the 3,000 SSTables | 1.8 MB, of which about 270 bytes for each SSTable |
| An open snapshot with 5,500 memtable images as well | 4.9 MB |

By calculation from those object sizes, 90,000 SSTables (720,000 files) take 24 MB, and the limit of 40,000 images about
12 MB. The total with the schema is under 50 MB.
