# Replicas that lack data

## The problem

`ceil(RF / 2)` saved replicas intersect every write quorum only if today's replicas are those that acknowledged the
writes, and still have them. At 632743b, 11 scenarios of `ReplicationGapIT`, `RingGapIT` and `DiskLossIT` broke that
premise, stopped one agent, and got `restorable`. Requiring every replica would cost most backups at 120 nodes, and
trusting a replica only after a repair would cost the first backup and those after each restart. So a replica is trusted
unless there is evidence against it.

## Evidence

Only the chosen design was built. The others were rejected by reading Cassandra's source.

| Candidate | Finding |
| --- | --- |
| `lastModified` of a placement | Placements are shared by replication. A keyspace that is altered to another's replication gets the old epochs |
| Past metadata snapshots, or replaying entries | Exact, but each holds the whole schema, in Cassandra's heap |
| Reading log entries without executing them | Chosen. Statements give the replications, and each `MID_*` entry lists who gains which range |
| A table's ID as its creation epoch | `WITH ID` and taken IDs move it forward, which would hide a gap. `CREATE` entries are used |
| `repair_history` | One row per session and table, so of several ranges only the last survives. Used for the participants |
| `parent_repair_history` | Has the successful ranges, without those that `--force` left short. Read by key for the repairs of this process, and scanned only for older events |
| `available_ranges_v2` | Survives the loss of a range and names no source. Used with its write times, where any source will do |
| Commit log intervals alone | All outputs of a compaction share them, and streamed files have none of this node. Used only to explain a missing file |
| An inventory that is polled, or taken from the last backup | Misses the flush at shutdown. The flushing thread now appends the record |
| A counter in the repository | Misses a disk image that is newer than the last backup |
| Peers as witnesses, asked by the manager | With three nodes, the only witness can be the node whose agent is down |
| Peers as witnesses, by gossip | Chosen. A mark is durable before it is published, so no crash looks like a rollback |

Each node evaluates its own evidence and reports keyspaces and ranges with its state. A healthy report is a cached
message of a few bytes, and a backup makes no further call.

## Wrong guesses

- **Only a higher replication factor matters.** From RF 3 to 2, a write on the removed replica and one other is on one of
  two, yet one saved replica was enough. Replacement and `removenode` have the same effect: they copy from one survivor.
- **A rebuild closes any gap.** From RF 1 to 3 its source can be the other empty replica, and from 3 to 4 the one that
  missed a write. `ReplicationChangeTest` enumerates the quorums to find the safe changes.
- **Any repair closes a gap.** Plain `nodetool repair` is incremental, and skips what the peers have marked as repaired.
  Refusing it would reject the most common remedy. That data was on every replica, so one complete replica per quorum is enough.
- **Saving every replica needs no care.** Seed 1710 of `DataGapSimulationTest` lost a row with coverage `all`: a repair
  copied it to two nodes after their snapshots, and its first holder was rolled back before its own. Now the first backup
  that sees a node's loss repeats every snapshot. Then 8,000 seeds passed, with 23,953 rollbacks, 19,312 replication
  changes and 8,857 restorable backups with coverage `quorum`. The three planted bugs fail at seeds 1, 39 and 298.
  The simulation models the plugin's report, so it tests the manager's use of it; the cluster tests cover the evidence.

## Disk evidence that was wrong in both directions

The rule: a doubt about a disk stops a node from counting, and an ordinary operation raises none. At 883ab03, these cases
of `DiskLossIT` broke it.

| Case | Cause | Now |
| --- | --- | --- |
| A rollback to before a keyspace existed left that keyspace `restorable` | The loss was expanded to the tables of the node's schema, which is as old as its disk | The ledger stores the loss without tables, and reports it for all. It is expanded after a majority read of the CMS |
| A lost commit log went unseen in a compacted table | The fingerprint included `onDiskLength()`, which grows by the last, empty chunk when a restart reopens a compaction's output. Any unknown file passed for the replay's flush | It uses the uncompressed length. The replay's flush must have a commit log position that no recorded file had |
| It also went unseen if new writes were flushed before the plugin was attached | The first flush of a process has the same kind of interval with or without a replay | The inventory has the memtable's lowest timestamp. A flush's serialization header keeps it even if the cell was overwritten, which the statistics do not |
| Rewrites and a restart gave `files_lost` | The same fingerprint. Also, a file that is streamed whole keeps its sender's intervals, which a compaction drops, and `cleanup` and `scrub` drop even local ones and write no history | Foreign intervals are ignored. A copy is recognized by its tokens and timestamps |
| Replacing the plugin in a running node gave `files_lost` | The writes were still in the memtable, so no flush had followed | Records of the current process are not compared |
| A node that could not store its marks kept counting | The first successful check was final | The report checks the monitor's last run: a failure, or none for 30 s, makes it `unchecked` |
| A node that dropped a directory under `best_effort` kept counting | Cassandra's notification equals that of a truncation | The plugin reads Cassandra's set of unreadable directories. Its size is part of the run ID, so the manager's existing check discards a snapshot that overlaps the loss |

