# Checking the promises from outside

The checker and the campaign were written apart from the product, and see it only through CQL, JMX and the command line.

## What a restore is compared with

A backup of a live cluster has no single instant, so there is no one expected state.

| Option | Verdict |
| --- | --- |
| Stop the workload, and compare with the source | Not built: it never tests a snapshot under writes |
| Write each key once, and look for missing keys | Not built: it cannot see a stale value or a deleted row that returns |
| Bound each cell by the history | Used |

Every write has a unique timestamp and stores it as its value, so an observed value names its write. An operation
acknowledged before the request is required. One that was sent before the backup ended is permitted, whatever the client
was told. Last-write-wins makes cells independent, so no search is needed. A property test compares the checker with
brute force over all subsets of the optional operations, and `ClusterControlsIT` shows it failing on a real cluster with
a missing row, a stale value and a missing column.

A schema change that timed out can still take effect much later. Retrying it would make the history ambiguous, so the
workload never uses a name twice and abandons such an object.

A `TRUNCATE` does not remove every earlier write: the replica that a `QUORUM` write did not wait for can apply it after
the truncation.

| When is a surviving row a violation? | Verdict |
| --- | --- |
| Never | The first checker. It could not see the last planted bug below |
| If it was written long enough before the truncation | Not built: a paused node's delay has no bound |
| If every replica had acknowledged it before the truncation began | Used, for truncations acknowledged before the request |

The random workload has no write at `ALL`, so the fault campaign gained one table, and no random draw changed. It gets
four rows at `ALL` before each backup, and is truncated before every second one. The rows that must be absent are thus in
the previous backup, where a wrong reuse would find them. The topology campaign has no such table, because a stream can
deliver rows after a truncation. `SchemaBarrierIT` covers the mix of truncated and untruncated replicas.

## Aiming the faults

A small backup takes about as long as the command's JVM takes to start, so a random delay would often miss it. Faults
start after a random share of the messages that a fault-free backup exchanges with the agents, which does not depend on
the machine's speed. In the first run, several faults placed beyond 0.8 of that count arrived after the result, so the
range ends there. Kinds are drawn without replacement, so 18 faults include every kind.

## Planted bugs

A campaign that passes at once proves little. Five bugs were planted in a scratch copy of the product, one at a time.

| Planted bug | Faults | Result |
| --- | --- | --- |
| Restore reads one replica per range | 8 | Caught: 9 of 12 restores had missing rows or stale values |
| Cleanup ignores the packs of retained manifests | 8 | Caught: 22 failed verifications and restores |
| The barrier returns the local epoch | 8 | Caught once: a schema was claimed while all nodes were partitioned. All 12 restores were right, so only the quorum check sees it |
| A changed memtable reuses its old image | 4 | **Missed** |
| The same, after the change below | 4 | Caught: 5 of 7 restores |
| Images of a flushed or truncated memtable stay in later snapshots | 8 | Caught: 10 of 11 restores, all by the truncation rule and none by another |

The miss came from a wrong guess, that tables which nobody flushes stay in memory. The node's log showed 52 flushes of
three such tables in under two minutes. Cassandra flushes a table on `ALTER`, and **every** dirty table on each
`DROP TABLE`, which recycles the commit log. No memtable lived through two backups, so incremental memtable images were
never exercised. Now half of the tables are never altered, and three rounds in five drop no table.

## What the campaigns found

In schemafence:

- The first restores of a table with a dropped column failed in the plugin. It had been fixed minutes earlier.
- A pinned restore that failed while its backup was being expired reported the expiry as the cause, hiding the real one.
- `expire` reported `not_found` for a backup that the same command had just expired, when a fault delayed it.
- A `TRUNCATE` that failed during a partition held the next backup's check for 23 s. The backup waits up to 60 s for the
  other nodes to apply such a statement, which is more than the 30 s that a fault should cost. Left as it is.

In Cassandra 6.0-alpha2:

- A killed node exited during commit log replay. It applies new log entries while it replays, and a mutation of a table
  dropped since then throws `CoordinatorBehindException`, where replay expects `UnknownTableException`. Test nodes now
  skip mutations that fail to replay. That cannot hide a fault of ours: a lost write would be reported as a violation.
- That was half of the defect. A table created during the replay ends it with a `NullPointerException`, which no flag
  skips. The next start knows the table, so the launcher repeats a start that failed inside the replay.
- A decommission under DDL failed with "Failed to transfer all hints". The topology campaign turns that transfer off.

In the checker:

