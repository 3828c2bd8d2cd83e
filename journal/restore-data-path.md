# The data path of a restore

## The problem

Three requirements conflict. Every target replica must hold the reconciled rows of all saved replicas: an earlier spike
found 91 of 300 rows stale with one replica per range. Peak disk must stay within 1.5 times the final size: the same
spike needed 1,483 MB for 494 MB when it loaded every replica. And `--replace` may destroy nothing until the replacement
is verified, so the data must be ready before its table exists.

## Options

Only the last one was built. The others fail on paper, by calculation for three equal replicas.

| Option | Peak disk | Other cost |
| --- | --- | --- |
| Import every replica, then compact | 4x | The compaction can purge a tombstone; rows outside the node's ranges need a cleanup |
| Merge one replica at a time into the result | 3x | Writes the table twice |
| Download slices into sparse files, and open them with Cassandra's reader | 1x, plus every replica's whole `Index.db` | With small partitions the index is as large as the data. The reader sends errors to the node's disk failure policy |
| **Merge from streams** | 1x, plus the extents that do not fit in memory | We decode compression chunks and `Summary.db` ourselves |

`Data.db` can be read front to back with only `Statistics.db` and `CompressionInfo.db`. The agent verifies one extent at
a time and serves it over a Unix socket. The plugin decodes rows with Cassandra's serializers, merges them with its row
merger, which purges nothing, and writes with its SSTable writer. `SstableBuilderTest` checks our part of the decoding
against files from Cassandra's writer, for each compressor. Memtable images are one more kind of input.

The merge first ran inside Cassandra. It has since moved to a [worker process](restore-worker.md).

## Departure from the design: staging and import are separate

The design creates the schema and then downloads. We build SSTables from the saved definition alone, and the import only
renames them. So the download overlaps schema creation, `--replace` gets its guarantee, and all SSTables of a table
appear at once on each node.

## Findings

- **A node's files are not its data.** After a range moves away, a node keeps the rows until a cleanup, while the new
  owners delete them and purge the tombstones. Merging all saved files would bring them back. The root manifest
  therefore records the ranges that each node replicated, and only those are read. This also bounds the number of source
  nodes that a target reads; token bounds do not, since with virtual nodes every file spans the ring.
- **Counter shards are renamed.** A shard's ID is a host ID, and host IDs repeat across clusters. Each ID is hashed with
  the restore's ID. Collapsing the shards into one total would be wrong with `--own-files`, where each replica holds
  different shards that must still reconcile.
- **Key names are not in the files.** We read with invented key names and leave dropped columns out of the output. A key
  that was renamed to a dropped column's name then needs no temporary schema.
- **A wrong guess.** The first version also rewrote files with a dropped user type that was not frozen. Cassandra refuses
  such a drop, so the rule was removed.
- **Read-ahead broke the disk limit.** Extents that were loaded ahead went to disk when memory was short, and
  `TopologyRestoreIT` saw a peak of 65.6 MB for 40.5 MB. Now only an extent for which a merge waits can go to disk.
  Three replicas of 824 MB then peaked at 921 MB, or 1.12x.
- **A failed restore left its staging directory.** The manager interrupts an operation's thread when its last record is
  written, and that cancelled the call that deletes the directory. That call now has its own thread, and is retried
  while a node is down.

## Pacing under client traffic

At `0927e96`: three nodes with three replicas and 1 GB heaps, on one disk of a 32-core machine that other work also loaded. A table of
302 MB was restored from a directory, so each node downloaded 906 MB. An open-loop client sent 500 reads and 500 writes a second
at `QUORUM` to another table; none failed. Each row is one run, and "before" is the preceding 20 to 30 s.

| Run | Machine's load | MB/s per node | Read p99 in ms, before and during | Write p99 |
| --- | --- | --- | --- | --- |
| No traffic, new worker | Not recorded | 104 to 115 | | |
| No traffic | Not recorded | 166 to 193 | | |
| Paced | 75 to 88 | 35 to 36 | 13.2, 17.4 | 11.9, 21.8 |
| Paced | 86 to 96 | 33 to 35 | 13.7, 17.0 | 11.6, 25.6 |
| Paced, new worker | 32 | 27 to 28 | 8.1, 9.6 | 8.2, 12.2 |
| Paced | 29 | 43 to 44 | 11.0, 7.7 | 11.7, 30.2 |
| `agent.adaptive_rate: false`, new worker | 97 | 85 to 93 | 23.1, 15.0 | 20.2, 40.2 |
| `agent.adaptive_rate: false` | 88 | 162 to 174 | 12.0, 14.4 | 11.2, 75.1 |

The rate follows latency: with expensive client reads for 18 s of one more restore, it averaged 20 to 24 MB/s.

**The write p99 still rose 1.5 to 2.6 times in the four paced runs**, while no median rose by more than 15%. In the last two, 81 of 122
and 131 of 151 requests above 20 ms were in the two seconds in which the nodes finished their SSTables. The suspected cause is
the single `fsync` at the end of each file, which the download rate does not pace.

## What remains

- An extent is the unit of verification, so a small file is downloaded whole even if a third of it is needed. On a ring
  of 40 nodes with three replicas, a restore downloaded 9.5 GiB to import 1.9 GiB; the minimum for reconciling is 3x.
- Each large input holds one extent of 16 MiB until its last range, on disk beyond 56 MiB.
  A table of a few hundred megabytes per node, with
  dozens of large inputs, can therefore exceed 1.5x by that fixed amount.
- Indexes are always rebuilt, even if their definition is unchanged.
