# A node of `AccordIT` took 15 minutes to start

Found by the build, once. `transactionsAreRestoredWithAReplicaDown` timed out while it restarted the node.

**Cause,** from that node's log. The test stopped the node under transactions, before any backup. Accord shut down one command store while it applied a
transaction: "RejectedExecutionException: 0 is terminated. Cannot execute accord.local.Commands$PostApply". After the restart, that store alone never
applied a sync point in one of its ranges, neither ours nor Accord's own periodic ones. So Accord's catch-up with the quorum, which precedes CQL, lasted for all of
`accord.catchup_on_start_fail_latency`, 900 s.

We first suspected the backup's sync points, which raise the bound that the node must reach. A control had no agent and no backup, and a
`shard_durability_cycle` of 15 s. Eleven stops under transactions had no such exception, and each catch-up took about 20 s. The twelfth had it, and the node was
still waiting when we ended the run after three minutes. So a backup can bring the wait about after a shorter stop, but the stuck store is Cassandra's defect. docs/install.md lists it.

**Change.** The test's nodes limit the catch-up to 90 s, after which Cassandra starts anyway. Its workload, fault and assertions are the same.

The first change held the writers while the node stopped. An independent reader of the tests found it less strict, since no case then stopped a node during a transaction.