- It required that coverage `all` has no missing node. A bootstrapping node is rightly listed as missing without being a
  replica. The first replacement exempted nodes that no earlier backup had saved; a review rejected it, because it
  trusted the product's own output and could not fail on a first backup. The harness now supplies the join times.
- Requiring that coverage `quorum` names a missing node was wrong too. During a decommission every node was saved, but
  ranges moved during the snapshots.
- Two long runs reported a stale or deleted value in a restorable backup. Both used trie memtables, which looked like the
  cause and was not. In each, a `TRUNCATE` had run shortly before the request while a replica was paused or partitioned.
  It removed the newer write or tombstone from the other replicas, and that replica kept, or applied late, the older
  write. The nodes' logs show this order; the source's rows could no longer be read, so that they matched the restore is
  inferred. The model had allowed a truncation to remove a row, but not to remove what superseded an older value.
  The first correction excused every value that any truncation might have exposed. Reviews rejected it, because it also
  accepted the mix of replicas that step 6 of a backup exists to prevent. An acknowledged truncation during a backup now
  excuses only a write that overlaps it, and a failed one excuses nothing that was superseded more than 60 s after it.
  The checker now also [takes from the nodes](checker-excused-failed-truncations.md) whether and when they applied a failed truncation.

## A killed cleanup and a full node disk

The campaign's cleanups are too short for a random fault to hit, and it fills only the disks of agents and the store.
`ManagerFailoverIT` aims at both cases, without root access or a hook in the product. They found no defect.

| Fault | Method | Result |
| --- | --- | --- |
| The manager is killed between a cleanup's deletions | One node manifest of the expired backup is a named pipe, so the cleanup blocks after the other node's deletions | A waiting `cleanup` command finishes on the other manager. So does an automatic cleanup. The retained backup verifies and restores |
| A node cannot write its images, or only its row hashes | Its next spool files are links to `/dev/full` | The backup has coverage `quorum` and names the file. The next backup, from that node alone, has every row |

A link cannot fail halfway through a file, so we also mounted a 400 MiB tmpfs as the data directory of each of three
nodes, once, and filled it until 600 KiB were left for 1.9 MiB of new rows. With defaults, `agent.min_free_space` refused
the snapshot. With a minimum of 1 KiB, the capture got `ENOSPC`. The results were the same:

| Full nodes | Status | Time |
| --- | --- | --- |
| 1 | `restorable`, `quorum`; every row restored | 1.7 and 2.0 s |
| 2 | `incomplete`, `insufficient_coverage` | 8.7 and 9.0 s |
| 3 | `failed`, `no_node_saved` | 8.6 and 9.1 s |

Every node stayed up, and each backup after the space was freed had coverage `all` and restored every row. The commit logs
were on another disk, and no client wrote while the disks were full.

## All long runs before the final ones

| Commit | Seed | Variant | Faults | Backups: restorable, data-only, failed | Restores checked | Rows checked | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5102133 | 13 | Directory | 78 | 32, 1, 2 | 43 | 605,310 | 0 |
| f35bb9d | 5 | 300 writes/s | 54 | 25, 1, 1 | 34 | 715,392 | 0 |
| 2c5e373 | 12 | Trie, 500 writes/s | 54 | 27, 0, 1 | 35 | 1,074,689 | 0 |
| 2c5e373 | 14 | 5 nodes | 54 | 29, 2, 1 | 41 | 629,156 | 0 |
| f492559 | 11 | S3Proxy | 54 | 24, 0, 0 | 32 | 330,937 | 0 |
| f492559 | 12 | Trie, 200 writes/s | 54 | 28, 0, 0 | 36 | 675,172 | 0 |
| f492559 | 13 | Directory | 65 | 32, 2, 2 | 42 | 559,176 | 0 |
| f492559 | 14 | 5 nodes | 36 | 18, 0, 0 | 25 | 226,334 | 0 |

Four more ended early because a killed Cassandra node did not restart, and in two an earlier checker rejected values
after a failed `TRUNCATE`. On 9a479bd three runs passed, and one reached its time limit after 69 faults without a
violation. On bf99217 three passed, and seed 13 found the [unreplicated entry](schema-barrier.md). The same four runs,
unchanged, passed with its fix.

## The check after the speed work

