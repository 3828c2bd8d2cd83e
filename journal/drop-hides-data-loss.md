# The drop of a damaged table hid its data loss

**Found by** an independent tester of the operator's tools. Both replicas lost a table's files. After a client had dropped and created the table,
`data_lost` disappeared, and `restore latest` completed with 0 rows. After `restore --replace`, `status` named a point with 100 of 1,000 rows as the last before the loss.

**Cause.** A dropped table's gaps vanished without a record, so both replicas passed for intact. Later points had the loss ID without
keyspaces, which the search took for a point from before the loss.

**Fix.** The drop of a table with a gap records the node's last reported gaps as [closed ones](repair-before-backup-hides-loss.md). The ledger
stores that report, since the node can be down at the drop. No point that ends after a backup has recorded the loss counts as before it.

**Cost.** The ledger holds each keyspace's ranges once more. An intended drop of a damaged table leaves `data_lost` until a `release`.

**Tests.** `DataLossIT.lossOfAllReplicasOutlastsTheDropOfItsTable`, `RecoveryRulesTest.pointsWithoutKeyspacesAfterARecordedLossDoNotPrecedeIt`.

**Still open.** An independent tester of this fix dropped the keyspace, or its only table. The next backup has no ownership for that keyspace, so it lists the loss ID without it,
and holds nothing. `RecoveryRules.followsLoss` then takes that backup for one that has checked the keyspace. After the table was created again, `restore latest` had 0 of 1,000 rows.
No fix was tried. `RecoveryRulesTest.lossOutlastsTheDropOfItsKeyspace` is expected to fail.
