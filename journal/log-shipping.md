# Shipping the log without garbage, and merging only indexes

This replaces the packs, segments and merges of [log-runs.md](log-runs.md). Its rules on retries, sessions, the spool and large updates still hold.

## Problem

On a [large node](large-node-0.3.0.md) at 50,000 writes a second, the agent took 0.66 core and allocated nine times the log, and the plugin 47 MB/s. A backup's tail was up to 30 s
of log, paced to 20 MiB/s, in up to seven packs, a segment and its copy. Merges read 60% of the log back and stored it again, [on all nodes together](full-size-0.3.0.md).

## From the segment to the store

| Step | 0.3.0 | Now |
| --- | --- | --- |
| Plugin | Grouped by table, in new chunks and a message for each table | One frame for each record, in the order of the log, in a reused buffer |
| Socket | Read in 8 KB parts, joined, and copied again by the parser | 256 KiB at a time into a reused buffer, of which the parser returns a view |
| Agent | Copied to join a table's parts, for each extent, and into the pack | Copied once into pooled pages. A table is a linked list of record indexes. Extents go into pooled pages |

The number of copies hardly fell: together they are about 6% of the agent's samples. What cost time was that each copy was new memory, which lived for a second and was promoted.

A reused buffer could send one response's bytes in another, or another run's bytes in an abandoned request. So the server lends the buffer until the reply is written, and every attempt of a write
is revoked before its pages are released. With one spare buffer, the plugin still allocated 1.5 MB/s: the agent's next call often arrived before the last one had released it. It keeps two.

The method has a new name and the spool's files a new prefix. With the old ones, a message of 0.3.0 would have parsed as a range without records.

**Not done: the copy in the S3 client, and larger socket writes.** Over HTTP the SDK copies and signs each 128 KiB, which is 3.4% of the agent's samples, and its socket writes are 2.9%: 0.02 core together.
Over HTTPS it makes no such copy. Both need an adapter of our own, which [was removed](s3-client.md) because it hid errors.

## One object for a run

The segment follows the extents in the same pack. A reader takes keys from references, so this needs no new format: 0.3.0 verified such a backup and downloaded the same bytes from it.
Entries contain their pack's key, so a retry or a hedge encodes them again, but not the extents.

**What we missed.** The loss of a pack now also loses the list of its tables, so it damaged every table of the node, and `DamageIT` failed.

| Option | `PUT`s a month at the average load | Verdict |
| --- | --- | --- |
| A segment and its copy, as before | $1,700, and $5,400 at a sustained peak | A tail waits for the slowest of three requests: by calculation 98 instead of 68 ms on average, at a median of 60 |
| Those only for small runs | $650 | Two write paths, and the promise would depend on the write rate |
| 16 bits for each table in the manifest, up to 512 tables | $650, and $2,000 | **Chosen.** Only damage handling reads them. A larger run affects much of the node in any case |

## When a run is stored

| Interval | Tail at 120 nodes: mean and longest, at 300 MB/s | `PUT`s a month, without merges | Runs an hour |
| --- | --- | --- | --- |
| 30 s, as before | 500, 1,000 ms | $50 | 120 |
| 5 s | 83, 167 ms | $310 | 720 |
| **2 to 4 s** | 50, 133 ms | $520 | 1,200 |
| 1 s | 17, 33 ms | $1,560 | 3,600 |

These are calculated, for a cluster that stores 10 MB/s. The interval is random because each cut ends the runs of all nodes at once. A tail under 256 KiB costs no more than an empty request, so it still waits 30 s.
At the peak, the limit of 16 MiB ends a run each second. Halving that would shorten the tail, but add 43% to the files of a restore. Instead a cut compresses its tail on four threads, and sends 12 MiB without pacing.

We expected polling delays between a cut and the plugin, and found none: a cut reads for itself, and sleeps only if a read makes no progress.

## Merges

Both designs got the same generated records, for 9,000 Zipf tables with random IDs, in a store in memory: 64 runs of 42,000 records, 817 MB. That is a minute of the peak. Single runs on a loaded machine; only the CPU times depend on that.

