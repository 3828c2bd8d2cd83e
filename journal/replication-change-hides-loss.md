# `latest` restored a backup from after a loss, while the only node that knew of it was down

**Found by** an independent tester of the latest fixes. While no manager ran, a sole replica lost its SSTables, the keyspace went from one replica to three and was repaired, and that node stopped.
The next backup was `restorable`, and `restore latest` completed with 237 and 205 of 300 rows in two runs. `data_lost` and the hold came only after the node had returned.

**Cause.** The saved nodes know only that they have closed a `replication_changed` gap. The backup was recorded as unchecked, but 8c069def had exempted that case from the refusal,
because it [also refuses an ordinary history](repaired-keyspace-refuses-latest.md). The two histories give the same backup, so the manager cannot tell them apart.

**Fix.** The exemption is removed: `latest` is refused for every unchecked keyspace. Telling the histories apart needs a repair to pass its peers' loss IDs on, which was not tried.

**Cost.** After a repaired change of replication, while the former replicas are down and no backup has saved them since, the operator must name the backup by its ID.

**Test.** `LossCheckTest.latestIsRefusedAfterARepairedReplicationChangeUntilTheFormerReplicaIsSaved`. It replaces a test that asserted the exemption.
