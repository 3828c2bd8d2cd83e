# Node manifests

## Problem

Each backup is logically full, but an unchanged node may upload only 100 KB. Describing 720,000 files of 3.3 TB takes
52 MB compressed, since hashes do not compress. Cleanup must not read that for each of 120 nodes and 720 backups, and a
restore of one table must not read the others.

## Options

Only the last was built. The costs of the others are calculated.

| Option | Unchanged node | 3% changed, over all tables |
| --- | --- | --- |
| One full manifest | 52 MB | 52 MB |
| A chain of deltas | Small | Small, but a restore replays the chain and expiry cannot cut it |
| Shards by table ID | Small | Nearly every shard is written again |
| Immutable segments with a bitmap of dead entries | 1 KB, measured | The new entries, and 9 KB of bitmaps, measured |

Segments are merged by size, as in a log-structured tree. Over 100 backups there are at most seven small ones, and an agent
without state stays within 20 requests (`UploaderTest`).

Packs are numbered within a random prefix, so the manifest names all 198,000 objects of a full node in bitmaps that
compress to under 1 KB. Cleanup reads one small object per node and backup.

## Change detection

The plugin gives each version of an SSTable a handle. A known handle costs two hash lookups. An unknown one costs a `stat`
per file, and is matched by inode, size and modification time. The change time is left out because `nodetool snapshot`
updates it.

## At full size

A real agent process with the launcher's heap, generated files behind a generated plugin, and a directory repository, on a
shared machine. The first row is `GeneratedNodeIT` with `-Ddensity.sstables=90000`, still with a 224 MiB heap.
For the others, the same files were
made sparse at 35 MiB, under a generated base manifest, with 9,000 tables of 11 columns. One run each.

| Backup of 720,000 files | Time | Stored | Peak resident |
| --- | --- | --- | --- |
| First, 633 MB | 32 s | 272 MB | 341 MiB |
| 3.3 TB unchanged, new agent process | 13.7 s | 1 KB | 249 MiB |
| 3.3 TB unchanged, handles known | 2.6 s | 1 KB | 290 MiB |
| 3.3 TB, 3% of the SSTables gone, 776 MB new | 3.0 to 3.5 s | 776 MB | 351 MiB |

Handles alone thus save 11 s of 13.7, a cold JVM's compilation included. A first backup of 40,000 files took 2.5 s, so time is
linear. Its profile is flat: `stat` 19%, C2 16%, reads 14%, garbage collection 10%.

**The first 3.3 TB run ended with an `OutOfMemoryError`**, although 720,000 small files had passed. File count was the
wrong thing to scale. Three structures had one element per pack, and the schema store kept three parsed layers. Now packs
that hold one extent are left out of the occupancy maps, and one base layer is cached behind a soft reference. These were
applied together; the live heap then peaked at 138 MB.

## Knowing that an object still exists

Each attempt lists the node's objects while the snapshot is taken. Listing the whole node prefix was wrong at full size:
720 retained backups make it 4,950 requests, against 210 for the referenced prefixes. Prefixes are now listed separately and
concurrently if they are large, or at most six.

A small node with many referenced backups still lists everything, to stay within 20 requests. On MinIO that takes 20 ms for
30 backups and 150 to 215 ms for 720, of which the snapshot hides 30 to 100 ms. This cost grows with retention and remains.
Three remedies were considered and not built. Listing each referenced prefix breaks the limit of 20 requests. Repacking until
few prefixes are referenced breaks the limit on stored bytes. A cached listing would let a backup reference a deleted object.

## Mistakes

- Legacy index SSTables were checked against their base table's definition, which made every such backup data-only. The
  test on index subdirectories found it.
- A backup of one table saw the other tables' bytes in its packs as dead, and would have repacked it.
