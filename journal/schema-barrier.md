# The schema barrier

Since 0.4.0 the barrier has no `SERIAL` read, and more entries are executed in advance: see [lagging-log-followers.md](lagging-log-followers.md).

## Problem

After the last snapshot, the manager needs an epoch at or after every schema change that was acknowledged so far. A
node's own epoch is not that: a lagging node is behind, and answers without any quorum. The barrier must also not slow or
disturb schema changes, and must fail when no CMS quorum exists, because that is what makes a backup `data_only`.

## Options

All figures are from an earlier spike on 5 nodes with a 3-member CMS and 10 to 20 schema changes a second. The rejected
options were not built again here.

| Barrier | Stale results on a lagging node | Effect on schema changes | Verdict |
| --- | --- | --- | --- |
| `fetchLogFromCMS(local epoch)` | 252 of 252 | | Not a barrier. It returns at once, even without a quorum |
| A: `SERIAL` reads of the next epoch until one is absent | 0 of 654 | In a tight loop, 21 of 245 statements were committed twice. With 5 loops 39 of 93, and p99 rose from at most 186 ms to 1,353 ms | Rejected. It also stops at a gap in the epochs: it returned 10 when the true epoch was 1,014 |
| B: `fetchLogAndWait` | 0 of 590 | None seen | Rejected. It is a quorum read despite its `SERIAL` label, and on a non-member it was still blocked 25 s into a 10 s deadline |
| C: the newest epoch at `QUORUM` | 0 of 710 | | Rejected. It succeeded with 2 of 3 members stopped while the CMS was shrinking |
| **D: C, then that entry at `SERIAL`** | 0 of 838 | No duplicate in 140 statements under 5 tight loops; p99 126 ms | **Chosen.** 9 ms on an idle cluster, about 30 ms under schema changes |

A looks like the textbook answer, a linearizable read of the end of the log. But a Paxos read of an undecided partition
supersedes the ballot of whoever is appending there. The appender times out and executes its statement again at the next
epoch. D reads only a decided partition, so it competes with nobody. Its freshness comes from quorum intersection, and
its `SERIAL` read shows that a Paxos majority is alive.

## Limits of D, and what covers them

| Limit | Measure |
| --- | --- |
| It can miss a change whose commit reached one replica only | The schema is captured at the maximum of the barrier's and all snapshots' epochs |
| During a CMS reconfiguration, `QUORUM` is sized from a replication factor that the members do not match yet | The majority is sized from the members. See [below](#during-a-reconfiguration) |
| The range read can choose an unresponsive member and wait 10 s | The read goes to every member and uses the first majority. See [barrier-hedging.md](barrier-hedging.md) |
| After an upgrade from 5.0 there is no log | An epoch below 1 fails with the name of the command that creates it |

Waiting for the local node to reach the barrier's epoch polls every 2 ms, and asks a live CMS member for the log after
50 ms and then each second. Cassandra's `awaitAtLeast` used 0.75 of a core in the spike, and has no overall timeout.

## During a reconfiguration

In 4 of 196 backups of the topology campaigns, the barrier failed for 54 s although the CMS had a quorum. It refused to run during a
reconfiguration, which Cassandra also starts by itself when a member leaves or is replaced. One took 56 s, and one that fails stays
in the metadata until an operator resumes it.

The refusal came from option C, whose `QUORUM` read is sized from the new replication factor. We had assumed the same of the commit, which also
names `QUORUM`, so that while three members shrink to one, a single member could hold an acknowledged change. The source says otherwise.
The metadata log always uses Paxos v2, and `Participants.requiredFor(QUORUM)` is a majority of the present members plus every joining one. Each
step adds or removes one member, so consecutive majorities intersect too.

| Option | Verdict |
| --- | --- |
| Extend the timeout during a reconfiguration | The backup would be as late as the reconfiguration, without a bound |
| Read from enough members to intersect a quorum of the replication factor | Our plan before we read `requiredFor`. It would need all three members during a shrink |
| Remove the refusal | Right, but the two reconfiguration tests of `TopologyChangeIT` then took 48 and 58 s |
| Remove it, and omit the `SERIAL` read meanwhile (chosen) | 19 and 42 s, in one run each on a loaded machine. The majority read and the comparison of the members at its epoch are the proof, and fail without a quorum |

Each step begins with a Paxos repair, which sleeps for the lower of `cas_contention_timeout` and `write_request_timeout`, and for the higher one if it finds
a recent uncommitted ballot, as a `SERIAL` read leaves. Test nodes have 5 and 10 s, and Cassandra's defaults are 1 and 2 s.

`TopologyChangeIT` holds a growth and a shrink after each of their steps, and takes a backup there. In a continuous topology campaign on cbddff7, at a load average
of 60, reconfigurations took 60 to over 100 s. All 409 backups were restorable, and the longest barrier took 573 ms. We stopped that run after 181 restores without a
violation: backups that no longer wait are far more numerous, and each takes twice as long to check as to take. The campaign now keeps at most 30 unchecked.

## A decided entry that no reachable node has applied

A fault campaign (seed 13, bf99217) ended one backup as `data_only` although only one of three CMS members was cut off.
The barrier read epoch 435, and the other two nodes stayed at 434. We infer that the committer was cut off between its
Paxos commit and the replication. We had assumed that some live member can always serve a decided entry, but a peer
fetch reads local logs only. Cassandra's own `fetchLogFromCMS` reads the distributed log, but with a range read that can
wait 10 s for the missing member. So after one second without progress, the barrier reads that one entry at `SERIAL`
and appends it to the local log, as replication would have. `UnreplicatedEntryIT` builds the state directly:
without the change it ends `data_only` with the same message.

## An entry that every node is still applying

A node publishes an epoch after the entry's side effects, and `DROP TABLE` flushes every dirty memtable first. The
committer does that before it replicates the entry, so the other nodes start their flush later still. Under load such
statements took 3.4 s at the median and 8 s at worst. That did not matter in an 80 s backup, and would decide the maximum
of a 1 s one. Three steps waited: a snapshot that found a table's store removed, the barrier, and the capture.

| Option | Result |
| --- | --- |
| Take the metadata from a pre-commit listener | Our first plan. Listeners are in a hash set, so ours may run after the one that flushes |
| Read the entry from the node's own log | Only the committer has it, and only the first of several pending entries |
| Execute the decided entries on the current metadata (chosen) | One `SERIAL` read of a decided partition for each entry. The result is what every node computes |

It applies to at most eight schema changes that keep the placements and the set of keyspaces: a table's default
`transactional_mode` depends on the published keyspaces. Everything else waits as before.
`TruncationIT.backupDoesNotWaitForTheFlushOfADrop` stalls the flush, and the backup has the drop's epoch while the node does not.
