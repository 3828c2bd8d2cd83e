# A range that lost a replica opened no gap on its others

**Found by** an independent tester of restores. One of three nodes at RF 3 missed 1,000 quorum writes, another was removed, and the keyspace was altered to RF 2.
With the third node's agent down, a backup was `restorable` and restored 0 rows. The removal of a dead datacenter had the same effect.

**Cause.** A removal opened gaps only on the nodes that gained a range. While the factor exceeded the node count, coverage required all replicas, which hid that.
The `ALTER` then compared both factors on the new ring, found the same replicas, and opened no gap either.

**Fix.** When reads move, each range that loses a replica and gains none opens a gap on its remaining replicas, in every datacenter. It has its own cause, `replica_removed`.

**Failed attempts.** The suggested cause `node_removed` counts as a loss of every keyspace of which the node is the sole replica. We used `replication_changed` instead, and judged
its false `data_lost` rare. An independent tester of the fix got it from a plain `removenode`, because `system_auth` has one replica by default. The new cause is no evidence of a loss.

**Test.** `DatacenterGapIT.removalOfADatacenterLeavesNoQuorumOfEarlierWrites`.

**Cost.** After a cluster or datacenter shrinks below a keyspace's factor, `status` asks for a repair, and backups need all replicas until then.
