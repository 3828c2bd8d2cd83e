# Storing the log as runs

A cut must have all of the log in the repository within a fraction of a second, at up to 17 MB/s and 9,000 active tables,
without raising client latency. An idle node may make five store requests a minute.

The layout of a run and its merges have [changed since](log-shipping.md).

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| What does a retry store? | An `EncodedRun`: range and bytes, fixed before the first request. Keys are a random series for each process and session | Reading the end position at the retry, and keys from a manager or a clock. Other archivers lost rows through each |
| How does a cut avoid the run in flight? | Uploads overlap, and are appended in order. A cut raises their rate to [20 MiB/s](continuous-measurements.md), and ends their retry delay | One upload at a time: a paced run is in flight half of the time |
| And the packs of bases? | A cut's packs are under 1 MiB, so `UploadLimiter` lets them pass, in parallel, and they are hedged after 300 ms | A priority in the limiter, which would cross every store wrapper. An earlier run can still wait there |
| Pack, then segment? | Both at once, with the planned keys. If a retry stores a pack under another key, another segment is written | A second round trip in every cut |
| Memory in an outage | Three pending runs, five with cuts. The rest goes to the [spool](log-spool.md) | Only the node's segments, which last minutes |
| A session ends during a write | Checked before each request and before the run is appended. The run is then written again | |
| Marks of an idle node | A mark that follows neither a record nor a new epoch is omitted, and an empty range needs no object. In tests an idle hour takes 0 requests, and constant schema changes at most 2 a minute | A run every 30 s: 4 requests a minute before any merge. Holding the range: writes to excluded tables would fill the disk limit |
| An unwritable checkpoint | The task fails visibly, and segments are released anyway. The plugin refuses an old position, so a restart is a gap | Retaining segments, which causes gaps without any restart |
| Bytes of each table | The 256 largest of each run, in 5 KB | All of them: 200 KB a run, in memory and in every checkpoint |
| What does a merge copy? | Entries under 64 KiB, once. Larger ones stay in their packs | Copying everything doubles the upload of a node with a few busy tables, and saves it no metadata |
| A merge finds damage | It drops the runs up to there, so that their bases are renewed | Retrying forever while backups reference the damage |

## Pacing

`RateGovernor` measured its baseline only while nothing was uploaded, which is now never. The log and the bases cannot
yield to latency anyway, since they have to keep up. So they are not controlled by it, and count as part of the baseline.
The controller limits only what a backup or a restore adds. Ignoring their windows instead would leave a large node with no baseline.

The prototype raised write p99 by 8% with the log at twice its rate, bases at 5 MB/s and the lowest CPU priority. We kept the
rates, and [changed the priority](idle-priority.md). Two floors come from the store client: `UploadLimiter` halves its limit for a
request under 1 MiB/s, and a small write is hedged after 300 ms even if it progresses. Hence 4 MiB/s for large writes, and 12 MiB/s for small ones.

Three separate limits would add up to three times the operator's cap, so all transfers also share one token bucket.

## Processor time

The shipper ran alone in a JVM, against a generated log in another process and MinIO with client-side encryption: 17 MB/s
of 337-byte records, and a cut every 10 s. Figures are process time from second 60 to 170, of single runs, on 32 cores
at a load average of 40 to 85. They exclude the plugin. The goal of 0.25 core is 15 s/GB.

| Tables | Variant | s/GB | Of that, GC pauses | JIT | Stored / raw | Tail of a cut: median, maximum |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | Merge in batches, `-Xmn20m` | 10.1 | 2.5 | 3.0 | 0.16 | 73, 224 ms |
| 9,000, uniform | The same | 63.8 | 21.8 | 10.3 | 0.62 | 548, 1,747 ms |
| | The same without merges | 28.2 | 10.9 | 3.0 | 0.44 | 320, 873 ms |
| | Merge through cursors | 60.5 | 24.3 | 11.7 | 0.61 | 1,493, 2,895 ms |
| | And `-Xmn96m -Xms200m` | 53.9 | 16.4 | 9.4 | 0.61 | 600, 1,334 ms |
| | And `-Xms400m`: chosen | 42.3 | 12.7 | 7.5 | 0.61 | 403, 1,058 ms |
| 9,000, Zipf | Chosen | 31.7 | 8.0 | 5.9 | 0.45 | 250, 574 ms |
| | Chosen, without merges | 15.4 | 4.6 | 3.3 | 0.32 | 250, 406 ms |

