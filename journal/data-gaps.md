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
| Commit log intervals alone | All outputs of a compaction share them, and streamed files lose them. Used only to explain a missing file |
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
