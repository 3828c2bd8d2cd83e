# A decommission before the next backup hid a data loss

**Found by** an independent tester of the fixes of 0.3.0. A sole replica lost its files, and was decommissioned before the next backup.
`data_lost` disappeared, nothing was held, and `restore latest` completed with 507 of 1,000 rows.

**Cause.** Only a backup's commit records a loss, and its ID left with the node. A sole replica has no gap to pass on.

**Fix.** Each node publishes its loss IDs by gossip, and the receivers of a decommission keep and report them. The IDs stay the same, so a
recorded loss is not reported again. A source that publishes nothing may have had any loss, and passes on a random ID.
An inherited ID counts where the receiver is the sole replica, or no replica is intact.

**Rejected.** Judging an inherited ID like a node's own: two receivers with gaps in different ranges would report a loss, although each
range has an intact replica. Recording a loss when a manager first sees it: none may run before the decommission.
An earlier draft of this fix was not merged, because its checks did not finish.

**Cost.** A false `data_lost` for keyspaces with one replica, after the decommission of a node without the plugin. Eight bytes in each
receiver's state for each decommissioned node that had a loss.

**Tests.** `DataLossIT.lossOfASoleReplicaOutlastsItsDecommission`, `LossCheckTest`.
