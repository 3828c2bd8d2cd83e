# Converting a log faster

## Problem

A restore converted a log at 21 MB/s for each core, worker and agent together: 30 tables, 625 MB. An hour of the largest node's peak log, from three replicas, is 2.4 core-hours.
The goal was three times that rate. **It is missed**: a whole `download` of 490 MB of log takes 29, 29 and 29 s of CPU, against 46, 51 and 60 s with 0.3.0 in alternate runs. That is 1.8 times.

All figures are CPU time on a 32-core machine with a load average of 30 to 90, so they have about 10% noise.

## Where the time went

`download` of one node: 30 tables, 1.5 million mixed writes, about 490 MB, all log. Samples of a profile, in seconds. The timer lost about a quarter of them.

| Part | 0.3.0 |
| --- | --- |
| The worker's JIT compiler | 16.0 |
| Cassandra's SSTable writer, with LZ4 | 3.9 |
| Decoding and merging | 3.0 |
| Sorting, writing and reading temporary files | 3.6 |
| Reading the log from the agent | 1.0 |
| The worker's garbage collector | 1.0 |
| The agent: zstd, SHA-256, the socket; its compiler | 2.5; 3.3 |

Wrong guess: that the earlier profile's top frames, `appendPartition` and `addInput`, were the place to start. It had shown only Java threads. The compiler was the largest part, because
Cassandra's iterators nest deeply, and each outer method is compiled with all inner ones.

## Compiler flags

User and system seconds of the whole `download` with 0.3.0. The flags applied to both of its JVMs; the product sets them for the worker only.

| Flags | Seconds |
| --- | --- |
| None | 48, 51, 55 |
| `MaxInlineLevel=6` | 47 |
| `InlineSmallCode=1000` | 42 |
| `FreqInlineSize=120` | 37 |
| **Both of those** | 32, 32, 31 |
| `FreqInlineSize=80`, `InlineSmallCode=500` | 36 |
| C1 only | 36 |

## The worker's code

MB/s for each core, with compiler and collector, of one table of 330-byte inserts with Zipf keys. Each of five rounds converts 330 MB; variants ran side by side.

| Variant | Logs of 20 MB: first round | Last three | One log of 330 MB: first | Last three |
| --- | --- | --- | --- | --- |
| 0.3.0 | 17 | 57 to 59 | 15 | 43 to 48 |
| The flags alone | 27 | 52 to 55 | 24 | 41 to 45 |
| Sorting in memory alone | 14 | 66 to 75 | 17 | 56 to 57 |
| **Both** (a1fb7c2a) | 31 | 64 to 74 | 29 | 55 to 62 |
| Both, writing fragments instead of SSTables | 49 | 83 to 105 | 39 | 69 to 73 |

So the flags cost a warm worker up to 5%, and nearly double a cold one. A worker exits after two idle minutes, so most restores have a cold one.

A sorter spilled at 8 MiB. It now keeps its first buffer for as long as 500 MB of heap, which all sorters share, last. The updates lie in pages of 256 KiB, since a
million small objects would be copied by every collection. Temporary files use CRC-32C instead of xxHash, which took 10% of the spilling.

## What did not help

A radix sort, a cache of each update's column list, a dense key sketch, a binary search for the ranges and a lighter wrapper for the free-space check were each 2 to 5% of the profile.
Together they gave 61 to 74 MB/s against 61 to 75, and were removed. The time moved to the first read of each update, which is a cache miss in sorted order. Transparent huge pages changed nothing.

## What stands in the way

Cassandra's writer and decoder are now about 60% of the worker's time, and LZ4 alone is 13%. Three times would need a transcoder from the commit log's encoding to that of
`Data.db`, with its index and statistics, that builds no row objects. That is a second implementation of both formats, for the case of one update for each partition. [It was built later](log-transcoder.md), and gained less than this predicts.

The shuffle gains more than any of this: each saved log is now read and sorted once, where every target that shared a range with its node used to scan it.
