# A rebuild from an empty replica closed a gap

**Found by** an independent tester of restores. A keyspace went from one replica to two, and then gained a datacenter. With the original replica down, the two new ones
rebuilt from each other. The backup was `restorable` with coverage `quorum`, and restored 237 of 1,000 rows.

**Cause.** After RF 1 to 2 any source will do, because there is only one. The second change added an empty source, but opened no gap on the first new replica,
so the rule that a rebuild never closes two gaps did not apply. Cassandra does not record a rebuild's source.

**Fix.** Any later change of a keyspace's replication turns its open gaps into ones that only a repair closes, both in the ledger and among the events of the running analysis.

**Test.** `DatacenterGapIT.rebuildAfterASecondIncreaseClosesNoGap`.

**Cost.** Adding two datacenters with two statements before the first one's rebuild needs a repair of the first, until which its replicas do not count.
