# `--replace` stalled a node's metadata log for minutes

**Found by** an independent tester of restores, in one of four runs without a fault: three nodes with Accord and authorization, 12 tables and 6 views. One node stayed in the epoch
of the drops for 3.5 minutes, and its clients got "table does not exist". The restore then completed.

**Cause,** from Cassandra's source and that node's log. After it has published a drop, the log's thread calls `CassandraAuthorizer.revokeAllOn` for each table and view, which reads `system_auth`
at a quorum. With Accord enabled, `PaxosRequestCallback` makes a thread of `RequestResponseStage` wait for the log whenever a Paxos response has a later epoch. Once all those threads wait,
the log's thread gets no response: the node had 4 active and 82 pending tasks there. Each of 17 reads timed out after 12 s.

The cycle is Cassandra's, and a client's `DROP KEYSPACE` that another change follows can meet it. The restore made it likely. One bulk entry held all 18 drops, and the creation was committed
while the other nodes were still applying them. The restore waited for the nodes between two batches of drops, but not after the last. The guard was not the cause: it fails the batch after the read.

**Fix.** With authorization, `TargetSchema.awaitRevocations` waits after the last drop until the nodes have run its listeners. The wait ends after 5 s and 1 s for each table or view of that batch,
because one lagging node must not keep the tables absent. The 18 drops had taken 7.5 s.

**Cost.** The tables are absent until the slowest node has applied the drop, or for that time. A slower node, or a client's schema change in that interval, can still meet the cycle.

**Test.** `GrantRestoreIT.creationWaitsForANodeThatHasNotAppliedTheDrop` shows the wait. No test shows the cycle itself.
