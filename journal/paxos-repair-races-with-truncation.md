# A Paxos repair raced with a truncation

An independent tester of the fixes of 0.3.0 read it, and an independent tester of the core reproduced it.

**How it showed.** A crash had left lightweight transactions unfinished. A backup ran while `TRUNCATE` took its automatic snapshot.
After the acknowledged truncation, the live table had 4 and 12 rows.

**Cause.** `PaxosCompletion` skipped proposals by the truncation record, which Cassandra saves only at the end. A commit after the truncation's flush survives.

**First fixes.** No repair started while the table had a pending flush or paused compaction, and a running repair was cancelled then. But a node that the truncation had
not reached yet still committed on the peers that it had reached. Only the replica can check and apply in one step, and its check in `PaxosState.applyCommit` compares
microseconds with milliseconds.

**Fix.** A node commits on itself alone. `PaxosDecision` runs the prepare and propose phases of Cassandra's repair, which change no table, and `PaxosCompletion` applies the
result locally. A late node's commit is then removed by its own truncation. Coverage needs no quorum of commits: a quorum has accepted an acknowledged transaction, so a
saved node has, and each saved node finishes its own proposals.

`TruncationLock` orders that commit with the node's own truncation. It sees each `TRUNCATE_REQ` before its handler does, under the monitor that a commit holds.
The test for a pending flush or paused compaction alone misses the time between the two, and remains only for a truncation that began before the plugin was attached.
The update's timestamp dates it, because a peer that was truncated already can accept it again under a later ballot.

| Option | Why not |
| --- | --- |
| Read the partition at `SERIAL` | It commits on every replica, with the same faulty check. That a client could do the same damage does not help the operator |
| Ask the peers for their truncation records first | It only shortens the interval |
| Only read the replicas' Paxos state, and commit what a quorum has accepted | After a coordinator's crash, one acceptance and one silent replica prove nothing, so the table would be `incomplete` for the whole outage |
| Store the update in the backup, and commit nothing | The same two checks would decide whether the restore has the row, and each point would need a file beside the table's base and log. Not built |
| Hold the tracker's monitor, which a flush needs, during the commit | A write that waits for memtable space would then wait for ever |

**Cost.** Two round trips for each proposal on each replica that has it, and about ten reflective accesses to Cassandra's Paxos classes. Replicas that decide one partition at the same time
retry with a random backoff. As before, a proposal that only a minority had accepted is decided, as by any later transaction on its partition. A `TRUNCATE` can wait for one local write.

**No possible fix.** The update is dated by its coordinator's clock, and the truncation by the replica's. `system.paxos` stores no local time or log position, so a transaction just before a
truncation and one just after it leave equal states if the clocks differ by more than that distance. Cassandra's hints and batch log compare the same two clocks.

**Tests.** In `PaxosCommitIT`: `nodeThatATruncationReachesLateCommitsNothingOnItsPeers`, `backupDuringATruncationDoesNotCommitEarlierProposals`,
`repairThatStartedBeforeATruncationCommitsNothingDuringIt`, `truncatedNodeDoesNotCommitWhatALateNodeProposedAgain` and `nodeCommitsNothingOnOtherReplicas`.
