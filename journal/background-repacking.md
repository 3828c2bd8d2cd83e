# Repacking between backups

## Problem

A backup read and uploaded the live files of sparse packs before it could finish. At 120 nodes the slowest node repacked
42 MB, and an idle cluster's backup uploaded 70 MB, of which 49 were repacked.

## Options

| Option | Result |
| --- | --- |
| Inside the backup (`632743b`) | Delays it by up to 64 MiB a node, or 0.3% of the node |
| A budget in proportion to the backup's new bytes | Not built. It still delays the node with the most to upload, and an idle node never frees its dead bytes |
| Unannounced writes under the ended backup's prefix | Not built. Cleanup may delete a copy after the next backup has listed it |
| Keys that the manifest reserves (chosen) | Cleanup keeps the copies while that backup is retained or pinned, with no new rule or catalog record |

The reserved keys are in the manifest's `objects` as well as in `pack_copies`, so that the cleanup of 0.1.0 keeps them too.
That version's `verify` would call an absent one damage, so agents reserve keys only when the manager asks for it.

The agent copies from the store, not from the node's files, so nothing stays pinned and each extent's SHA-256 is checked.
The next backup rewrites only segment entries.

My first version measured packs before the upload, as 0.1.0 did. That counts an SSTable whose `Statistics.db` has changed
as dead, although its other extents are reused. After a repair, one planned copy could have been far larger than the heap.
I found that by reading; the plan is now made after the upload.

A pack's age now comes from the store's listing. It came from the backup ID in its key, which a client may date in the future.

## Measurement

`bench history --megabytes 20 --backups 120 --retained 24`, one real node and MinIO, one run each on a busy machine.

| | Stored per distinct retained byte | MB repacked by the retained backups |
| --- | --- | --- |
| Inside the backup | 1.32 | 14.5 |
| Between backups | 1.25 | 13.0 |

The difference is within the scatter: [packs.md](packs.md) has 1.20 for the first row.
Dead bytes stay for one more backup, and a copy costs a download as well. A backup's start cancels the copy in progress, so
a node that is never without a running backup does not repack.
