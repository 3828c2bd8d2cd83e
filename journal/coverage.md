# Coverage

## Quorum by default

A write at `QUORUM` is on `floor(RF / 2) + 1` replicas, so any `ceil(RF / 2)` saved replicas include one that has it.
`CoverageCheckTest` checks the formula against an enumeration of all write quorums. Requiring every replica would let one
dead node out of 120 cost every backup until it is replaced, so `require_all_replicas` is off.

## Placements without intervals

The plugin sends each distinct placement once, with its first epoch and its keyspaces, so 300 keyspaces with one
replication cost one ring. That loses when a placement ended for a keyspace. A node therefore counts for a range only if
it is a replica in every placement that began at or before its snapshot epoch. This is stricter than the design's
"throughout its snapshot" in one case: a node that gained the range between the request and its snapshot does not count.

A node that lags behind the whole history, or whose snapshot precedes a new keyspace, is held to the first placement.
Without that rule a `CREATE KEYSPACE` during a backup would make it incomplete.

## On real Cassandra

`TopologyChangeIT`, RF 3, one token per node:

| Change | Result |
| --- | --- |
| Bootstrap, move, replacement, CMS reconfiguration, with backups back to back | Every backup was restorable. One per observed epoch was restored into another cluster; each had exactly its rows |
| Decommission between the snapshots and the barrier | `restorable` with `quorum`: the nodes that gained ranges do not count for them |
| RF 1 to 3 between the snapshots and the barrier | `incomplete`, naming that keyspace only |

The last backup does hold every row, since its one old replica was saved. We keep the strict rule: the history does not
say which placement acknowledged a write, and a schedule retries after 5 s.

## Tables

A corrupt SSTable removes its node from that table's coverage only; two intact replicas keep the backup restorable with
`quorum`. A table that a restore is filling is marked but does not change the status. Otherwise a 12-hour restore of one
table would leave the whole cluster without a restorable backup for 12 hours.

## Crashes

The rule below lost writes. [crash-survivors.md](crash-survivors.md) replaced it.

At 883ab03, all three nodes were killed under writes and restarted, and one agent was stopped. The backup was `restorable`
and lacked 5 to 61 acknowledged writes that the third node still held. With periodic sync each node loses a different
suffix of its writes, so a write can end up on one replica. `CrashIT` got `restorable` there too.

A coordinator sends each write to every live replica, so one that kept running has what the crashed one lost. Hence the
rule: until a repair, a crashed replica counts only beside such a survivor. Only the chosen design was built.

| Candidate | Finding |
| --- | --- |
| Every crash opens an ordinary gap | Exact, also if the survivor dropped the write. But each crash among 120 nodes would demand a repair |
| Compare the times of the crashes | Rests on clocks |
| The manager compares generations | It keeps no state, and sees none between two backups |
| The node stores its live peers' generations, and compares them after a crash | Chosen. The file changes only when a peer does |

- A generation also changes at a drained restart and at `enablegossip`, so a rolling restart while one node was dead would
  have left no survivor. Each plugin therefore gossips its first generation since its last crash.
- "Alive in the same generation" was the first guess at survival. But a third node can pass on a state from before the
  crash, and any process at that address can answer the echo request. A survivor's heartbeat must advance, or its state
  must name the new generation of the crashed node.
- A range closes for good once all of its other replicas, two at least, are survivors. A single crash then leaves nothing
  in reports, and a node that joins later needs no rule. One that streams a range which is still open inherits a gap.
- A survivor must be in the same datacenter, since writes to others were in flight on the nodes that crashed. If all of a
  datacenter's replicas are saved, no survivor is needed; otherwise one crash at RF 1 there would cost a repair.
- The root manifest stores the rule as further quorums of one, so a restore that skips an unreadable node obeys it unchanged.

A process without the plugin leaves no record of its crash, and Cassandra keeps no shutdown marker. In one trial, a node logged
0 replayed mutations after a drain, and 54 and 86 after two kills, each of which lost all 3 unflushed rows. So the table that
lost rows need not be replayed at all. The count goes only to the log file, whose location and retention are the operator's,
and the next restart shows nothing of it. The limit is documented instead.

## Evidence that is missing or slow

At 883ab03 two things left a node `unchecked` for every keyspace.

**A skipped epoch.** `cassandra.unsafe_boot_with_clustermetadata` advances the epoch without an entry, and the reader
retried that epoch forever. An entry that fails to parse had the same effect. Ignoring the epoch was rejected: the reader
cannot tell it from a lost entry, and the recovery installs whatever placements its dump holds. Both now open a gap in all
older tables, as `assassinate` does. The repair must be newer than the CMS's next entry. The time of detection would have
differed between nodes, and rejected a repair from before the installation.

**A long repair history.** Scanning 576,000 rows took 100 s, on the thread that follows the log. So no new placement was
checked, and after a minute the node reported itself unchecked. The scan now runs in slices of 100 ms between the other
steps, resumes after a failure, and stops when no gap is left that it could close. A second thread was considered first. It
would race with the opening of inherited gaps, whose events are older than the ranges that they concern.
