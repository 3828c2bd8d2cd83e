# The speed of a restore's data path

## Large files

The baseline restored 5 GB in 14.6 s (13.0 to 19.0), and rclone with `nodetool import` in 8.4 s (8.1 to 8.6). A file from
a single source node was already copied, not merged, so the time had to be in the writes. On that machine `dd` wrote
1.2 GB/s with direct I/O, and 241 MB/s through the page cache with a final sync.

We raced three ways to write, in commit `a66d525`: 3.5 GB in four tables, an idle 8-core machine with MinIO on it, a new
cluster for each run, two runs each in rotation.

| Writes | Staging | Whole command | CPU of all our processes and the node |
| --- | --- | --- | --- |
| Buffered, one sync per file (baseline) | 6.5, 6.3 s | 8.7, 8.9 s | 43, 41 s |
| Buffered, one sync per extent | 5.3, 5.6 s | 7.4, 7.9 s | 37, 37 s |
| Direct, 8 threads with 2 MiB | 2.3, 2.6 s | 4.6, 5.5 s | 22, 26 s |
| **Direct, 16 threads with 1 MiB** | 2.7, 2.7 s | 5.5, 5.3 s | 26, 24 s |

The guess was that the final sync cost the time, because the disk idles during the download. Syncing early gained only
15%. Filling the page cache cost more, about 5 CPU seconds per GB. With direct I/O, staging runs at 1.3 to 1.5 GB/s,
which is the disk's rate. The other 2.5 s are the command, the plan and the schema changes in cold JVMs.

Sixteen threads cost the same memory and are slightly slower here. We chose them because a remote store limits each
connection, which this measurement cannot show.

## Many small tables

Tables are staged in batches, in the order of their IDs, and the small files of a batch that are adjacent in a pack share
a request. With 1,000 tables and 342 MB on one node of a busy 32-core machine, staging ended after 4.2 s, and the restore
after 14.8 s. A profile gave 1.9 CPU seconds to building SSTables and 1.6 to importing them, against 37 in the node's JIT
compilers. Schema creation is the critical path, so we stopped early here.

These figures are for merging three replicas of a 100-row table, without a node, on the same busy machine. They are the
last of four rounds of 300 tables; other warm rounds differed by up to 55%.

| Variant | Wall time per table | Thread CPU per table |
| --- | --- | --- |
| 8 threads, one directory | 6.0 ms | 11.7 ms |
| 8 threads, a directory each | 6.9 ms | 11.2 ms |
| The same, without the syncs that Cassandra can skip | 3.0 ms | 6.0 ms |
| 32 threads, a directory each | 2.1 ms | 9.9 ms |

- Cassandra's writer syncs each component and, several times, the directory. Only a JVM-wide switch turns that off. We
  avoid the transaction log's syncs, and an import costs two directory syncs per table.
- With one directory and 500 tables a round, `open` took 52% of the CPU, at 21 to 25 ms per table. That run also deleted
  its files between rounds, and the table above does not reproduce the cost. Each thread has its own directory, but its
  gain is not established.
- 32 threads hide the syncs, but each writer allocates 3 MB of the node's heap, so there are 8.
- A smaller tombstone histogram spool gained nothing measurable (5.3 and 4.5 ms against 7.4 and 4.5 ms), because the
  default one is still allocated. It was not kept.

## What one machine did not show

The first restore of 120 nodes with 9,000 tables found two faults.

- The manager sent the plan to all nodes at once, and gRPC's copies exhausted its 256 MiB of direct memory. Plans are
  now compressed, and at most 64 MiB of them are in flight.
- Requests averaged 20 KB, and the store served 2,000 a second. We had assumed that packs hold files in the order of
  table IDs, as manifests do, but they followed the schema's order. Backups now sort by table ID.

## Merging

One core merges three replicas into 39 MB/s of output, with partitions of one 230-byte row. Decoding takes 30%, merging
rows 18%, and writing 33%; reading and decompressing the inputs is within the first figure. Up to 8 merges run at once,
and a large table is divided into token slices for that.

On three real nodes of the busy machine, with cold JVMs, each node reconciled 1.39 GB of replicas in six tables in 14 to
15 s, and downloaded no more than the backup held. The agent that we sampled peaked at 309 MiB resident. With 500 tables,
627 MB took 8.5 to 9.7 s, beside 17 s of schema creation.

Comparing the replicas' bytes would avoid decoding equal partitions. But timestamps are stored as differences from each
file's minimum, so equal rows rarely have equal bytes. It was not built.

Partitions outside the node's ranges are skipped by their row sizes instead of being decoded. With a quarter of the
partitions selected, the best of four warm rounds took 0.58 CPU seconds against 0.76; the ranges overlap.

## Download

`download` of 500 tables and 200 MB spent most of its CPU time in two cold JVMs. The converter mostly renames files, so it
runs without the optimizing compiler: 13.6 to 13.8 s of user time against 18.3 to 19.2 s, and 4.8 to 7.7 s of wall time
against 6.2 to 8.7 s, in three alternating runs on the busy machine. Converting a large memtable image should be slower
for it; that was not measured.
