# Converting a log without row objects

## Problem

[Converting a log](log-conversion.md) was 1.8 times as fast as in 0.3.0, and the goal is three times. We expected the rest from a transcoder that builds no row objects.

## Decision (8262e04d)

`EncodedRow` copies a row from the commit log's encoding into that of `Data.db`, and collects the statistics on the way. Cassandra still writes the partition's header, the index and the filter.
Anything unusual, and any partition that needs a merge, takes Cassandra's decoder. That path is the oracle of `RowTranscoderTest`, which demands the same bytes.

The sorter also reads ahead the updates that come next in sorted order, because the first access to each was a cache miss.

## Result

MB/s for each core of a warm worker, on a machine with a load average of about 100, so with about 10% noise.

| Step | Columns | Cassandra's decoder | Transcoder |
| --- | --- | --- | --- |
| Log to SSTable | 1 | 60 | 68 |
| The same, with the read-ahead | 1 | 76 | 85 |
| Log to SSTable | 10 | 52 | 68 |
| Log to fragments | 1 | 80 | 92 |
| The same, with the read-ahead | 1 | 93 | 107 |
| Log to fragments | 10 | 135 | 185 |
| Fragments to SSTable | 1 | 108 | 115 |
| Fragments to SSTable | 10 | 83 | 100 |

Together they gain about 1.4 times in a warm worker. **The goal is missed.**

## What was wrong

Cassandra's writer and decoder were 60% of the worker's time, and we took that for the cost of row objects. Those were about 17%. The rest is LZ4, the system call that writes,
the Bloom filter, the index and cache misses, which a transcoder keeps. In a cold `download` of 480 MB, about 22 of 36 CPU seconds were compilers and start-up.
