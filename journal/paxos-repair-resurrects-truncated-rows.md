# A backup wrote truncated rows back into the live table

Found by an independent tester of the core under faults.

**How it showed.** A node was killed under lightweight transactions and restarted. `TRUNCATE` succeeded, and a read at `ALL`
had no rows. After the next backup or recovery point, the live table and the restore had 1 to 32 rows.

**Cause.** The node had accepted proposals and missed their commits. `PaxosCompletion` ran Cassandra's Paxos repair on them,
which commits them again on every replica. Cassandra's guard against that, in `PaxosState.applyCommit`, compares the ballot's
microseconds with the truncation's milliseconds, so it never holds.

**Fix.** `PaxosCompletion` makes the comparison itself at each poll. It skips such a proposal, and cancels its repair.

**Cost.** None in time. The comparison is between the coordinator's clock and the replica's, as Cassandra's is meant to be. By reading, two
narrow cases remain: a transaction that follows the truncation by less than the clocks' difference is not finished, and a commit
that was already sent when the truncation began can still land after it.

**Test.** `PaxosCommitIT.backupDoesNotCommitProposalsFromBeforeATruncation` blocks the commits instead of killing a node. Without the fix, the
live table had rows again.
