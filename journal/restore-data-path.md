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

## What remains

- An extent is the unit of verification, so a small file is downloaded whole even if a third of it is needed. On a ring
  of 40 nodes with three replicas, a restore downloaded 9.5 GiB to import 1.9 GiB; the minimum for reconciling is 3x.
- Each large input holds one extent of 16 MiB until its last range, on disk beyond 56 MiB.
  A table of a few hundred megabytes per node, with
  dozens of large inputs, can therefore exceed 1.5x by that fixed amount.
- Indexes are always rebuilt, even if their definition is unchanged.
