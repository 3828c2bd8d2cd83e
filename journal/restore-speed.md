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

### Both goals are missed

The runs of this section and the next two used eight pinned cores of a busy 32-core machine with a shared
disk. `bench large-files --megabytes 4500 --store minio --peer rclone` at commit `06683f0`, three runs:

| | Whole command | CPU seconds | Of those, the node |
| --- | --- | --- | --- |
| schemafence | 6.4 s (5.9 to 7.9) | 24.9 (23.8 to 25.5) | 7.8 |
| rclone and import | 4.6 s (4.5 to 5.1) | 16.9 (16.6 to 16.9) | 10.5 |
| The disk alone, direct writes | 2.8 s, or 1.6 GB/s | | |

We reach 48% of the disk (34 to 50), and **rclone wins here**. It does not sync its files, so it finishes when they are in
the page cache, and it checks no SHA-256. restic, which does check, took 11.2 s and 62 CPU seconds in two earlier runs,
against our 5.0 s and 24. On the idle virtual machines rclone cost about three times this much CPU; filling the page cache
there is the suspect. Those two earlier runs also charged each peer 2 CPU seconds for the warm-up of our idle agent. The
benchmark now waits for that to end.

A profile of 5 GB, before the warm-ups existed, in CPU seconds:

| Where | CPU | Grows with the bytes |
| --- | --- | --- |
| SHA-256; about 1.5 of it before the JVM had compiled its loop | 4.9 | Yes |
| Socket reads | 3.2 | Yes |
| Direct writes | 2.0 | Yes |
| The S3 SDK's request code, still cold, about 6 ms a request | 1.8 | Until it is compiled |
| The agent's JIT compilers | 2.9 | No |
| The node: nine schema changes, their flushes, the JIT compilers | 5.6 | No |
| The manager and the command | 3.2 | No |

The first three are the roofline of this design, about 1.7 CPU seconds per GB. Without the profiler, staging took 3.9 to
4.3 s of 5.9 to 6.6 s; `dd` would have needed 3.6 to 4.0 s at that time. The rest is the command's start, 0.8 s of cold
planning and 0.5 s to remove the marks. Two changes were tried, two runs each in rotation, and neither was kept:

| Variant | Whole command | Node CPU | Agent CPU |
| --- | --- | --- | --- |
| Unchanged | 5.9, 6.6 s | 4.9, 5.7 s | 14.5, 14.2 s |
| `MIN_BULK_STATEMENT_COUNT` 2, so three log entries for nine | 6.2, 5.4 s | 3.6, 3.5 s | 14.4, 14.6 s |
| 8 download threads with 2 MiB | 6.2, 6.1 s | 5.8, 5.1 s | 13.9, 13.7 s |

The first would send a large cluster's whole metadata to every node to restore two tables.

## One table

One table took 1.1 s out of 1,000 and 2.1 s out of 9,000. That benchmark restored into the source node, so it varied the
target together with the backup. A profile of five warm restores at 9,000 tables gave, in CPU milliseconds per restore:

| Work | CPU | Depends on |
| --- | --- | --- |
| Cassandra commits and applies `CREATE` and `ALTER`; `Keyspaces.diff` is 70% of that | 305 | The target's tables |
| Each of our schema calls scanned all tables for marks; removed | 31 | The target's tables |
| The manager selects the table | 23 | The backup |
| The agent reads the manifest's indexes | 9 | The backup |

The backup's real cost was in the first restore, which parsed all 9,000 definitions. `SchemaStore.readKeyspaces` now skips,
in the serialized form, the tables of keyspaces that no glob can match. By itself that took a restore into a new cluster
from 2.54 s (2.43 to 2.60) to 2.11 s (2.06 to 2.18), in three alternating runs. A second restore is unchanged, 1.01 against
1.05 s, although it no longer finds the schema in a cache. The schema object is still downloaded and hashed whole.

`bench restore` now separates the two sizes. Three runs for each, one size after the other, in seconds:

