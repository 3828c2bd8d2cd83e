# A backup committed a proposal whose row was deleted and purged

Found by an independent tester of transactions under faults.

**How it showed.** A crash left lightweight transactions unfinished. Their rows were deleted, and the tombstones purged. After the
next backup, the live table had the rows again.

**Cause.** `PaxosCompletion` repaired a proposal whatever its age.

**Fix.** It repairs no proposal whose cells are older than `gc_grace_seconds`. The node then does not count for that table
(`unfinished_transactions`). Skipping the proposal silently was rejected: one that committed at `ANY` is acknowledged, and would be missing.
The age is that of the cells, because an earlier repair may have proposed them again under a new ballot.

**Cost.** On a table whose `gc_grace_seconds` is below the time between points, one unfinished transaction can make backups
`incomplete` until a read at `SERIAL` or Cassandra's own Paxos repair finishes it. By its source, Cassandra runs that repair every 5 minutes once
`system.paxos` has been flushed, and without this check. So the rows can return without schemafence too; we did not test that.

**Test.** `PaxosCommitIT.backupDoesNotCommitProposalsWhoseTombstonesArePurged`. Without the fix, the live table had rows again.
The class turns Cassandra's periodic repair off, so that only ours can commit a proposal.

**Expected to fail:** `NodeStateIT.tableWithAnOldUnfinishedTransactionIsRestorable`.