Rejected by reading, not built:

- **An epoch in each disk mark**, to know when the schema has caught up without asking the CMS. A witness that was down has
  an old mark, and a corrupt ledger has none. The price of the majority read is that no repair counts until it succeeds.
- **The notification of dropped files**, filtered by directory. `Tracker.dropSSTables` changes the view first, and sends
  nothing if the failed disk also rejects its transaction log.
- **Any overlapping new file explains a missing one.** That accepts every rewrite, but also a subrange repair after a loss.
  A copy must keep each end token that the node owns.
- **Any compaction with enough input explains a streamed file.** With foreign intervals ignored, that rule would cover every
  restored file, and a compaction at startup would hide their loss. The inputs must now add up to all missing files.

Reading found two more false alarms, which no test reproduces. The compaction history was read once, possibly before a later
table's compaction had ended; it is now read after all files are listed. A memtable with only empty updates is dirty, but
its flush writes no file.

Inference stays inexact for the time without a plugin, and docs/coverage.md lists both directions. Unrecorded flushes add to
a compaction's input bytes, so they can hide a smaller streamed file.
One copy also explains two files with the same end tokens and timestamps, as two imports of one file showed.

## Rewrites without a recognizable successor

`UnobservedRewriteIT` reproduced three more false alarms; the cleanup with a compaction in one of two runs, with random tokens.
Its anticompaction raised none even before the change, so that case rests on reading.

| Case | Evidence now |
| --- | --- |
| A `scrub` of the replay's flush, which removes its intervals | The output keeps the header. A streamed file can have the same one, so the table's `BytesFlushed` must also exceed its live flushed files |
| A `cleanup` and a compaction, a `cleanup` that empties a file, an anticompaction that shrinks streamed files | Cassandra deletes a file's partition of `system.sstable_activity_v2` with the file. The plugin reads that tombstone |

The tombstones count only if they explain every doubtful file; otherwise they would free a compaction's input bytes to explain a
lost one. These cases cannot be told from a loss, and remain `files_lost`:

- **Sequential SSTable IDs**, Cassandra's default, unless a recorded file with a higher ID remains or has a successor. If the newest file is lost, the
  next flush takes its ID, and a compaction then writes the same tombstone.
- **A rewrite by an earlier process**, whose output may have been lost since, or one whose tombstone has been purged.

## An anticompaction that merges duplicates

At 1ea3c40, `DiskLossIT` got a false `files_lost` now and then. We suspected `cleanup`, or a race with a background compaction.
A loop over 18 copies of the test's keyspace in one cluster gave six false losses, all in the table that was repaired
incrementally. It had imported files of 2,011 and 734 bytes with the same rows, which the anticompaction merged into 2,025 bytes:
too few to explain them. Cassandra anticompacts files in pairs, in the order of their first tokens, so the result depends on the
ring: three other clusters with random tokens had no false loss in 18 keyspaces.

The tombstones were exact, but two rules discarded them:

| Rule | Now |
| --- | --- |
| None counted under `best_effort` | Removed. Cassandra deletes unreadable files only after it has marked their directory, and that mark opens the gap |
| Only a remaining file proved that lower IDs had not been used again | So does a file with a copy or a successor, since the process must have loaded it |

On a ring like the failing one, both rules then judged the same 18 keyspaces: the old one found 12 false losses, and the new one none.
The loop is not committed. The keyspaces `duplicated` and `reused_id` of `DiskLossIT` test the two directions on any ring.
The class now uses that ring. With random tokens, it also failed when `cleanup` found no file to rewrite.
It also cleans up and repairs tables with the keys of four seeds, which varies the rows' positions in the ring without more clusters.

Not built: adding `BytesAnticompacted` to the compacted bytes of files that have a tombstone. It would cover the newest files too,
but hide a lost one whose ID a flush has taken before a repair.

Rejected by reading: `BytesAnticompacted`, which counts flushes and repeated repairs too, and so would hide a streamed file; and
recording each file's owned bytes, which takes index lookups for every range of every file after each ring change.

## Cost

One node with 9,000 empty tables in 300 keyspaces and no gap, on an overloaded machine. Thread CPU time:

| Work | Cost |
| --- | --- |
| Watching the tables and publishing marks | 22 ms a second |
| Following the log, idle | 0.4 ms a second |
| Following the log, for each `ALTER TABLE` | 18 ms |
| First pass over 1,000,000 generated entries in the local log, a fifth of them `CREATE TABLE` | 16 s, and 41 s of wall time |

Not measured: the scan of a large repair history, a new node's pass over the CMS's log, and gossip at 120 nodes.

## Roles

A coordinated read of `system_auth` would drop tombstones, so a stale saved replica could bring a revoked grant back.
Adding the rows to the reading node's snapshot would need that node to own the ranges, which would expose its own stale
rows there. So a live node sends Cassandra's replica read to the missing node, and the manager stores the answer as that
node's memtable images. Coverage and restore then treat it as a saved replica of one keyspace.