The runs are [below](#the-runs-of-010). The five on a24f136 shared 20 cores with the schema histories,
at a load average of about 70. Seed 21 had passed on 74268d7, with 36 faults. Since 882ee64, the only change to the
campaign is the truncated table and its rule: no limit, duration or seed changed.

Reading the product's diff found a defect that no campaign could, because the command line always generates real dates.
Repacking had begun to parse a backup's ID as a time, but an API client may choose any digits. After a backup with the ID
`00000000T000000Z-000001` and a drop that made its pack sparse, a later backup failed with `DateTimeParseException`. The
same steps pass on a24f136. The reading also found that a restore parsed statements on Cassandra's common thread pool,
outside the plugin's bound on threads, which b299794 reverted.

## The runs of 0.1.0

| Commit | Seed | Variant | Faults | Backups: restorable, data-only, failed | Restores checked | Rows checked | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| bd7790b | 12 | Trie, 200 writes/s | 54 | 28, 0, 0 | 36 | 678,441 | 0 |
| bd7790b | 13 | Directory | 65 | 35, 1, 0 | 46 | 613,550 | 0 |
| bd7790b | 14 | 5 nodes | 36 | 17, 1, 0 | 24 | 238,909 | 0 |
| a24f136 | 11 | S3Proxy | 54 | 22, 1, 1 | 28 | 406,330 | 0 |
| a24f136 | 12 | Trie, 200 writes/s | 54 | 28, 0, 0 | 36 | 805,484 | 0 |
| a24f136 | 13 | Directory | 65 | 34, 2, 0 | 45 | 741,259 | 0 |
| a24f136 | 14 | 5 nodes | 36 | 16, 2, 0 | 22 | 286,053 | 0 |
| a24f136 | 15 | S3Proxy | 54 | 30, 0, 0 | 41 | 645,536 | 0 |
| 9ec3dc5 | | Topology | 8 changes | 75, 0, 0 | 75 | 427,153 | 0 |

`fault.seconds` was 20, or 30 with seed 14. `barrier.seconds` was 10, or 60 with seed 12. On a24f136, the
[random schema histories](schema-histories.md) of seeds 1 to 100 all restored with the source's schema and rows.

## The topology campaign in every build

Run some twenty times, it failed in about one run of four, always in Cassandra's own command and never in a check of a
backup. A schema change that meets a stream fails it: "CF was dropped during streaming", `UnknownColumnException`, "Unknown CF", or a
null from `getIfExists`.
Pausing the schema changes would have weakened the test. It now resumes the join, move or decommission as an operator
would, up to five times, and only if the error or a log shows such a conflict. With a schema change every 300 ms, about half of
the runs need that. Restarting a node whose join had failed did not work ("Can't proceed from the state BOOTSTRAPPING");
`nodetool bootstrap resume` does. The resumption of a decommission has not been seen to run.

## The runs of format 2

| Commit | Seed | Variant | Faults | Backups: restorable, data-only, failed | Restores checked | Rows checked | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 87f2d8b | 11 | S3Proxy | 54 | 23, 0, 1 | 30 | 317,532 | 0 |
| 87f2d8b | 12 | Trie, 200 writes/s | 54 | 28, 0, 0 | 36 | 714,822 | 0 |
| 87f2d8b | 13 | Directory | 65 | 32, 2, 2 | 43 | 570,681 | 0 |
| ff3f716 | 14 | 5 nodes | 36 | 18, 0, 0 | 25 | 325,724 | 0 |
| 87f2d8b | 15 | S3Proxy | 54 | 28, 0, 2 | 39 | 497,436 | 0 |
| 058d5e4 | | Topology, three runs | 8 changes each | 229, 0, 0 | 229 | 984,968 | 0 |

`fault.seconds` was 20, or 30 with seed 14. `barrier.seconds` was 10, or 60 with seed 12. On 179bbb0, the
[random schema histories](schema-histories.md) of seeds 101 to 300 all restored with the source's schema and rows.

## On separate machines

Three nodes, a manager and MinIO ran on separate machines (commit 9a479bd), under 500 writes a second and schema changes.
The faults were two-way and one-way partitions, a store outage, a manager cut off from a node, a disk limited to 20
operations a second, a clock 10 minutes ahead, and a node's power loss. All 24 backups were restorable, 5 with coverage
`quorum`, and each was restored. The first 9 were checked for the rows up to the oldest unacknowledged write. The record of writes ended there, so the others were
checked only for its 45,089 rows and for rows that were never written.

With a directory repository, five machines lost power during back-to-back backups. All 280 acknowledged backups were
still listed as restorable. The newest passed `verify --read-data` and restored every row.

## Continuous backup

Any doubt makes a backup fall back to snapshots, so a campaign can pass with the feature on and never read a log.

| Evidence that a backup used the log | Verdict |
| --- | --- |
| Its manifest has a cut or a base | Not enough: an idle table has both, and no record |
| A run that ends after the base has an entry of the table | Not enough: all of its records can precede the base |
| A decoded record lies in `(replay_from, cut]` | Used |

| Commit | Seed | Variant | Faults | Backups: restorable, data-only, failed | Use the log | Restores checked | Rows checked | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4a4338f | 21 | S3Proxy | 36 | 16, 0, 1 | 15 | 22 | 185,860 | 0 |
| 4a4338f | 22 | Trie, 200 writes/s | 36 | 17, 0, 1 | 16 | 24 | 352,759 | 0 |
| f6c71db | 23 | Directory, bases of 8 s | 39 | 17, 1, 2 | 16 | 21 | 168,056 | 0 |
| 4a4338f | | Topology | 8 changes | 109, 3, 0 | Not counted | 109 | 921,012 | 0 |

[Reliability](../docs/reliability.md#results) has the final runs. The topology run above failed in the new count, which misread the
output of `list`. Its data-only backups waited 54 s for reconfigurations of the CMS. The one that we timed took 56 s, so the
full minute of a backup without the log would have sufficed there.

### Planted bugs in the log

| Planted bug | Check | Result |
| --- | --- | --- |
| A truncation's notification keeps the base | 8 faults | Passed. The removal of the table's SSTables invalidates the base too |
| No notification invalidates a base | 8 faults | Caught: 9 of 10 restores had truncated rows |
| A restore skips the first 2,000 bytes of log after a base | 8 faults | **Missed** |
| The same | One node, replication factor 1 | Caught: 2 of 3 restores lacked two rows each |

Replicas take their bases at different moments, so another replica supplies what one loses at that boundary. We therefore also ran the
[workload and checker](../docs/local-cluster.md#check-a-restore-of-any-cluster) on one node at f300a1f, with 1,000 writes a second, bases of 6 s
and three kills of the agent. All 12 backups used bases, and restored with no violation in 169,144 rows. `SingleReplicaCampaignIT` repeats
that in each build, with 300 writes a second and restarts of each process. It caught the planted bug in its first restore.

### What operating it found

The campaigns found no defect. These came from using a local cluster as the manual describes.

- **A healthy node was left out of every backup.** After an upgrade, a plugin that was loaded with `-javaagent` has no log.
  The agent reported that it was catching up, for ever, so each backup went on without it after 2 s. A refused read now
  ends that state, and the same steps gave coverage `all` on f6c71db.
- **A full repository lost its space reserve.** Opening a session could delete a piece of the reserve, and the log then filled
  that space. With a session every 4 s, no piece was left after three minutes. Since f300a1f, opening a session takes none: all four
  pieces remained after 80 s, and after a repository had filled by itself, `expire` and `cleanup` freed 26 of 40 MiB and the next backup verified.
- An agent that is downgraded to 883ab03 after a continuous backup is left out, because it cannot read its previous manifest. Left as it is.
- Under a rate limit, a backlog of log delays restores: two of 128 KB took 160 s together at 500 KB/s. Left as it is.

A wrong guess: a `DROP KEYSPACE` hung for two minutes beside a waiting renewal of bases, which looked like a backup that
blocks a schema change. It was Cassandra's `Unknown CF` defect, and the renewal was waiting for the drop.

These gave the right rows: eight backups across an upgrade from running programs of 883ab03 under writes; range deletions, statics,
collections, TTLs, client timestamps and batches around `garbagecollect`, `upgradesstables` and `drain`; and a backup after
the deletion of all runs, after that of all bases, and after the repair of a rolled-back repository.

### The other acceptance tests with the log on

Turning the setting on for every test cluster proved little: the log starts after a cluster's first backup, which is the only one in many tests.

| Option | Result |
| --- | --- |
| Wait for bases before each backup | Rejected: the rows would all be in bases, and no record would be replayed |
| Append a session to the catalog | Rejected: managers publish their settings only once the repository has an owner |
| **Take and expire a backup at the first `CREATE TABLE`, and wait for bases after each one** | Chosen. A restore's target finds backups, and takes none |

A helper of six restore tests set `gc_grace_seconds = 0`, so they passed on snapshots alone. Each cluster now prints how its backups
stored their rows. This mode and the first test of the alerts found these defects:

| Defect | Fix |
| --- | --- |
| A compression dictionary that was trained after the base was lost, and the restored table was 55 times larger | A newer dictionary invalidates the base |
| `--schema-from target` was refused for a base's header, which names every column, although the table had no log | That header counts only with log |
| While no agent answered, the lag stayed at its last value, 0.134 s, so nothing alerted | An unreachable cluster counts as a failed call to each agent |
| The alert for fallbacks began its two hours again when the cause changed | It sums the causes |
| Each retry of a run stored its segment or its packs again. Agents may not delete | A retry writes only the missing packs, and then the segment |
| `expire` and `cleanup` freed 3 KB of 20 MB in a full repository. A session closes once a backup references it, and no backup fits | An operator's cleanup that leaves no space for a pack closes every session |

Closing the sessions automatically was rejected: the agents would fill the space and lose their bases again and again.

The other failures were assumptions of tests: that a backup writes under its own prefix, that it holds the files of the last flush, or that rows
from before a rate limit make it slow. Such tests now find objects through the manifest, renew or invalidate a base, or set the limit first.
No case is skipped. Four results hold for files in a base and not for rows in the log, and their tests arrange for the former:

| Expectation | With the rows in the log or in an open session |
| --- | --- |
| A node with four data directories downloads each saved byte once | **1.3 to 1.8 times** (212 and 291 MB for 160 MB), and by calculation up to 4: see [log-replay.md](log-replay.md#several-data-directories) |
| A restore keeps repaired rows apart | Rows that were repaired after the base are unrepaired. That is sound: the next repair covers them again |
| `expire` frees a bucket that refuses every record | It frees nothing of an open session, which a new backup could pin |
| Cleanup deletes all of a decommissioned node | Only after the session has closed |

## Restarts, the spool and recovery points

The fault campaign only kills nodes, so it never resumes a log, and its outages are too short for the spool. Adding kinds would have
changed the draws of every seed, and three replicas would hide the losses in question. The
[continuity campaign](../docs/reliability.md#the-continuity-campaign) therefore has its own scenarios and shares the checker. It is not
part of each build, which has no 15 minutes to spare. A point has no request, so its window runs from the time in its ID to the end of the first listing that shows it.

| Planted bug | Result |
| --- | --- |
| The spool's second file loses its records | Caught: all 5 restores after the outage, with 65 to 108 violations each, and none of the 8 before it |
| SSTables that were flushed while no plugin ran do not join the base | **Missed**. Other tables kept the segments alive, so the log had those writes too |
| The same, with a `DROP TABLE` in place of the flush | Caught in the next backup and the next point, with 32 violations each |

Two more mistakes were in the campaign:

- The first old disk was a plain copy, which the plugin rejects by an inode number before it looks at anything else. The scenario now keeps that inode, as a disk image would.
- The first run (seed 1, 16 scenarios, the default window) failed, because the checker expected `list` to show points. Its 56 restores, 26 of them points, had no wrong row in 2,363,503.

Left as they are, since they cost only time:

- When the store returns, both managers take a point, and each then stands by for the other. The next point came after 46 and 47 s, not 30.
- A backup was `incomplete` when a decommission ended while it waited for a killed agent: the only replica of the old placement had left.

## After the last change of the log's replay

The two campaigns were repeated at 8f041c3 with new seeds, and the manual has those runs. At 6bd7959, seed 2 had checked 79 restores
after 19 scenarios, and 26 after 18 random faults, also without a violation.

All cluster tests ran with the log on at 1e6f260, except the three that need Chromium or another JDK. One failed, and is not fixed:
`SaturatedStoreIT.slowNodeIsSavedInOneAttemptWithoutHedgingAPack`. On its link of 2 MiB/s, a pack of the log was hedged after 7.5 s beside the
backup's packs. The log has its own store client, whose hedger does not see that the other client is sending.

### Power loss with a sealed log

One machine ran `local up --nodes 1 --continuous` at 8f041c3, with a directory repository and the periodic commit log. A throwaway client
inserted rows and recorded each acknowledgement. The machine lost its unsynced writes just after a backup, twice. An orderly restart came between the two.

| Power loss | Acknowledged before the backup | Of those, not restored | Lost by Cassandra | Differences between the next backup and the live table |
| --- | --- | --- | --- | --- |
| First | 45,991 | 0 | 5,732 | 0 of 40,495 |
| Second | 535,865 | 0 | 5,472 | 0 of 571,232 |

`status` counted no gap either time, probably because the agent's unsynced checkpoint was lost too. An earlier attempt could not restart at all:
`local up` does not sync its configuration and certificates, which were then empty. We repeated it with a `sync` after the start.
