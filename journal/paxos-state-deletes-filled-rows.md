# Old conditional deletes removed the rows of a restore

**Found by** an independent tester of the operator's tools. Conditional deletes succeeded while a node was down. After `TRUNCATE` and a restore into that table, reads at
`SERIAL` deleted 34 of 100 rows.

**Cause.** A filled table keeps its ID, and `TRUNCATE` keeps its Paxos state. The next round on a key sends the last commit to the replica that missed it.
Cassandra's check of the truncation [never holds](paxos-repair-resurrects-truncated-rows.md).

**Fix.** The restore is refused, and names `--replace`, if a node has had Paxos state for the table. The node reads that from the memtables of `system.paxos` and
from Cassandra's list of the tables that were flushed there. A scan of the SSTables was rejected, because it has no bound. So was deleting the state, which a running transaction needs.

**Cost.** A table that has ever had a lightweight transaction or a `SERIAL` read needs `--replace`, even after that state has expired.

**Test.** `RestoredSchemaStateIT.tableWithPaxosStateIsNotFilled`.
