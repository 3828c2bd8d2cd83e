# The figures of a restore's plan

## The problem

The plan called a node's share of the table its download. With virtual nodes every SSTable spans the ring and an extent is
verified whole, so on six nodes a table of 75 MB cost 1,078 MB of downloads for 227 MB of restored files.

## Decisions

The estimate runs the real planner and counts the extents that its tasks touch. Of many tables it plans about 64, drawn by size.

Manifests cannot show overwritten rows, or how a memtable image compresses. Key sketches count partitions, so they cannot
tell an overwrite from a partition that grows. A dry run therefore merges about 4 MiB of a few tables. A real restore does
so only when space is short.

| `RestoreEstimateIT`, six nodes | Planned download | Actual | Error of a node's size |
| --- | --- | --- | --- |
| 75 MB, flushed | 1,084 MB | 1,078 MB | At most 2.5% |
| Rows written three times, and a compressible memtable | 421.6 MB | 421.6 MB | At most 7.4% |

Expired rows come from the histogram in `Statistics.db`, and from the first 256 KiB of each memtable image. **A wrong guess:**
we assumed that every deletion precedes the backup. The histogram rounds up to a minute, so three fresh tombstones were
reported as 4% expired. That minute now counts only if a known TTL can end in it.

Since the shuffle, each saved node is described once, and the download is the sum of the files that it reads: see
[restore-planning.md](restore-planning.md).
