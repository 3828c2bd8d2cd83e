# Backups waited for nodes that were applying `DROP TABLE`

## Problem

At [full size](full-size-0.3.0.md), nodes lagged by up to 30 s behind each drop, in `TableMetrics.release`. 46 of 56 thread dumps of late nodes showed the snapshot in
`resolveDropEpoch`, waiting for the epoch. So the computation of the metadata in advance, which was [built for this](schema-barrier.md#an-entry-that-every-node-is-still-applying),
had given up. It logged no reason. The barrier took up to 13.5 s.

## Why it gave up

It read each entry at `SERIAL`, and took a timeout for "cannot compute". We stalled drops on real nodes with an open read of the table, and read the log at `SERIAL` through CQL.
The machine was loaded; only the timeouts matter.

| Guess | Experiment | Result |
| --- | --- | --- |
| The size of the schema | 0.3.0, one node, 9,000 tables, 12 backups during drops of 3 to 8 s | Wrong. No backup waited |
| The reader's own lag | 5 of 8 nodes stalled, and 10 further statements | Wrong. 0 of 120 reads failed |
| 120 nodes contend for one partition | 120 concurrent reads through 8 nodes | Not seen: 130 ms, against 116 at `QUORUM`. Each node serializes its own reads, so only 8 ballots competed |
| The reader is ahead of a majority of the CMS | 2 of 3 members stalled; the third reads | **2 of 2 reads timed out.** `QUORUM` took 70 ms |
| Such requests use up the members' threads | The same, with `concurrent_writes: 2` as on that ring; a stalled non-member reads | It succeeded in 151 ms. **After one more schema statement, 7 of 7 reads timed out** |

A Paxos prepare carries its sender's epoch, and `PaxosPrepare.RequestHandler` blocks a thread of the mutation stage until the replica has applied it. The committer applies a
drop first and replicates it afterwards, so the two other members are stalled at the same time. The next statement, and each try of our barrier on the node with
the newest epoch, then blocks a thread on both. Once none is left, every `SERIAL` read of the log times out. The ring's small thread pools made that quick; with 32 threads it takes 32
such requests. That this is what happened at full size is an inference: that run has no dumps of the members.

The code had four more reasons to give up: a lag of more than 8 epochs, a created or dropped keyspace, the marker of a periodic metadata snapshot, and the drop of an Accord table.

## Decisions

| Option | Verdict |
| --- | --- |
| The snapshot names a table without a store, and reports its published epoch | **Chosen.** It needs no log at all. The agent knows both the names and the captured schema, so it marks the table as unsaved if the barrier has missed the drop. That needed no new stored field |
| Keep the `SERIAL` read, and hedge it | Rejected. It is slowest on the node with the newest epoch, which is the best node for the capture, and each hedge blocks more threads |
| Send the prepare with an older epoch | Not tried. It needs a copy of Cassandra's Paxos coordinator, and still queues behind blocked threads |
| Read the members directly | **Chosen.** Reads of a system keyspace need no catch-up, and run on another stage |
| A thread that follows the log on every node | Rejected. It would execute each entry twice on 120 nodes, at 57 ms of CPU, although one node captures |

**Why the barrier is sound without `SERIAL`.** That read was there because a `QUORUM` read, sized from the replication factor, succeeded on one member while the CMS shrank. Our read
has long been sized from the members, and compares them at the epoch that it read; during a reconfiguration it already was the whole proof. The `SERIAL` read concerned an entry that was
already known, so it could not reveal a later one. A row exists only after a Paxos commit, so one member's copy of an entry is final.

**What a statement takes from the published schema.** We searched Cassandra's statements for `Schema.instance` and `ClusterMetadata.current`. Two uses can change a result without an error:
user functions in terms, and whether the keyspace exists, which decides if `default_transactional_mode` applies. The plugin waits in those cases. A rejected or failed execution
waits too, and each wait now logs its reason.

**Which node captures.** At 9,000 tables, an entry costs 57 ms of CPU in advance, and a node's first capture 0.8 s (async-profiler, C1 only). Our first rule took a first capture for 2 entries, and would have sent
most captures to cold nodes; it is now 16. The node with the newest epoch is always the first hedge. It has usually committed the last entry, and so has at most one left to apply.

## Result

With 9,000 tables and drops of 3.4 to 5.3 s on one loaded node, barrier and capture took 77 to 284 ms. This change gains nothing there, since 0.3.0 did not wait on one node either.
Its gain is the cases above: `SlowDropIT` takes a backup of all replicas while two of three members stay stalled, and compares a stalled node's capture, 13 epochs behind, with an applied one.
In the experiment with blocked threads, the stalled node ran barrier and capture in 0.8 s, as its first. The change has not run on 120 nodes.

## Attempts to break the barrier

On four real nodes with the members A, B and C, a schema change was acknowledged before each probe, and every node then ran the barrier and the capture. One run each.

| History | Result |
| --- | --- |
| C and the fourth node are cut off | Both refuse. A backup with only their agents is `data_only` |
| C is cut off, and A, B and C are replaced by the fourth node in six steps | Fresh on the other three after each step. C refuses |
| C then reaches only B, a former member that has lost its rows | C refuses, because B does not answer for a range that it no longer has |
| The CMS grows from one member to three in five steps | Fresh on all nodes after each step |
| C misses the change. B restarts without its rows of the distributed log, as after a crash, and A is cut off | **Stale on C**: epoch 17, with 18 acknowledged |

In the last history B had applied epoch 18, because Cassandra flushes the local log. Its snapshot would have raised the capture, but a backup may leave B out. A `SERIAL` read of the known entry
would not have shown the later one either, by our reading; 0.3.0 was not run. Every response names the epoch that its sender has applied, so the barrier now counts those too. `CmsMemberCrashIT` has that history.
The three rows about the reconfigurations ran with this change.

It remains that a member whose whole disk is rolled back forms a stale majority with a lagging one. Cassandra itself can then decide that epoch again. We did not run that history.

A node that was stalled in a drop also computed 34 further statements in advance, among them `LIKE`, masks, constraints, views and renamed fields. After each, its schema and placements equalled those of a node that had applied it.

## What still waits

Entries that change nodes or the CMS; a cluster with an Accord table, whose nodes apply the log before their sync points; and the history of a view whose filter names a field or a function, which
reads new entries at `QUORUM` and so can wait for a paused member.
