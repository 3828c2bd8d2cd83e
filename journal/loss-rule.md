# One recorded rule for a loss of data

**Problem.** Only a backup's commit recorded a loss, by looking up loss IDs in all listed backups. Between the loss and that backup, `status`, `latest-point`, the window,
cleanup and `adopt` each inferred it again, from the nodes or by a binary search over the points. Many entries under "Data loss and gaps of replicas" repair those inferences,
and five known issues remained.

**Decision (69be5913).** Each backup and point is compared with the newest source before it. A range without an intact replica gives one `data_lost` record, which precedes the commit
and names the last backup and point. docs/retention.md has the rule.

| Question | Options | Choice |
| --- | --- | --- |
| Where are the accounted IDs kept? | In the catalog's state, with a record for each new ID; or in each source's entry | The entry. A repair by subranges changes a closed gap's ID at every point, which would be 2,880 records a day |
| What if a needed replica is missing? | Let the next source decide against this one (0.3.0, which lost the evidence after a drop); stall one baseline for the cluster; or carry one for each keyspace | For each keyspace. With one replica of `system_auth` down for a week, a common baseline would name a week-old source for any loss |
| What does a partial backup check? | Its keyspaces, with a search for each keyspace's previous source; or all | All. The root manifest lists every keyspace's replicas, and one previous source serves |
| Is a node with a new loss ID intact anywhere? | Nowhere, which needs neither gaps nor table IDs; or wherever gaps could have shown the loss | The latter. `removenode` renews the IDs of nearly all nodes, and lost files of one table would name every keyspace |
| Which source is the previous one? | The newest at the commit; or the newest that started earlier | The latter, by catalog position. A slow backup from before a loss has old IDs, which look new beside later points |
| Which point does an adoption name after a loss? | The last before the loss, which can be weeks old for all other keyspaces; or the newest | The newest, and the remedy excludes each lost keyspace and names its source |

**Cost.** If every node is saved and has the IDs that it had at the last backup, the check sends no request and examines no range (`LossRecorderTest.unchangedNodesNeedNoStoredObject`).
Otherwise it lists one series and reads one entry, beside the root manifest's write and the audit. It reads schemas only if a dropped table would change the result.

**A wrong expectation.** The product was to shrink. The commit removes 848 lines of product code and adds 1,073, imports included. The readers did shrink: `LossPoints`, `LossBaseline` and the inference in
`status` and the window are gone. But records of format 4 must still replay to the same holds, the new record needs its stored form, and the carried baselines are new.

**Review.** On real nodes, a reviewer found no missed loss and no false alarm after a downtime longer than the window, a second loss before the release, a restart with `DROP KEYSPACE`,
and a loss with a drop and a creation while points were paused. A loss that 0.3.0 had recorded on a real node was still reported and held by this version, and its last point was intact. Such a record names no point.

**What it does not close.** A sole replica that loses a commit log segment after a crash reports nothing, and [a repair and a loss between two sources](repaired-power-losses-report-loss.md) have no order.
Without points, `status` reports a loss only from the next backup on; until then `latest` is still a backup from before it.
