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
  One gap remains. A failed truncation excuses every superseding operation that began before that 60 s bound, all
  earlier ones included.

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

[Reliability](../docs/reliability.md#results) has the runs. The five on a24f136 shared 20 cores with the schema histories,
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
