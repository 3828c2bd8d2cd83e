# Time and CPU per uploaded byte

## Problem

`large-files` at 5 GB took 20 CPU s against the peer's 28 to 33, and the goal is half. It reached about half of the disk's
rate, and the store's own limit was unknown.

## Roofline

On eight pinned cores of a shared machine, with MinIO on the same cores and disk:

| Resource | Limit |
| --- | --- |
| Disk, direct reads | 2,300 to 3,800 MB/s |
| MinIO, written from memory | 1,370 to 1,420 MB/s |
| SHA-256, socket writes and reads, from the profile | 0.95 + 0.47 + 0.15 CPU s per GB |

MinIO needed 4 to 5 CPU s per GB in an earlier spike. So on eight shared cores, any client that hashes takes a part of the
store's rate: calculated, about 80% is left.

## Changes

The real uploader sends one 2 GB file to MinIO three times in a new JVM with the agent's flags. Cells are the process's CPU
seconds per GB, as the range of alternating JVMs. Compare only within a group, since the machine's load changed between groups.

| Variant | JVMs | First upload | Second and third | MB/s, second and third |
| --- | --- | --- | --- | --- |
| Start (`882ee64`) | 3 | 4.0 to 5.1 | 2.8 to 3.4 | 631 to 686 |
| Our own chunk framing | 3 | 3.5 to 4.0 | 2.4 to 2.8 | 736 to 826 |
| And SHA-256 compiled at start | 3 | 3.0 to 3.5 | 2.4 to 2.6 | 729 to 888 |
| | | | | |
| 8 streams | 2 | 3.2 to 3.6 | 2.3 to 2.8 | 816 to 969 |
| 16 streams (chosen) | 2 | 3.3 to 3.5 | 2.3 to 2.6 | 877 to 991 |
| 32 streams, 22 MiB more resident | 2 | 3.3 to 3.9 | 2.2 to 2.5 | 935 to 1,117 |
| | | | | |
| A cached file, read directly | 2 | 3.1 to 3.5 | 2.3 to 2.8 | 699 to 915 |
| The same, read from the cache (chosen) | 2 | 3.1 to 3.2 | 2.4 to 2.6 | 921 to 971 |

**Framing.** Streamed packs have no precomputed checksum, so the SDK frames them as `aws-chunked`, and allocates and copies
each chunk. Garbage collection alone took 0.2 CPU s per GB. `ChunkedPayloadStream` wrote the same bytes in place, until
[the SDK's transport replaced it](s3-client.md).

**SHA-256.** Only C2 uses the SHA instructions: with C1 alone an upload costs 14 CPU s per GB. C2 selects methods by call
count, and 128 KiB per call makes few calls. The agent now hashes 13 MB in small blocks when it starts.

**Streams.** The gain of 16 is within the scatter here, where the cores are the limit. It is meant for stores that limit each
connection. Only six workers at a time encode small files, so the direct buffers grew by 6 MiB. Each appends its batch to
the pack in one piece, which keeps a table's files together for a restore; that gain was not measured.

**Page cache.** On an idle 32-core machine, a 10 GB backup stopped at 1,310 to 1,370 MB/s. Its direct reads and MinIO's writes
shared one disk, whose direct reads alone reached 2,700 to 4,100 MB/s, although the files were in memory. The agent now
asks `mincore` first. My first version asked about each 1 MiB block. That is wrong: reading a cached page that carries the
kernel's readahead mark loads the following blocks, which then count as cached, and so on through the file.
`SourceReaderTest` reproduces it. The agent therefore requires 16 MiB beyond the block to be cached too, which assumes a
readahead of at most that. After six uploads of an uncached file, `fincore` showed none of its pages resident. The kernel
counted 3,018 MB of reads for 3,017 MB uploaded, so each byte is read once.

**Direct memory.** With 16 workers, a first backup of 720,000 generated files ran out of the agent's 64 MiB of direct memory. Each
thread kept a temporary buffer as large as the pack index that it had written, about 1 MB. The test's default of 40,000 files does not reach
that. With `jdk.nio.maxCachedBufferSize` (`bd7790b`), `-Ddensity.sstables=90000` passes at 288 MiB resident.

## Tried and not kept

| Variant | Result |
| --- | --- |
| A compiler directive that limits C2 to the cryptographic classes | 2.8 to 3.0 against 3.3 to 3.5 in the first upload, about 0.1 later. It would leave change detection and restores to C1 for good |
| Ten times higher C2 thresholds | 3.8 to 4.0 in the first upload, no gain later |

## At a limited rate

At 50 MB/s the third upload of 500 MB cost 4.3 CPU s per GB, a fifth of a core, of which 0.5 was still compilation. The
profile has the same parts as above, and 9% in the sleeps between socket writes. Pacing the sends in steps of 256 KiB gave
3.8 to 4.3, and in steps of 1 MiB 3.7 to 3.8, in two runs each. Larger steps are bursts that delay clients, so they were not kept.

## Result at 20 GB

`bench large-files --store minio` on a 32-core virtual machine with 128 GB, three runs of `baseline` alternating with three
of `74268d7`. The benchmark of `74268d7` drove both products, and the peers ran in its runs. Every run had new processes and data
that fit in the page cache, and every restore had all rows right. Cells are median (range).

| Tool | Backup, s | CPU s | Restore, s | CPU s |
| --- | --- | --- | --- | --- |
| `74268d7` | **25.1** (10.7 to 31.2) | **52** (50 to 71) | 21.0 (19.4 to 23.9) | 51 (47 to 69) |
| `baseline` | 34.8 (33.1 to 36.0) | 57 (53 to 57) | 43.1 (22.8 to 46.0) | 86 (58 to 314) |
| rclone | 42.4 (32.9 to 51.9) | 113 (106 to 127) | 24.4 (19.6 to 25.9) | 42 (40 to 47) |
| restic | 39.5 (38.6 to 40.6) | 221 (215 to 223) | 12.4 (12.1 to 14.3) | 63 (60 to 66) |

| In the runs of `74268d7` | Disk, MB/s | Store, MB/s | Our share of the slower |
| --- | --- | --- | --- |
| Backup | 3,404 (2,037 to 3,630) | 930 (747 to 1,005) | 86% (80 to 203) |
| Restore | 1,052 (644 to 1,489) | 9,724 (8,144 to 13,568) | 80% (70 to 149) |

The backup meets the CPU goal at the median, and misses 90% of the roofline. A share above 100% shows that this disk's write
rate changed by more than a factor of two within a minute, so the shares are rough. The backup's CPU time is not
distinguishable from the baseline's. The restore misses both goals.