| Figure | 1,000 tables | 9,000 tables |
| --- | --- | --- |
| Into a new, empty cluster | 2.08 (1.94 to 2.11) | 1.99 (1.63 to 2.10) |
| Into that cluster again | 1.09 (0.99 to 1.26) | 0.92 (0.77 to 1.07) |
| Into the live node | 0.88 (0.81 to 1.46) | 1.09 (1.00 to 1.67) |
| A client's `CREATE` and `ALTER` on the live node | 0.22 (0.22 to 0.23) | 0.45 (0.45 to 0.48) |

The table is about 15% smaller in the larger backup, near 3 MB. The two statements account for the live node's difference.

## Requests on a large ring

The restore of 120 nodes was bound by requests, and 39% of them read manifest blocks. Six real nodes with the same token
layout give a target the same five sources. We wrote 3,000 tables and 1.8 GB in a first backup and seven increments, and ran
one target's staging with the agent's heap, `download`'s converter, and a counting store that adds 20 ms to each request.
It reproduced the 39%. Each row adds one change to the row above; the times are single runs.

| Change | Manifest requests | Pack requests | MB read | Time |
| --- | --- | --- | --- | --- |
| None | 6,682 | 10,560 | 2,226 | 60 s |
| Each segment keeps its last verified block | 1,100 | 10,559 | 1,781 | 41 s |
| Batches of 28 MiB of memory, not 8 MiB of table size | 730 | 4,656 | 1,800 | 26 s |
| Each segment keeps three blocks | 206 | 4,656 | 1,758 | 23 s |
| New backups, which store each worker's files contiguously | 227 | 2,978 | 1,504 | 20 s |

- A batch used to count a table's large files, which it does not hold, so each large table ended a batch. The third row
  also raises the prefetch limits to 1 MiB a file and 8 MiB a table; that alone saves only 56 requests.
- We expected about 1,800 requests for small files after the third row, and counted 4,304. We had assumed that a sorted
  snapshot gives a sorted pack, but the upload workers interleaved their files. For the same reason one block was not
  enough. Manifests are now read about once.
- Prefetching files of up to 4 MiB, and 24 MiB a table, made it worse: 4,745 pack requests.
- Not built: a temporary file for larger batches, which would write each small file five more times, and one open request
  per pack, which needs hundreds of connections with random tokens.

The real six-node restore gave all 74,000 rows right from a directory and from MinIO. Agents peaked at 335 and 342 MiB
resident, without a concurrent backup. The 120-node restore was not repeated.

A target still needs 1,439 MB for 318 MB of output, where reconciling three replicas needs three times the output. It uses
three fifths of each source's rows on average, but an extent is verified whole. That leaves bytes as the limit: by
calculation, 226 GiB take 7 minutes at that store's 600 MB/s, and a fifth of the earlier requests 5 minutes.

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

The converter used to start after the command had read the catalog and the schema. Starting it first, and parsing only the
selected keyspaces, took 600 of 9,000 tables (248 MiB) from 3.88 s (3.62 to 3.90) to 3.18 s (3.04 to 3.23), in four
alternating runs on eight pinned cores. The two were not timed apart; the profile gave the schema 0.37 s. Hashing and
writing those bytes needs under 1 CPU second of the 15 that are used. A profile of the first 3 s showed mostly class
initialization and compilation.

## Where 9,000 tables spend their time

One profiled restore into a benchmark node, on eight pinned cores, took 59 s:

| Step | Time | Whose |
| --- | --- | --- |
| Plan, and validate every statement on the node | 6.5 s | Ours, in cold JVMs |
| Create the keyspaces, and parse the first batch | 2.9 s | Both |
| The log follower constructs the tables; 60% of its CPU time is their metrics | 35.4 s | Cassandra's |
| Build, check and commit the next entry, seven times | 5.7 s | Ours |
| Import the last batch | 2.9 s | Ours |
| Remove the marks | 5.5 s | Both |

The follower is the roofline, and we are within 1.7 times of it. Nothing here became faster. Parsing keyspaces in a parallel
stream (commit `cf111db`) could save about 3 s by this profile. It was removed untimed, because it ran on Cassandra's common
pool, outside the plugin's bounded threads. Building the next entry while the follower applies the last could save about 3 s
more, and was not built: it would complicate the proof that a bulk entry reverts nothing.
