# Packs and the upload pipeline

Unless a quiet machine is named, timings come from a shared 32-core machine at a load average of 30 to 60, with MinIO on
the same disk. CPU time and memory are more reliable there than wall time.

## Problem

A node has up to 720,000 files, from 10 bytes to 200 GB. The limits are one request per 16 MiB, 1.1 times the new bytes
uploaded, and 384 MiB resident. In an earlier spike, one object per file cost MinIO 170 to 200 CPU s for 72,000 files, and
packing under 2 s.

## Layout

Every object is one PUT of about 16 MiB. Multipart uploads were not built: a large file as many objects resumes, downloads
and is repaired object by object, and leaves no invisible parts. Extent boundaries depend only on the file's size, so two
attempts cut a file alike. Content-defined chunking was not built either: it must read a file to know that it is stored,
and compaction compresses its output anew.

Each extent costs about 60 bytes in the manifest and 60 in the pack index, which would break the 1.1 limit for tiny
SSTables. Compressing everything but `Data.db` pays for that: 90,000 generated SSTables of 7 KB, with a compressible
4.7 KB `Statistics.db`, are 633 MB on disk and 272 MB stored.

It does not pay for incompressible memtable images. 10 MB of random rows upload as 10.4 MB in 100 tables and as 11.4 MB in
3,000 tables, Cassandra's row encoding included. By calculation an image costs about 190 bytes of metadata, so thousands
of images below about 2 KB exceed the limit. Their SHA-256 alone would use up the 100 KB allowance.

## Buffered against streamed packs

The first version (`c827cf1`) gave each of six workers a pack buffer. I had assumed 110 MiB of memory outside the heap. It is
165 to 185 MiB with the S3 SDK, gRPC and the C2 compiler, so the heap had to shrink and the buffers had to go.

A 2 GB generated sparse file to MinIO; alternating runs, six backups each in a warm JVM:

| Version | Wall time | Agent CPU | Peak resident |
| --- | --- | --- | --- |
| Six buffers, 224 MiB heap | 2.2 to 3.4 s | 4.8 to 5.2 s | 348 to 365 MiB; 387 with a profiler |
| Eight streams (`3654991`) | 1.9 to 2.4 s | 5.3 to 6.1 s | 214 to 217 MiB |

The run does not separate the gain of streaming from that of eight connections. I expected streaming to save CPU too,
since the bytes stay in the processor's cache. It cost about 7% more: without a precomputed checksum, the SDK frames the
body in chunks. Of 2.7 CPU s per GB, the profile shows SHA-256 at 27%, socket writes at 16% and C2 at 19%. The roofline
of the first two is about 1.1 CPU s per GB.

Streaming has three hazards, each closed in `StreamedPack` or `PackWriter`:

- A retry reads the file again, and could put other bytes under the same key. A stream fails before its trailer if its hash
  differs from an earlier stream's.
- An abandoned hedged request could read into a buffer that the next task owns. Reads and `close` share a lock.
- A request that waits for a slow rate limit times out, or is hedged. Below 200 MiB/s packs are still buffered, and read
  one at a time.

Shared packs remain buffered: at most four full ones, or two on a node with over 30,000 entries.

## Page cache

Files of 8 MiB and more are read with `O_DIRECT`. `posix_fadvise(DONTNEED)` was rejected without a run: it needs native
code on Java 17, and would also drop pages that the database had cached itself. The effect on the database's cache hit
rate was not measured. [upload-speed.md](upload-speed.md) adds the exception for cached ranges.

## What did not help a cold first backup

On a quiet 8-core machine, with a real node of 1,000 tables and a new agent JVM for each of 21 runs, a first backup took
about 1.9 s plus 2 ms per MB. None of these moved it beyond the scatter of about 10%: `-Xms128m`, four compiler threads
(about 20% more CPU), later C2 compilation, seven pack buffers, no compression. The fixed part is class loading and
compilation; the first listing alone takes 0.35 s against 0.03 s later. The agent now has a warm-up:
see [first-backup.md](first-backup.md).

The first three packs of an upload are 3 MiB, so that a small increment uses several connections. The same experiment
could not show their gain, because flushes and compactions made the increments differ in size. It is unproven.

## When to repack

Repacking stores a second copy while older backups retain the first, so too much of it also breaks the limit of 1.3 times
the retained bytes. `bench history --backups 54 --retained 10
--megabytes 10` on a real node, one run each; compaction timing differs between runs, and a similar one gave 1.42 for the
last row:

| Repack a pack that is under | Stored per distinct retained byte |
| --- | --- |
| Never | 2.42 |
| 50% live | 1.06 |
| 80% live | 1.20 |

With 50% alone, half-dead packs of long-lived SSTables could hold the ratio at 2 for good. The rule is therefore 50% during
a pack's first day, and 80% afterwards. The agent does not know the retention policy, so with long retention it still
repacks earlier than it needs to. With the 50% rule, 120 backups keeping 24 gave 1.23; 720 backups were not run again.

### Repacking that knows the retention

That rule still stored 1.37 bytes per distinct byte with 720 backups retained. Repacking a pack stores its live bytes twice
for one retention period, and saves its dead bytes for as long as the live ones would have lasted, which nobody knows. As in
the ski rental problem, the agent now waits until waiting has cost as much as acting: `dead * age >= live * retention`.
The manager sends twice the median age of the retained backups as the retention. The oldest age would let one held backup
stop all repacking. The rule replaces the one-day threshold.

`bench history --megabytes 20` on a shared machine, one run per cell: stored per distinct byte, and MB repacked by the
retained backups.

| Rule | 120 backups, 24 retained | 240 backups, all retained |
| --- | --- | --- |
| 50% live during the first day | 1.29, 17.5 | 1.36, 169 |
| Equal costs (chosen) | **1.20**, 10.4 | **1.11**, 53 |
| A quarter of that age | 1.38, 26.4 | Not run |

I had expected the earlier variant to win under short retention. With the chosen rule, 720 retained backups gave 1.04,
and 240 backups with 24 retained gave 1.22. In `many-tables`, the backup after a flush repacks 2.3 MB instead of 28.6.

The rule has two costs. A pack can become due in a backup that has nothing else to upload: one such backup repacked 20 MB, and
took 1.8 s instead of 0.6 s. And a pack's age comes from its backup's ID, which an API client may choose. I overlooked that,
and an ID whose digits were no date failed later backups until `a24f136`. [background-repacking.md](background-repacking.md) removes both costs.

## The metadata of small images

`many-tables` uploaded 11.42 MB for 10 MB of payload in 3,000 images. The images themselves were 10.94 MB, so this was within
the limit if they count as the new bytes, and over it (11.1 MB) if only the payload does. It now meets both. One run each:

| Part | Before, MB | After, MB | Change |
| --- | --- | --- | --- |
| Payload | 10.00 | 10.00 | |
| Row encoding and image headers | 0.94 | 0.56 | Type names omit `org.apache.cassandra.db.marshal.`, which Cassandra's parser implies |
| Pack index and manifest entries, less compression | 0.48 | 0.45 | Images under 4 KiB have no pack index entry |
| Uploaded | 11.42 | **11.01** | |

By calculation the index entries were 0.17 MB. The third row fell by less, presumably because compression had been removing
some of the repeated package names. The two changes were not run separately. Neither changes the format. The second makes an interrupted
upload send its smallest images again. What is left for each image is mostly random: a SHA-256, a fingerprint, a name,
two tokens and the table ID twice.
