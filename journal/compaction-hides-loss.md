# A compaction before the attach hid a lost commit log or SSTable

Found by a review of the documented limits; an independent tester of topology changes reproduced the commit log's case.

A node restarted without its commit log, flushed and compacted, and then got its plugin. A `restorable` backup had 10 of 1,010 rows.

## Cause

Any compaction passed for the replay. By reading: one copy explained two files, new flushes added to the input bytes that explained a
lost file, and the successor of one file explained every other with the same commit log intervals.

## Fix

The crash opens a gap in any case. For `files_lost`, a compaction's output must hold a timestamp from before the process. Copies are
matched one to one. Flushes and intermediate outputs are subtracted from the input bytes. A file that shares its intervals needs
Cassandra's record of its deletion, or the input bytes.

Requiring that record for every file was rejected: `nodetool flush` and `compact` purge it, which would report all tables.

The bytes of an anticompaction are an estimate, so they count only for files with such a record. After a `scrub`, which its snapshot shows,
each recorded file needs a copy with as many partitions.

## What these rules left open

- `scrub --no-snapshot` leaves the same files and records as a `cleanup`, or as one with a compaction after it. Reporting all of those
  would report [false losses](false-files-lost.md), which `UnobservedRewriteIT` forbids.
- Without UUID identifiers, a new file can reuse a lost file's number, and its deletion record then passes for the lost one's.
- No fix is possible for the two rollbacks in [Coverage](../docs/coverage.md#how-gaps-are-found): every reachable disk is as after an ordinary restart.

A lost commit log was [only `crashed`](sole-replica-loses-commit-log.md) if the compaction included older files.

## Cost

A false `files_lost` if the newest file was streamed, and is compacted with several new flushes before the attach. Likewise after a
scrub and a compaction, or an incremental repair and a flush of the system tables, before the attach.

## Tests

All of these rules were [deleted](javaagent.md), which closed the first two cases. `DiskLossIT` keeps the histories, and `UnobservedRewriteIT` has the scrub.
