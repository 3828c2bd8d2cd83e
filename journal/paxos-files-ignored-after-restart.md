# Backups missed uncommitted transactions after a restart

**Found by** a developer, whose test of [another fix](paxos-state-deletes-filled-rows.md) failed after a node's restart.

**How it showed.** Transactions were acknowledged with a commit at `ANY`, which no replica had applied. After every replica had restarted, a `restorable` backup lacked them.

**Cause.** Cassandra names its files of uncommitted Paxos state after the table ID, which for an ordinary table is `tid:3f`. At its start it loads only the names with a UUID.
The others are loaded when that table's Paxos state is next flushed. `PaxosProposals` relied on that list.

**Fix.** It lists the directory once, and reads the ignored files itself. Adding them to Cassandra's tracker was rejected: its own repair would then commit
[proposals from before a truncation](paxos-repair-resurrects-truncated-rows.md).

**Cost.** Each backup opens those files, as it does without a restart.

**Test.** `PaxosCommitIT.uncommittedTransactionsAreRestoredAfterEveryReplicaRestarts`.
