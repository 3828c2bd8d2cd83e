# A Paxos repair raced with a truncation

An independent tester of the fixes of 0.3.0 read it, and an independent tester of the core reproduced it.

**How it showed.** A crash had left lightweight transactions unfinished. A backup ran while `TRUNCATE` took its automatic snapshot.
After the acknowledged truncation, the live table had 4 and 12 rows.

**Cause.** `PaxosCompletion` skipped proposals by the truncation record, which Cassandra saves only at the end. A commit after the truncation's flush survives.

**Fix.** No repair starts while the table has a pending flush or its compaction is paused, which covers a truncation from its flush to its record.
Waiting for the table's monitor, as a snapshot does, was rejected: it misses the flush, and would delay every other table.

A repair that was already waiting for a replica still committed during the truncation. A maintainer reproduced that by delaying its
requests: the live table had one row. Such a repair is now cancelled, and starts again afterwards unless its proposal was truncated.

**Cost.** An ordinary flush delays or restarts the repair too. If it lasts beyond the timeout of 30 s, the node does not count for that table.

**Left.** A node that the truncation has not reached yet can commit on the peers that it has reached, as can a client's own transaction or Cassandra's
periodic Paxos repair. Asking the peers first would only shorten that interval. Only the replica can check and apply in one step, and its check in
`PaxosState.applyCommit` compares microseconds with milliseconds. Also, by reading, a transaction that follows a truncation by less than the clocks' difference is skipped.

**Tests.** `PaxosCommitIT.backupDuringATruncationDoesNotCommitEarlierProposals` and `repairThatStartedBeforeATruncationCommitsNothingDuringIt`. Without
the fixes, the live table had rows. `nodeThatATruncationReachesLateCommitsNothingOnItsPeers` is expected to fail.
