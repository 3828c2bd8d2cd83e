# The limits that the manual of 0.2.0 admitted

An independent reader listed each statement that data can be lost or an answer wrong. A reviewer compared them with 0.3.0, by reading the
code, the tests and this journal. "Known issue" means a row in [the README](../docs/known-issues.md). "Outside the promises" means that
[the promises](../docs/design.md#the-promises) never covered it, and not that no better behavior is possible.

## Data can be lost

| Limit | State |
| --- | --- |
| A crash with a `periodic` commit log loses a write on every replica | No fix is possible: the log is stored after the acknowledgment, and no node has the write |
| Coverage `quorum` does not protect writes at `ONE` | Outside the promises. The only copy can be on the missing node; `require_all_replicas` refuses such a backup |
| A loss or crash while the plugin was not loaded | [Fixed](crash-without-plugin.md). A rollback to a drained disk past such a process is a [known issue](compaction-hides-loss.md) |
| Compaction or repair hides a loss before the attach | Partly fixed; [known issue](compaction-hides-loss.md) |
| A rollback of the last 2 s | [Fixed](crash-survivors.md): that disk has no recorded drain, so the replica does not count |
| One replica lost a write in a crash, and another missed it | [Fixed](crash-survivors.md) |
| A rollback while all 8 peers are down or rolled back | Fixed unless the disk was drained. That [known issue](compaction-hides-loss.md) has no fix: every reachable disk is as after a restart |
| `scrub` discards rows | [Fixed](scrub-discards-rows.md). With `--no-snapshot` and no plugin, a [known issue](compaction-hides-loss.md) |
| Commit log replay discards rows | [Fixed](skipped-replay.md) |
| A join with `consistent.rangemovement=false` | [Fixed](join-without-strict-sources.md) |
| Ring changes before Cassandra 6.0 | [Fixed](crash-without-plugin.md): the earlier process had no plugin, so the node needs a full repair. No test upgrades Cassandra |
| A stream from a node with lost files to one without a plugin | [Fixed](gaps-of-stream-sources.md). **Open, and not in the README:** a loss in a stream's last seconds is not passed on |
| Crashes under earlier versions left no record | [Fixed](crash-without-plugin.md) for new backups. Stored ones cannot gain writes; the changelog says so |
| A backup stays `restorable` after a range lost all replicas | No backup can hold those rows. The last source that has them is held, and [`latest` is refused](latest-point-after-data-loss.md). A decommission before the next backup is a [known issue](decommission-hides-loss.md) |
| That hold does not cover `system_auth` | [Fixed](roles-backup-displaced.md) |
| A backup keeps its status without the roles of a node that is down | Nobody can read them. The backup and `status` say so, and the newest backup with all roles is kept |
| A table that is dropped between repeated snapshots is absent | Outside the promises: the drop supersedes its writes |
| A backup that lacks a table for a permanent reason displaces its older backups | [Fixed](retention-expires-last-backup-of-unfinished-table.md) for unfinished restores. Otherwise outside the promises: the newest good one stays, and keeping all would stop expiry for every table |
| Points omit most tables that fall back | Outside the promises. The point is `incomplete`, names them, and refuses their restore |
| No point without a quorum or a barrier | No fix is possible: it could be wrong |
| `window: 0`, or continuous backup off, expires points | The setting asks for that |
| `--replace` loses a write at `ANY` that is only a hint | Outside the promises: no replica has acknowledged it. Waiting for hints was not tried |
| `--replace` loses SSTables that are loaded before the drop | Fixed, except during a pause of the manager: [known issue](rows-between-safety-backup-and-drop.md) |
| `--replace` loses writes below quorum on an unreachable replica | Outside the promises. The plan and the result name the node |
| `--replace` can end after the drop | Cassandra cannot exchange tables atomically. The safety backup has the rows, and `status` names it. With `--read-only`, a [known issue](backup-between-drop-and-create.md) |
| `--skip-safety-backup` blocks no writes; `--allow-incomplete` restores incomplete tables | The options ask for that |
| Rows that only a view had are not restored | Outside the promises: no client writes to a view, and the restored one matches its table |
| View keys over 65,535 bytes, table `extensions`, expiry after 2038 under `CASSANDRA_4` | No fix is possible: no SSTable holds the first, CQL ignores the second, and the target's format lacks the third, for which the restore fails by name |
| `download` and `restore --read-only` pin nothing | No fix is possible without a write. They fail if the backup is deleted; `hold` prevents that |
| File data is stored once | Outside the promises: durability is the store's. A restore uses the other replicas |
| A rollback of the catalog loses holds, pauses, limits and commits | No fix is possible, since the store has lost them. Nothing expires until an operator allows it |
| In a full bucket, `expire` leaves its backup `damaged` | Only the backup that the operator has named |
| Lifecycle rules, deletions by hand or a stolen credential damage backups | Outside the promises. New backups [notice missing objects](rollback-during-backup.md). Changed bytes are a [known issue](damage-of-points.md) |
| MinIO at parity 1, and NFS caches | Outside the promises: such a store lacks [the required consistency](../docs/format.md#what-the-store-must-provide). schemafence does not detect it |
| Retries of earlier versions could destroy an object on MinIO | [Fixed](write-once-keys.md) in 0.2.0. An unacknowledged catalog record is a [known issue](unacknowledged-catalog-record.md) |
| No restore without the key file | That is the purpose of encryption |

## An answer can be wrong

| Limit | State |
| --- | --- |
| A backup is not one instant, and there is no restore to any time | Outside the promises |
| A purged tombstone hides a later write | Fixed, except for a future timestamp with a TTL: [known issue](purged-tombstone-hides-write.md) |
| After a `TRUNCATE` that timed out, the backup saves what the nodes hold | Outside the promises: it was not acknowledged. The campaign's checker accepts superseded values then, and does not compare them with the source |
| A false `files_lost` | [Known issue](false-files-lost.md) |
| Timestamps order repairs and gaps | [Fixed](repair-order-by-clocks.md) |
| Points do not notice a lost object | [Fixed](points-reference-lost-object.md) |
| The hourly `verify` checks only existence | Only a read finds changed bytes: [known issue](damage-of-points.md) |
| Listings miss `INTELLIGENT_TIERING` archives | [Fixed](intelligent-tiering-archive.md) |
| `deleted_bytes` is a lower bound; figures of `status` are up to 30 s old | Outside the promises. `unmeasured_object_count` says when the bound applies |
| `restored_bytes` is sampled, and omits sort space | An estimate. The floor is now checked during writes. [Indexes](view-rows-fill-disk.md) and [overwritten partitions](hot-partition-log-fills-disk.md) are known issues |
| A pending node misses restored rows at `ONE`, or a datacenter lacks `LOCAL_QUORUM` | Outside the promises, as for any replica that was down. The result and `status` name them. The alternative is no restore while a node is down |
| With `--own-files`, replicas differ | The option asks for the source's replicas |
| Loading a download with compaction on can return deleted rows | Outside the promises: Cassandra's tools load it, and the documented steps turn compaction off |
| A consistent rollback while no manager runs | Fixed, except for the last 2 s or with all agents' disks: [known issue](rollback-without-manager.md) |
| The store withholds the newest objects | The same. Once the cluster is gone no fix is possible, since the store is the only evidence |
| An identical clone passes for the owner | [Known issue](identical-clone.md); no fix is possible |
| After `store_error` a change may have been recorded | No fix is possible after a lost reply, and the error claims no outcome. A repetition is [safe](late-request-reverts-hold.md) |
| Counter increments are lost at a power loss | [Cassandra loses them](counters-after-power-loss.md), and the restore equals the source |
| Not tested: Amazon S3, over 54 GB, the log on over 24 nodes, power loss and clock skew in campaigns | Still true |
