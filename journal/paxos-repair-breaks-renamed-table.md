# A backup committed a proposal with a renamed column

Found by an independent tester of transactions under faults.

**How it showed.** A crash left a lightweight transaction unfinished. One of its columns was dropped, and a key column took the name.
Backups of all tables then failed, and so did flushes of that one.

**Cause.** Cassandra deserializes a proposal by column name, so the dropped column resolves to the key column. Our Paxos repair committed
that cell to the live memtable, where `AbstractMemtable.columns` asserts.

**Fix.** `PaxosCompletion` repairs no proposal that has a cell of a key column. The node then does not count for that table.

**Cost.** The table is `unfinished_transactions` while the proposal exists. Other tables stay restorable. By its source, Cassandra's own
periodic Paxos repair commits the same cell; we did not test that.

**Test.** `PaxosCommitIT.backupDoesNotCommitProposalsWhoseColumnIsNowAKey`. Without the fix, the backup committed the proposals and was `restorable`.
