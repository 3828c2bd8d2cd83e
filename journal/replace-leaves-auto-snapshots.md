# `--replace` left each old table on disk

**Problem.** With Cassandra's default `auto_snapshot`, the drop of a replaced table takes a snapshot without a TTL. Three replacements turned 40 MB into 161 MB, and no output said so.

| Option | Result |
| --- | --- |
| Only a warning | Rejected: the default still fills the disk |
| Set `allow_auto_snapshot = false` before the drop | Rejected: it is one more change for each table, it applies to nodes that the safety backup lacks, and a failed restore would have to undo it |
| **Delete the snapshot at the end of a completed restore, on each node that the safety backup holds** (d0ede0c4) | Chosen. Any other reachable node's snapshot is named in a warning |

A snapshot is selected by its table's ID, the tag of a drop, and a time after the safety backup's start, since a table can be created again with the same ID. If the backup has a problem
with any replaced table, or is damaged or expired, nothing is deleted.

**What remains.** A failed restore, and a node that is down at the end, keep their snapshots without a warning. Without a safety backup the warning's size omits the views. `DropSnapshotIT` is the test.
