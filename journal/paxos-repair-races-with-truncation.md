# A Paxos repair raced with a truncation

An independent tester of the fixes of 0.3.0 read it, and an independent tester of the core reproduced it.

**How it showed.** A crash had left lightweight transactions unfinished. A backup ran while `TRUNCATE` took its automatic snapshot.
After the acknowledged truncation, the live table had 4 and 12 rows.

**Cause.** `PaxosCompletion` skipped proposals by the truncation record, which Cassandra saves only at the end. A commit after the truncation's flush survives.

**Fix.** No repair starts while the table has a pending flush or its compaction is paused, which covers a truncation from its flush to its record.
Waiting for the table's monitor, as a snapshot does, was rejected: it misses the flush, and would delay every other table.

**Cost.** An ordinary flush delays the repair too. If it lasts beyond the timeout of 30 s, the node does not count for that table.

**Left,** by reading. A repair that had started before the truncation reached this node can still commit after it, as can a client's own transaction.
And a transaction that follows a truncation by less than the clocks' difference is skipped.

**Test.** `PaxosCommitIT.backupDuringATruncationDoesNotCommitEarlierProposals`. Without the fix, the live table had rows.