GC and JIT are elapsed times, which the load inflates. With a 60 s outage and the Zipf tables, the old generation held at most
138 MiB after a collection, and the process 551 MiB. The lag was 1.2 s when the run ended, 110 s after the outage.

We guessed that compression would dominate. With many tables, each entry's fixed cost does: a frame, a hash and four messages
for 1.6 KB of records, which also compress far worse. The first merger parsed each block once for every batch of tables, which was
12% of the profile's Java samples. Cursors removed that, but their gain of 5% is within the noise. Heap sizes gained 30%.

With 9,000 active tables, that missed the goal at 0.54 to 0.72 core.

### One extent for several small tables

A new generator sent 50,000 records a second to 9,000 Zipf tables, and the shipper was measured from second 60 to 150. Its text compresses less.
Each figure is the median and range of three runs on an idle machine with 32 cores.

| Commit | Cores | Of that, JIT | GC | Stored / raw | Median tail of a cut |
| --- | --- | --- | --- | --- | --- |
| f4db1c5 | 0.52 (0.52 to 0.55) | 0.06 | 0.06 | 0.60 | 127 ms |
| 9d45c8a: files under 8 KiB share extents of 16 KiB | 0.32 (0.29 to 0.32) | 0.05 | 0.03 | 0.47 | 46 ms |

**The goal of 0.25 is still missed.** The profiles, in percent of the samples of async-profiler on a loaded machine:

| | Compression | Decompression | Store client and encryption | GC | JIT | Reading the log | Samples |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 22 | 20 | 11 | 14 | 7 | 5 | 5,433 |
| After | 23 | 6 | 15 | 13 | 12 (C2) | 8 | 3,303 |

I had not expected 14% in the creation of a zstd context for each decompressed frame. With a tenth of the frames it is 1%, so contexts are still not pooled.
What is left follows the bytes, of which 60% are compressed twice. A lower limit for copying would save some, and multiply the requests of a restore.

A shared extent is one stored entry, which `SegmentReader` expands into one for each table. So verification, damage records and restores did not change.
A new kind of entry would have needed a case in each. Extents stay small and merged runs share none, because a restore of one table reads all of its extent.
A restore of many tables reads an extent once for each batch of consecutive tables.

## The second merge level

A day of one run a second was 2,700 merged runs in every manifest. Sixteen of those now become one final run, which leaves fewer than 220.

| Question | Choice | Reason |
| --- | --- | --- |
| What is copied again? | Files under 16 KiB | With Zipf tables at peak, 10% of the bytes. The first level's 64 KiB would copy 24% by calculation |
| When? | Once the retained log is four final runs long | A run is dropped only as a whole. With 30 s runs a final one spans four hours |
| Which pack holds a small file? | One with only files that the next merge copies | A pack that was retained for its large files also kept the copied 60% |
| How does a run name its objects? | A bitmap and the lengths for each series | A day at peak has about 125,000 objects with keys of 114 characters, which each cut parsed five times |

I merged 16 generated runs with the peak's sizes, 8.6 GB of records, of which only the copied files had real bytes. It made 1,052 requests, uploaded
292 MB with a segment of 4.2 MB, and completed in a heap of 112 MiB. The result takes 8.9 KB in the checkpoint for 739 objects.

## Large updates

A response and a run hold at least one whole update, so `max_mutation_size` bounded the agent's memory, not its own limits.
I fed a shipper with the launcher's heap incompressible updates, with a store that took 4 s for each write and a cut waiting.
Twelve of 16 MiB passed, twelve of 32 MiB left 287 of 390 MiB live, and twelve of 64 MiB or a single one of 128 MiB ended the
process. A restarted agent reads the same position again, on every replica. Splitting records across responses and runs
would break the rule that a run holds whole positions. So the plugin ends the log at an update above 16 MiB, and the tables take snapshots.
