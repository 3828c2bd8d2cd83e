# Journal

One file for each design decision and each fault: the problem, what was tried, and what was measured. An entry describes the code at its time; the
[manual](../docs) describes the present. Add each new file to this page, which `JournalIndexTest` checks.

## Design decisions

### The database and the plugin

- [The database: Apache Cassandra 6.0-alpha2, unmodified](database.md)
- [A plugin inside the Cassandra process](plugin.md)
- [Assumptions checked against their sources](source-check.md)
- [Testing on stock nodes](stock-nodes.md)
- [Hosts that differ from the test kit's](hosts.md)
- [Modules, architecture rules and two packages](modules-and-packages.md)

### The backup procedure

- [The backup procedure](backup-procedure.md)
- [Seven store requests in a row](store-rounds.md)
- [One write for each node](requests-of-large-clusters.md)
- [Nothing waits for one node](slow-nodes.md)
- [What a continuous backup waits for](continuous-waits.md)
- [What hedging and the failure detector gain](worst-case.md)
- [A backup of 9,000 unchanged tables](unchanged-backup.md)
- [The first backup after a start](first-backup.md)
- [Capturing memtables in place](memtable-capture.md)
- [TRUNCATE during a backup](truncation.md)
- [Accord and lightweight transactions](transactions.md)
- [A backup that overlaps a restore](backup-during-restore.md)
- [Status, retention and `latest` per table](per-table-status.md)
- [One classification of store and agent errors](error-classification.md)

### The schema

- [The schema barrier](schema-barrier.md)
- [The barrier with one CMS member down](barrier-hedging.md)
- [Backups waited for nodes that were applying `DROP TABLE`](lagging-log-followers.md)
- [The schema path in O(changed)](schema-deltas.md)
- [Storing the schema as definitions, and generating statements from them](structured-schema.md)
- [No backup checked that its schema could be created](definition-validation.md)

### Coverage

- [Coverage](coverage.md)
- [Replicas that lack data](data-gaps.md)

### Continuous backup

- [Reading the commit log](commit-log-reader.md)
- [Storing the log as runs](log-runs.md)
- [Shipping the log without garbage, and merging only indexes](log-shipping.md)
- [The spool](log-spool.md)
- [The log across restarts](log-continuity.md)
- [Observing a node from its start](javaagent.md)
- [Bases across a crash](crash-continuity.md)
- [The cut: when a base and the log replace a snapshot](cut.md)
- [A cut that examines only the tables that differ](slot-scan.md)
- [Bases and the agent's side of a cut](bases.md)
- [Streamed and imported SSTables join the base](added-sstables.md)
- [Counters, views and a low `gc_grace_seconds` use the log](counter-tables.md)
- [Cleanup, rewrites and repairs keep the bases](cleanup-keeps-bases.md)
- [Keeping bases on time](base-deadlines.md)
- [A cut costs a step for each segment, not for each file](segment-totals.md)
- [Recovery points](recovery-points.md)
- [Snapshots in recovery points](snapshots-in-points.md)
- [Which tables a backup, a point and the log have](resolved-selections.md)
- [Controlling continuous backup](continuous-control.md)

### Uploads and their effect on clients

- [Packs and the upload pipeline](packs.md)
- [Node manifests](node-manifests.md)
- [Resuming uploads](upload-resumption.md)
- [Time and CPU per uploaded byte](upload-speed.md)
- [Repacking between backups](background-repacking.md)
- [Validating what a backup stores](component-validation.md)
- [CPU per byte in the S3 client](s3-client.md)
- [A key receives one request](write-once-keys.md)
- [Rate control](rate-control.md)
- [Backing off from a saturated store](saturated-store.md)
- [Client latency under a backup](client-latency.md)
- [Client latency under continuous backup, and idle priority](idle-priority.md)

### The repository

- [The catalog](catalog.md)
- [Catalog format 2](catalog-format-2.md)
- [Rollback, corruption and a full store](catalog-integrity.md)
- [What the checks added since 0.1.0 cost](cost-of-format-2.md)
- [Cleanup that costs what changed](cleanup.md)
- [Several managers, several policies](retention-policies.md)
- [Damage across backups](damage.md)
- [An audit replaces the listings of each backup](object-audit.md)
- [Encryption as a store wrapper](encryption.md)
- [Telling the owner from its clones](ownership.md)
- [Backups that follow a disaster](recovery.md)
- [One recorded rule for a loss of data](loss-rule.md)
- [One resolver for backups and recovery points](one-resolver.md)

### Restores

- [A restore that any manager can resume, and that a late one cannot harm](restore-procedure.md)
- [Planning a restore of 120 nodes](restore-planning.md)
- [The data path of a restore](restore-data-path.md)
- [The schedule of a shuffle](shuffle-schedule.md)
- [Fragments: the encoding between readers and targets](fragments.md)
- [Reading packs whole](pack-cache.md)
- [Decoding outside Cassandra](restore-worker.md)
- [Restoring a base and a log](log-replay.md)
- [Converting a log faster](log-conversion.md)
- [Converting a log without row objects](log-transcoder.md)
- [The layout of restored files](restore-layout.md)
- [The speed of a restore's data path](restore-speed.md)
- [The figures of a restore's plan](restore-estimates.md)
- [Creating thousands of tables](bulk-schema-creation.md)
- [Creating 9,000 tables on 120 nodes](schema-creation-at-scale.md)
- [Restoring materialized views](restore-views.md)
- [Statements that race a restore](restore-races.md)
- [A restore that completes while nodes are down](restore-with-nodes-down.md)
- [A restore that outlasts errors](repeating-a-restore.md)
- [Downloading a damaged backup](incomplete-download.md)
- [Reading each stored byte once: readers and targets](restore-shuffle.md)
- [A restore of many tables](restore-of-many-tables.md)

### Commands and the API

- [The API, failover and tokens](api-and-tokens.md)
- [Reading the configuration](configuration.md)
- [The command's own time](cli-start-up.md)
- [The other commands](other-commands.md)

### Measurements

- [Where the time went at full size, at 6981cac](full-size-0.3.0.md)
- [One node of the customer's size, at 6981cac](large-node-0.3.0.md)
- [Where the time goes after the redesign, on one machine](one-machine-rehearsal.md)
- [The main job and its restore at full size](full-size.md)
- [Large rings: how they are built, and what they found](large-rings.md)
- [Measuring continuous backup](continuous-measurements.md)
- [The manager's own time](manager-scaling.md)
- [720 backups in a row](history.md)
- [The figures before continuous backup](earlier-figures.md)
- [Do backups slow schema changes?](schema-change-latency.md)

### Testing

- [Deterministic simulation](simulation.md)
- [Checking the promises from outside](fault-campaign.md)
- [The restore campaign](restore-campaign.md)
- [The record check compares with the source](record-check-against-the-source.md)
- [Random schema histories](schema-histories.md)
- [An hour with every background task](soak.md)
- [A local cluster that starts cheaply](local-cluster.md)
- [The time of a full build](build-time.md)

## Faults

### Backups

- [A backup during `--replace` was restorable without the dropped tables](backup-between-drop-and-create.md)
- [A drain waited 60 s after the only CMS member had stopped](drain-waits-for-stopped-cms.md)
- [A paused manager's backup missed another manager's `--replace`](paused-manager-misses-replace.md)
- [Pins outlasted a drain](pins-outlast-drain.md)
- [A rebuild stopped backups and points](rebuild-stops-backups.md)
- [A kill just after a pin's release could prevent a node's start](sai-pin-prevents-start.md)
- [A backup during a slow TRUNCATE lacked the rows that it spared](slow-truncate-empties-backup.md)
- [A stalled upload left out a healthy node](stalled-put-omits-node.md)

### Schemas and views

- [A type that gained a list or a duration made every restore refused](altered-user-types.md)
- [A client's schema change failed during a restore with bulk entries](bulk-entry-gap-on-cms-member.md)
- [A partition key of CompositeType was never restorable](composite-partition-key.md)
- [A download holds a half-built view](download-holds-unbuilt-view.md)
- [A lagging node returned the rows of a dropped table](lagging-node-returns-dropped-rows.md)
- [A mask with a zero duration made its table unrestorable](mask-with-zero-duration.md)
- [The version of a metadata log entry was ignored](metadata-entry-version.md)
- [A snapshot took 20 s during a repair and a drop](slow-snapshot-during-drop.md)
- [A backup was `data_only` after the only CMS member crashed](sole-cms-member-loses-entry.md)
- [Vectors and masks kept user types that no longer existed](stale-user-types.md)
- [A view's filter was saved as invalid or different CQL](view-filter-text.md)
- [The value of a cast in a view's filter changed](view-filter-value-changes-in-literal.md)
- [A cast after CONTAINS in a view's filter made backups incomplete](view-filter-with-contains.md)
- [A view whose filter calls a replaced function restored with other rows](view-filter-with-replaced-function.md)
- [A view whose filter's fields swapped their names restored with other rows](view-filter-with-swapped-fields.md)

### Table selection

- [Dropping an excluded table stopped all backups](dropped-excluded-table-stops-backups.md)
- [Two `exclude` schedules hide each other from `verify latest`](exclude-schedules-hide-each-other.md)
- [Excluded rows were downloaded or saved](excluded-rows-in-downloads.md)
- [Values of an excluded table were saved in system tables](excluded-values-in-system-tables.md)
- [If every schedule has `include`, monitoring found no backup](include-schedules-have-no-latest.md)
- [An included view was silently omitted](included-view-without-base-table.md)
- [`restore --include 'shop.*'` completed with no table](keyspace-satisfies-unmatched-include.md)
- [Overlapping schedules made every point incomplete](overlapping-schedules-break-points.md)
- [With two schedules, points omitted one schedule's tables](two-schedules-omit-tables-from-points.md)
- [A mistyped exclude glob was ignored](unmatched-exclude-glob.md)
- [An excluded table's rows were saved through its view](view-of-excluded-table.md)
- [`restore --include 'shop.*'` completed without any table of `shop`](view-satisfies-unmatched-include.md)

### Transactions

- [After a decommission, backups of Accord tables stay `incomplete`](accord-incomplete-after-topology-change.md)
- [A backup delayed the drop of an Accord table](accord-sync-blocks-drop-table.md)
- [An unfinished conditional deletion made every backup incomplete](conditional-deletion-stops-backups.md)
- [Backups missed uncommitted transactions after a restart](paxos-files-ignored-after-restart.md)
- [A backup committed a proposal with a renamed column](paxos-repair-breaks-renamed-table.md)
- [A backup wrote a dropped table's rows into a new table with the same ID](paxos-repair-fills-recreated-table.md)
- [A Paxos repair raced with a truncation](paxos-repair-races-with-truncation.md)
- [A backup committed a proposal whose row was deleted and purged](paxos-repair-resurrects-purged-rows.md)
- [A backup wrote truncated rows back into the live table](paxos-repair-resurrects-truncated-rows.md)
- [One table's Paxos state stopped all points](stale-paxos-state-stops-points.md)

### The log, bases and recovery points

- [A compaction hid a small import from the seal](compaction-hides-import-from-seal.md)
- [One large update ended the log of every table](large-update-ends-every-log.md)
- [A late point expired with its series](late-point-in-empty-series.md)
- [A masked column kept the log from resuming](masked-column-breaks-log-resumption.md)
- [Deleted elements of a collection with a non-ASCII name returned](non-ascii-collection-deletions.md)
- [Rows of a commit log replay through JMX were not saved](online-commit-log-replay.md)
- [A purged tombstone hid a later write](purged-tombstone-hides-write.md)
- [Packs of the log were hedged on a slow link](small-packs-hedged-on-slow-link.md)
- [A restarted agent kept its spool on a full volume](spool-kept-without-manager.md)
- [The spool held an encrypted commit log as plaintext](spool-of-encrypted-commit-log.md)
- [`latest-point` was stale without a warning](stale-latest-point.md)
- [A base that no cut could use was never replaced](unpinned-base-never-replaced.md)

### Data loss and gaps of replicas

- [A compaction before the attach hid a lost commit log or SSTable](compaction-hides-loss.md)
- [Restores lacked counter increments after a power loss](counters-after-power-loss.md)
- [A crash of all replicas lost saved rows without `data_lost`](crash-of-all-replicas-hides-loss.md)
- [A peer that was down passed for a crash survivor](crash-survivors.md)
- [A crash of a process without the plugin left no gap](crash-without-plugin.md)
- [A decommission before the next backup hid a data loss](decommission-hides-loss.md)
- [The drop of a damaged table hid its data loss](drop-hides-data-loss.md)
- [An unobserved rewrite is reported as lost files](false-files-lost.md)
- [A kill and restart under writes can give a false `files_lost` and `data_lost`](false-loss-after-crash-under-writes.md)
- [A future timestamp gave a false `data_lost` after a crash](future-timestamp-gives-false-loss.md)
- [A stream did not pass its source's gap on](gaps-of-stream-sources.md)
- [A join after a removal without new replicas opened no gap](join-after-removal.md)
- [A join that streamed from any replica opened no gap](join-without-strict-sources.md)
- [`latest-point` was empty after a data loss](latest-point-after-data-loss.md)
- [A repair in one datacenter closed a gap](local-repair-closes-gap.md)
- [After partial backups, a loss named and kept no point](loss-after-partial-backup.md)
- [The web page recommended a source from after a loss of data](page-recommends-source-after-loss.md)
- [The last points with lost rows expired](points-expire-after-data-loss.md)
- [A rebuild from an empty replica closed a gap](rebuild-from-empty-replica.md)
- [A released data loss returned](released-loss-returns.md)
- [A range that lost a replica opened no gap on its others](removed-replica-opens-no-gap.md)
- [A repair before the next backup hid a data loss](repair-before-backup-hides-loss.md)
- [An older repair could close a gap under clock skew](repair-order-by-clocks.md)
- [`latest` was refused after a repaired replication change while one node was down](repaired-keyspace-refuses-latest.md)
- [Two power losses with a repair in between gave a false `data_lost`](repaired-power-losses-report-loss.md)
- [A crash after the repair of a table with a view gave a false `data_lost`](repaired-view-reports-data-lost.md)
- [`latest` restored a backup from after a loss, while the only node that knew of it was down](replication-change-hides-loss.md)
- [A scrub that discarded rows left no gap](scrub-discards-rows.md)
- [A replay that skipped entries left no gap](skipped-replay.md)
- [A sole replica's lost commit log was reported only as a crash](sole-replica-loses-commit-log.md)
- [Wrong sources were named before a backup had recorded a loss](sources-after-unrecorded-loss.md)
- [A point from before a node's disk check passed for `latest-point`](unchecked-source-passes-for-latest.md)

### Stores, damage and rollbacks

- [A backup failed on a bare "Bad Request" after a broken connection](bad-request-after-broken-connection.md)
- [`cancel` did nothing while the directory was unmounted](cancel-during-unmount.md)
- [A flipped bit in a key ID failed the restore](corrupt-key-id.md)
- [One corrupt read of both copies counted as a lost record](corrupt-read-as-lost-record.md)
- [Damaged recovery points stayed restorable](damage-of-points.md)
- [A backup that was deleted in a full bucket was listed as restorable again](deleted-backup-becomes-restorable.md)
- [An emptied bucket got a new catalog](emptied-bucket.md)
- [An empty response passed for an empty listing](empty-listing.md)
- [A full MinIO volume was not reported, and failed `cleanup`](full-minio-volume.md)
- [`status` has no problem while every backup fails on a full store](full-store-fails-backups-unreported.md)
- [A full store kept its recovery window](full-store-keeps-window.md)
- [Backups reused objects in an archive tier](intelligent-tiering-archive.md)
- [The loss of a record before the newest checkpoint was not reported](lost-record-before-checkpoint.md)
- [A dry run took an outdated key file for damage](outdated-key-as-damage.md)
- [Recovery points referenced a lost object](points-reference-lost-object.md)
- [A proxy's page passed for a corrupt object](proxy-page-read-as-object.md)
- [A proxy's page with status 200 confirmed a write](put-response-without-etag.md)
- [Responses to range requests were not validated](range-response-not-validated.md)
- [A read-only store is not reported as unusable](read-only-store-not-reported.md)
- [A repair dropped intact, held recovery points](repair-drops-held-points.md)
- [A rollback that lost only recovery points went unnoticed](rollback-between-records.md)
- [A rollback during a backup left it restorable without its packs](rollback-during-backup.md)
- [A rollback while no manager ran went unnoticed](rollback-without-manager.md)
- [A saturated store hides a restore's progress](saturated-store-hides-progress.md)
- [A manager created a second repository on a bare mount point](second-repository-on-mount-point.md)
- [A wrong response with status 416 marked intact backups as damaged](status-416-as-damage.md)
- [Monitoring hangs on a silent store](status-hangs-on-silent-store.md)
- [Backups reused an encrypted pack with a truncated trailer](truncated-encrypted-pack.md)
- [Points referenced a truncated pack](truncated-object-in-points.md)
- [A catalog record was confirmed without an acknowledged write](unacknowledged-catalog-record.md)
- [An unmounted directory repository accepted writes](unmounted-repository.md)
- [`verify` reported the objects of an expired backup as missing](verify-of-expired-backup.md)
- [Heartbeats left delete markers in a versioned bucket](versioned-bucket-heartbeats.md)

### Retention and cleanup

- [Failed backups used up the space reserve](failed-backups-exhaust-reserve.md)
- [The source point of a failed restore expired](failed-restore-loses-source-point.md)
- [A request that the CLI abandoned reverted a later hold](late-request-reverts-hold.md)
- [Recovery points stopped cleanup after a manifest was lost](point-pin-stops-cleanup.md)
- [`release latest` reported the release of a backup that was not held](release-of-unheld-latest.md)
- [A repeated `retention forget` removed another policy](repeated-forget-removes-inherited-policy.md)
- [Retention expired the last backup of an unfinished table](retention-expires-last-backup-of-unfinished-table.md)
- [A throttled cleanup aborted](throttled-cleanup-aborts.md)

### Adoption and ownership

- [A staging cluster was advised to take production's repository](staging-is-advised-to-adopt.md)
- [An adoption ignored recovery points](adoption-ignores-points.md)
- [A false `recovery_pending` after the restore of a point](false-recovery-pending.md)
- [Another cluster could discard unlisted backups](foreign-discard.md)
- [An identical clone can act as the owner](identical-clone.md)
- [No recovery point followed an adoption](no-points-after-adoption.md)
- [A restore of an older backup ended a recovery](older-restore-ends-recovery.md)
- [`latest` became the empty backup of a new cluster](recovery-ends-too-early.md)
- [Write timestamps passed for a restore](timestamps-pass-for-restore.md)

### Restores

- [After a restore into a truncated Accord table, a crash deleted the restored rows](accord-replay-deletes-filled-rows.md)
- [An Accord table with a legacy index never restores](accord-table-with-legacy-index.md)
- [A batch's hint is lost with a replaced table](batch-hint-of-replaced-table.md)
- [A cancelled restore's rows arrived during the next restore](cancelled-import-reaches-next-restore.md)
- [A copy of the safety backup passed for the undo](copy-passes-for-undo.md)
- [The first increment after a restore added a deleted counter's value again](counter-cache-doubles-filled-counters.md)
- [An index created during the import fails the restore](create-index-during-import-fails-restore.md)
- [A drop at the end of a restore fails the other tables](drop-during-finishing-fails-other-tables.md)
- [A dry run changes a setting of Cassandra](dry-run-changes-cms-setting.md)
- [A restore into an empty table ignored its index's tombstones](fill-ignores-index-tombstones.md)
- [A restore into an empty table ignored its view's tombstones](fill-ignores-view-tombstones.md)
- [A restore into an existing Accord table left a node pending](fill-of-accord-table-with-pending-node.md)
- [The undo of a `TRUNCATE` doubled counters on a replica that had missed it](fill-with-unreachable-replica.md)
- [`--replace` with a node down stopped the delivery of its hints](hints-of-replaced-table.md)
- [The log of one partition filled a data disk](hot-partition-log-fills-disk.md)
- [A worker that hangs at its start delays a restore](hung-restore-worker.md)
- [An SAI index created during an import lacks the restored rows](index-created-during-import-lacks-rows.md)
- [An index name that another table had taken gave an internal error](index-name-in-use.md)
- [A repair during the build of a legacy index fails the restore](interrupted-legacy-index-build.md)
- [A partition deletion with a negative timestamp failed the restore](negative-partition-deletion.md)
- [A collection with a non-ASCII name failed the restore](non-ascii-collection-merge.md)
- [Old conditional deletes removed the rows of a restore](paxos-state-deletes-filled-rows.md)
- [A pending node is not filled during a decommission](pending-node-not-filled-during-decommission.md)
- [A second manager does not know a read-only restore](read-only-restore-unknown-to-peer.md)
- [A client could remove the whole mark of a read-only restore](read-only-restore-unmarked.md)
- [A client's `CREATE TABLE` hides a `--replace` that failed after its drop](recreated-table-hides-failed-replace.md)
- [`cancel` exited 1 although it had cancelled the restore](repeated-cancel-reports-failure.md)
- [A repeated start of a restore reports a failure](repeated-restore-start-reports-failure.md)
- [`--replace` left each old table on disk](replace-leaves-auto-snapshots.md)
- [`--replace` stalled a node's metadata log for minutes](replace-stalls-metadata-log.md)
- [`status` advised an undo that had already run](replace-unfinished-after-undo.md)
- [A crash replayed old deletions over the rows of a restore](replay-deletes-filled-rows.md)
- [A restore during an upgrade left view rows out](restore-with-mixed-versions.md)
- [A crash in `finishing` lost the restored view rows](restored-view-rows-not-durable.md)
- [A legacy index lacked the restored cells of cached partitions](row-cache-hides-rows-from-index.md)
- [`--replace` lost rows that arrived between the safety backup and the drop](rows-between-safety-backup-and-drop.md)
- [`restore --replace` dropped a table after its safety backup had expired](safety-backup-expires-before-drop.md)
- [`CREATE TABLE ... LIKE` during a restore copies the mark](table-copy-inherits-restore-mark.md)
- [One table that could not be staged left all others unfinished](table-failure-isolation.md)
- [The undo of a replaced unfinished table is refused](undo-of-unfinished-table-is-refused.md)
- [The undo of a cancelled `--replace` reverted tables that were never dropped](undo-reverts-undropped-tables.md)
- [A node without an agent did not know the table after `completed`](unknown-table-after-restore.md)
- [A view outside a backup's globs refused its restore](unselected-view-refuses-restore.md)
- [A view that was created while a node was pending kept deleted rows](view-created-while-node-pending.md)
- [The rows of views filled a node's disk](view-rows-fill-disk.md)
- [A store outage kept the write block of `--replace`](write-block-during-store-outage.md)
- [The write block of `--replace` lasts for the whole upload (open)](write-block-lasts-for-upload.md)

### Roles and grants

- [Restored CIDR groups were inactive at first](cidr-groups-inactive-after-restore.md)
- [The newest source with a table decides its grants](grants-as-sets.md)
- [One denied read gave a restore without grants](denied-read-of-saved-grants.md)
- [A client's drop during `--replace` kept the grants](drop-during-replace-grants.md)
- [Dropping a restored table revoked another table's grants](drop-watch-revokes-other-table.md)
- [`restore latest --roles` ignored a loss of `system_auth`](latest-ignores-loss-of-roles.md)
- [A restore of an older backup undoes a `REVOKE` that a restored point holds](older-restore-undoes-revoke.md)
- [Recovery points omit large role tables and stay restorable](point-omits-roles-unreported.md)
- [A recreated view or function got no grants](recreated-function-lacks-grants.md)
- [`--roles` gave a recreated role the former role's grants](recreated-role-gets-old-grants.md)
- [A repeated restore lacked the keyspace's grants](retried-restore-keyspace-grants.md)
- [A `REVOKE` during a restore was undone](revoke-during-restore.md)
- [The last backup with all roles expired](roles-backup-displaced.md)
- [`--roles` undid a `REVOKE` on a table that was then dropped](roles-restore-earlier-revoke.md)
- [`--roles` made the tables of a concurrent `--replace` lose their grants](roles-restore-removes-other-guards.md)
- [A client's table kept the grants of a planned view](table-inherits-view-grants.md)
- [A function with a vector of a user type was restored without its grant](vector-function-lacks-grant.md)

### Status, commands and installation

- [The API misread empty values and `HEAD`](api-misreads-empty-values.md)
- [A certificate warning outlasts the renewal](certificate-warning-outlasts-renewal.md)
- [Stopped agents are reported as a lost CMS quorum](cms-quorum-reported-lost-without-agents.md)
- [`config check` accepted missing values](config-check-accepts-missing-values.md)
- [Some schedules differed from cron](cron-range-from-sunday-is-rejected.md)
- [Every user could read a download](download-directory-mode.md)
- [Some errors omit their cause or remedy](errors-omit-cause.md)
- [`init --encrypt` refused an existing key](init-refuses-existing-key.md)
- [Commands did not leave a manager that lacked a key](no-failover-on-manager-key-error.md)
- [The agent did not start with a `noexec` temporary directory](noexec-temporary-directory.md)
- [Without a schedule, `status` did not report a pause](pause-without-schedule.md)
- [The removal steps left a node unable to start](removal-with-javaagent.md)
- [A used ID with another request returned the earlier success](reused-id-returns-earlier-result.md)
- [The manager kept an endpoint at which the agent no longer listened](stale-agent-endpoint-after-restart.md)
- [`status` is clean while a node is never saved](status-clean-while-node-is-never-saved.md)
- [`status` is clean while every restore is refused](status-clean-while-restores-are-refused.md)
- [A change of keys or tokens replaced a symbolic link](symbolic-links-to-keys-and-tokens.md)
- [A token stayed valid after `token revoke`](token-revocation-results.md)
- [Problems that `status` and `verify` do not name](unreported-problems.md)
- [The web page differs from the commands](web-page-differs-from-commands.md)

### Tests and documentation

- [A node of `AccordIT` took 15 minutes to start](accord-shutdown-blocks-start.md)
- [A failed `TRUNCATE` disabled the campaigns' row checks](checker-excused-failed-truncations.md)
- [The limits that the manual of 0.2.0 admitted](documented-limits.md)
- [A test looked for a gap in a backup that lacked the node](gap-test-omits-slow-node.md)
- [A test damaged a pack that its backup did not use](import-test-damages-unused-pack.md)
- [`BucketPolicyIT` failed when an object was deleted during its listing](listing-races-with-deletion-in-test.md)
- [Pages of the manual contradicted each other](manual-contradictions.md)
- [Four races in the tests of restores](races-in-restore-tests.md)
- [Cluster tests raced with recovery points and slow nodes](races-with-points-in-repository-tests.md)
- [Three failures that were seen once](rare-restore-and-paxos-failures.md)
- [Four more races in cluster tests](remaining-races-in-tests.md)
- [A test acted before the restore had finished its step](test-outran-the-restore.md)
- [The systemd units have never run under systemd (open)](systemd-units-never-ran.md)
- [`RecoveryIT` sometimes forgot the wrong retention policy](test-forgot-the-wrong-policy.md)
- [Three cluster tests failed on an overloaded machine](tests-fail-under-overload.md)
- [The cluster tests ran on settings that users do not get](tests-ran-without-recovery-points.md)
- [`TopologyCampaignIT` failed when a move streamed a dropped table](topology-campaign-dropped-table.md)
