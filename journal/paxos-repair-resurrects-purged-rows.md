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

**An old proposal that the table has.** A hint or a repair delivers the rows of a missed commit, but leaves the proposal uncommitted. The node now reads those rows, and
counts for the table if a merge of the update would change neither a cell nor a tombstone. It writes nothing. `NodeStateIT.tableWithAnOldUnfinishedTransactionIsRestorable` shows it.

**The rest has no possible fix.** If the table lacks the update, two histories leave the same files on every replica: the transaction was acknowledged and never applied, or its
rows were also deleted and the tombstones purged. A restore must have the rows after the first, and must not after the second. So the node does not count, and commits nothing.