| | Copy files under 64 KiB (6981cac) | Join the indexes (0f547cf7) |
| --- | --- | --- |
| Requests for the runs; for their merges | 451; 802 | 65; 136 |
| Uploaded for the runs; for their merges | 288; 155 MB | 272; 10 MB |
| CPU of the merges, in a cold JVM | 19.5 s | 4.5 s |
| Stored afterwards | 232 MB in 172 objects | 277 MB in 71 objects |
| Runs in the manifest | 3 | 9 |
| Restore of the node: files; CPU to read and decompress them | 25,000; 1.5 s | 384,000; 2.2 s |
| The largest table: requests; bytes | 134; 21 MB | 133; 32 MB |
| The table of rank 100 | 9; 1.0 MB | 83; 2.9 MB |
| The table of rank 3,000 | 9; 0.8 MB | 67; 2.9 MB |

With 225 records of 4 KB in a run, as on the ring of 120 nodes, merges uploaded 17.4 and 0.5 MB, and a restore had 4,400 and 9,400 files.

A merged run has at most 65,536 entries, because a reader parses its whole index. It joins 24 to 32 runs, depending on the log's ID, so nodes merge at different times.

**What it costs a restore.** We downloaded the log of a real node in both layouts: 1.36 million records in 170 s. In so short a log every table is small enough to be read with its neighbors, which hid the cost.
So we also lowered that limit 32 times, to stand for an hour.

| `download`, without a pack cache | `GET`s | CPU of the command, without its worker |
| --- | --- | --- |
| Copied; joined | 1,500; 4,200 | 61; 80 s |
| Copied; joined, with the lower limit | 11,100; 76,000 | 93; 154 s |
| Joined, with the lower limit, and slices read with their batch | 7,700 | 86 s |

The last row is the fix. It flatters a little, since the batch's memory was not scaled down. Over a third of each figure is the JIT.

We chose the indexes because every node pays for a copy all the time, in bytes and in client latency, and a restore of 3.3 TB gains at most a few percent from it, by calculation.
**That holds for a log of hours.** An hour has 5 million files at the average load and 21 million at the peak, each of which takes 200 bytes of a temporary file. A day of the peak leaves 8,000 runs in each manifest,
and 50 MB of table sizes in the agent. Bases of several days therefore need a copying merge for old log first; 6981cac has one.

## Result

One real node with 9,000 Zipf tables and MinIO, open-loop writes of 340 bytes, and a backup every 14 s. Measured from second 50 to 140 of the load, in one run each, with async-profiler attached.
The machine had a load of 80 to 150 on 32 cores, so neither run reached 50,000 writes a second, and CPU times are inflated. The second column has this release's audit and slot scan too.

| | 6981cac | b15a5387 |
| --- | --- | --- |
| Writes a second | 34,000 | 41,400 |
| Agent: cores; of that, the JIT | 0.57; 0.14 | 0.33; 0.08 |
| Agent: time in GC; full collections | 8.2%; 15 | 1.2%; 1 |
| Agent: allocated; of that, for the log and its requests | 108 MB/s; 92% | 32 MB/s; 68% |
| Plugin, for the log alone: cores; allocated | 0.039; 21 MB/s | 0.017; 3.5 MB/s |
| `PUT`s and `GET`s a second; read from the store | 4.3, 15.1; 3.1 MB/s | 2.2, 6.9; 0.2 MB/s |

By the profiles, the merges account for about 0.09 core of the gain, and the collector for 0.06.

A later run, with the slot scan complete and a load of 45, reached 29,800 writes a second and was measured from second 130. The agent took 0.23 core and spent 0.4% in GC, the whole plugin 0.028 core and 3.3 MB/s,
and a backup 0.19 s (0.13 to 0.24). **The agent's goal of 0.25 core at 50,000 is missed.** In that run, packing was a quarter of its samples, most of it zstd, the JIT a fifth, and `PUT`s over HTTP a sixth.

## The heap

135 MB were live in that run, of which about 40 are pooled pages and most of the rest the schema. The heap starts at 400 MiB as before, and may now grow to 640, but shrinks again unless half of the old generation is live.
Without that rule the serial collector would keep each expansion. With 720,000 generated files and 3,000 writes a second, the agent had 630 MiB resident and spent 0.3% in GC.
