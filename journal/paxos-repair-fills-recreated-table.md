# A backup wrote a dropped table's rows into a new table with the same ID

Found by an independent tester of the core.

**How it showed.** After a crash under lightweight transactions, `DROP TABLE` and `CREATE TABLE WITH ID`, a backup put 18 rows into the empty live table.

**Cause.** Paxos state is stored by table ID and outlasts the table. `PaxosCompletion` repaired it.

**Fix.** A proposal carries the epoch of the definition under which it was written. One that precedes the table's creation in the metadata log is not repaired,
and the node does not count for the table. Skipping it silently was rejected: the plugin's summary of the log resolves tables by name, so it can date a creation too late.

**Cost.** The table is `unfinished_transactions` while such a proposal exists. A repair also waits until the summary has reached the table's epoch.

**Test.** `PaxosCommitIT.backupDoesNotCommitProposalsOfADroppedTableWithTheSameId`. Without the fix, the live table had rows.
