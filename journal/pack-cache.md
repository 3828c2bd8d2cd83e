# Reading packs whole

## Problem

One saved node with 9,000 tables took 1,263 requests for 198 MB. The same objects read whole are 112 requests and 193 MB. Logs are worse: each run is a
pack with an extent of every written table, so a table's log costs a request for each run. Built in 7437d240.

## Eviction

The plan was an LRU cache. But tables are restored one after another, and each reads all packs of the log in turn. If these exceed the cache, LRU evicts each pack
just before its next read. The figures are for 12 packs of 20 extents and room for 3, as in `CachingPackStoreTest`. The last row is asserted there, and the others are calculated.

| Policy | Bytes, of those stored | Requests |
| --- | --- | --- |
| No cache | 1.0 | 240 |
| LRU | 20 | 240 |
| LRU, and no pack downloaded whole twice | 1.95 | 240 |
| **Evict only a pack that is 90% consumed or idle; otherwise read further packs by ranges** | 1.0 | 183 |

The packs of SSTables are in table order, so they are consumed one after another, and three suffice for one request each. A pack is idle once small reads of
the cache's whole capacity have passed without one of it. That frees the packs with many dead bytes. A log's pack can be idle while a large table of small files is read; its
remaining extents are then downloaded a second time.

## When it is used

The restored tables must be half of a node's bases, and half of the entries of its runs. With only the first condition, the restore of a backup of one table read the other tables' log:
42.9 MB for 16 MB in `ShuffleProtocolIT`. A run's index is in its pack, so indexing the log through the cache downloaded every run.

For the same reason `ShuffleScheduleIT` read 241 MB for 120 MB: an idle table's old base kept runs whose other records a newer base had replaced. Indexes now bypass the cache, which costs
their requests. A pack with one needed extent is still read whole. Both went unnoticed while `downloaded_bytes` counted extents.

## Damage

The cache must not turn one corrupt extent into a failure of all tables in its pack, nor a bad local disk into a damaged backup. Any failed download leaves the pack to ranged
reads. The cache cannot see a wrong SHA-256, so `Blobs.readWithRetries` evicts the pack before the second attempt.
