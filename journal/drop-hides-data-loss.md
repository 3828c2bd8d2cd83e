# The drop of a damaged table hid its data loss

**Found by** an independent tester of the operator's tools. Both replicas lost a table's files. After a client had dropped and created the table,
`data_lost` disappeared, and `restore latest` completed with 0 rows. After `restore --replace`, `status` named a point with 100 of 1,000 rows as the last before the loss.

**Cause.** A dropped table's gaps vanished without a record, so both replicas passed for intact. Later points had the loss ID without
keyspaces, which the search took for a point from before the loss.

**Fix.** The drop of a table with a gap records the node's last reported gaps as [closed ones](repair-before-backup-hides-loss.md). The ledger
stores that report, since the node can be down at the drop. No point that ends after a backup has recorded the loss counts as before it.

**Cost.** The ledger holds each keyspace's ranges once more. An intended drop of a damaged table leaves `data_lost` until a `release`.

**Tests.** `DataLossIT.lossOfAllReplicasOutlastsTheDropOfItsTable`, `RecoveryRulesTest.pointsWithoutKeyspacesAfterARecordedLossDoNotPrecedeIt`.

## The drop of the keyspace

**Found by** an independent tester of that fix, who dropped the keyspace, or its only table. After the table was created again, `restore latest` had 0 of 1,000 rows.

**Cause.** The next backup had no ownership for that keyspace, so it listed the loss ID without it, and held nothing. It then passed for one that had checked the keyspace.
The ledger also read its stored report but never wrote it, so a drop while the node was down recorded no closed gaps.

**Fix.** While a node has a new loss ID or an unchecked disk, `LossCheck` takes the replicas of dropped keyspaces from their last backups (`LossBaseline`), and keeps
the keyspaces that the newest point reports for that ID. A drop without a new loss changes nothing. The ledger writes its report.

**Rejected.** A fix in `RecoveryRules.followsLoss`: in the catalog, a keyspace that was created again equals one that was first created after the loss, which must raise no alarm.
So the expected-to-fail test of that class was replaced. Keeping a point's losses for a node that the backup lacks: a slow backup can precede that loss.

**Cost.** Until a backup records the loss, each point and `status` read the last backups' root manifests and the newest point. A keyspace with one replica that was dropped
shortly before an unrelated loss of its node is named too.

**Tests.** `DataLossIT.lossOfASoleReplicaOutlastsTheDropOfItsKeyspace`, `LossCheckTest`, `GapLedgerTest.reportedGapsAreSavedForADropWhileTheNodeIsDown`.

## The drop before the plugin is attached

**Found by** an independent tester of [the fix for power losses](crash-of-all-replicas-hides-loss.md). Both replicas lost power, restarted before their agents, and a client dropped the keyspace. Nothing was reported or held.

**Cause.** A plugin opens gaps only in the tables that exist when it starts, so both replicas passed for intact in the dropped keyspace.

**Fix.** In a dropped keyspace, a replica is not intact if no backup of that keyspace lists its loss ID.

**Cost.** An intended drop is named in `data_lost` if all replicas of a range also had unrelated losses since the keyspace's last backup. One `removenode` can cause that, since it renews several loss IDs.

**Tests.** `LossCheckTest.lossOfAllReplicasOutlastsADropBeforeTheirPluginsAreAttached` and `dropAfterRecordedLossesOfBothReplicasIsNoLoss`.

## A missing node, and a keyspace that was created again

The first backup after the drop decided. It found nothing if it lacked the node, or had only its replacement. An independent tester also created the keyspace again before a manager saw the loss:
`restore latest` had 0 of 200 rows, since the fix above looked only at names. [One rule over the previous source's table IDs](loss-rule.md) replaced all three fixes of the manager.

**Tests.** `LossCheckTest.lossOutlastsTheDropOfItsKeyspaceWhileItsNodeIsMissing`, `lossOutlastsTheReplacementOfItsNodeAndTheDropOfItsKeyspace` and `lossOfAllReplicasOutlastsADropAndACreationWithoutGaps`.
