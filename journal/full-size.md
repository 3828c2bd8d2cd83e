# The main job and its restore at full size

**Question.** On one machine, 40 nodes [wait together in the steps that use the store](one-machine-rehearsal.md), whose disk they share. 120 nodes with 9,000 tables need 600 GB
of memory. So only many machines can tell how long a backup now takes at the target size, where that time goes, what faults add, and whether it restores into other tokens.

**Answer.** 1.9 s at the median and 2.9 s at worst, against 14.5 and 41 s before and a limit of 0.24 s. Most of it is the wait for the last snapshots. With a killed target, the restore took 286 s, and every row was right.

[The run of 6981cac](full-size-0.3.0.md) is the baseline. All runs here have its shape: 120 real nodes on 2-core virtual machines (`bench ring` settings, 16 random tokens, three racks), 9,000 tables,
3,000 mixed writes of 4 KB a second, a schema change every 3 s, `DROP TABLE` every 30 s, and MinIO on eight 6-core machines (`EC:1`). `system_auth` has three replicas, two managers run, and `bench ring load` wrote the first 6 million rows.
The network is tunnelled, and the machines' speeds differ.

## A rehearsal on six machines (822696cf)

Six such nodes cost a twentieth, and have every cost that follows the tables. Backups took 1.3 s and the restore 178 s. It found two things that one machine had hidden:

- **Two managers took points 38 to 41 s apart.** Both took one in the same second, each saw the other's, and both stood by. Now only the one with the earlier ID does (c8c9f360).
- **The restore's agent and worker took 1.1 of a node's two cores** while the schema, the critical path, got 0.6. They now run at idle priority during that phase (82e8e2da).

## First run: the store's request rate is the limit (822696cf)

This run was to find the bottleneck, so it was short: 13 backups without a fault, 11 s apart, with each store machine capped at 600 Mbit/s.
They took **1.97 s (1.29 to 4.83)**, against 14.5 s. The slowest came just after the first bases.

| Seconds from the request; median of 12 backups (worst) | Half of the nodes | 90% | Last |
| --- | --- | --- | --- |
| Snapshot taken | 0.08 (0.46) | 0.15 (0.68) | 0.51 (1.15) |
| Upload done | 0.86 (1.36) | 0.95 (1.45) | 1.20 (2.95) |
| Manifest stored | 1.31 (2.96) | 1.33 (3.20) | 1.38 (3.28) |
| Audit done | 1.69 (3.88) | 1.74 (4.01) | 1.80 (4.06) |

Until 90% had ended, a node's two cores were: Cassandra 0.92, plugin 0.04, agent 0.20, other 0.08, disk wait 0.03, idle 0.63.

**We had counted serial requests, and the store counts all of them.** Alone, a `PUT` took 25 to 30 ms, so six in a row take 0.18 s. But this store ended about 700 `PUT` and 4,000 `HEAD` requests a second, whatever their size. It used under 2 of 6 cores;
every write needs all eight disks, and the slowest was 60 to 70% busy. A backup sent 720 `PUT`s, which is 1.0 s, and 1,700 reads, which is 0.3 s. The manager's start record queued behind them: 715, 324 and 299 ms for its three requests.

| A node's requests, in MinIO's trace of 34 s with three backups and a point | Count | For |
| --- | --- | --- |
| `PUT` in a backup | 6 | The tail; a pack, a segment and its copy for 1 to 5 KB of tables without a base; the manifest and its copy |
| `HEAD` and `GET` in a backup | 11 to 17 | Each object since the previous cut, the root, and manifests that the node had written itself |
| `PUT` of segments, mostly between backups | 19 | Refreshes, which all nodes ran together after a cut or a schema change |
| `GET` of 3 KB | 42 | The indexes of log runs, for merges |

On one machine we had blamed MinIO's syncs behind the nodes' flushes. The same steps are slow without them.

The second cost is the wait of 0.5 s. Of 120 nodes one is nearly always in a collection or a flush, so the last snapshot ends 0.4 s after the median one, and later steps could wait for another node again.

| Event, one run each | Seconds | 6981cac |
| --- | --- | --- |
| An agent is killed; the next two backups | 1.6; 1.7, 1.4 | 7.0; 22.4 |
| A CMS member is paused for 20 s; the next backup | 2.6; 2.2 | 20.3 |
| The manager is killed | **9.4**: 5.2 until the other takes over, with cold code | 44.6, with one manager |
| A node is killed | 1.8 | |
| A rack of 40 nodes is killed; the next six | 2.8; 1.0 to 1.4 | 41.7; 13 to 37 |

With a third of the nodes dead, backups were faster than without a fault, which fits a limit in requests.

### Its restore (ddbf965f)

The slowest backup, 32 GiB, into 120 nodes with other tokens: **241 s**, of which planning took 9.5. The store sent 35.8 GB in 15,147 requests, and the agents sent each other 92 GB.

| Seconds from the start | Half of the nodes | 90% | Last |
| --- | --- | --- | --- |
| Saved node read | 42 | 60 | 92 |
| Own files staged | 98 | 116 | 138 |
| Imported | 173 | 181 | 194 |
| Marks removed | 215 | 220 | 227 |

**The data was not the limit; the schema was, with idle nodes.** Its four entries were ready after 45, 83, 133 and 161 s, because one node built each only after it had applied the last. From 110 s on the nodes were 50 to 90% idle.

59 of the check's 60 shards passed, with 4,025,395 rows. We stopped the one with the largest table and the counters after 240 s, so **this run does not count as verified**. The check now scans the largest tables in 16 ranges at once.

## Second run: one `PUT` a node, and what it uncovered

Between the runs, [node manifests moved into the root's object, and tiny segments into the manifests](requests-of-large-clusters.md). Counters joined the log, and tables without a base joined the points.
These were new machines, and each store machine was capped at 300 Mbit/s, half of the first run's. So the two runs do not isolate each change's gain.

### The first attempt failed (72baec9a)

By our mistake, the timed backups began 16 s after the first backup, before the bases existed. That found four faults. We fixed the first, and began again with a new repository.

| Seen | Cause |
| --- | --- |
| The audit took 1.4 to 3.1 s | Each agent read one byte of the root, which now has 1 MB, and one byte of a pack as its witness. An erasure-coded store reads a whole block for that: 0.6 to 0.9 s a request. They now send `HEAD` (9bf16574), and **the step takes 0.2 s** |
| That early backup took **172 s**, and passed to the other manager | It, the points and the refreshes uploaded tables without a base at once: about three times the nodes' data in three minutes, which saturated the store. Not fixed |
| Every later backup spent **4 to 35 s** before its root | The manager was reading all backups' segments for objects that nodes had reported. Agents also logged a cancelled repack at each backup. We infer that they report those packs, or the superseded attempt's, as lost. Nothing was marked damaged. Not fixed |
| Slow points failed with "Series was closed" | Each backup makes the next point open a series, and the other manager's point was still in the old one |

### Backups (6caafde5 with the `HEAD` change)

20 backups, 23 s apart, of 47 to 60 GB, took **1.87 s (1.45 to 2.87)**. Twelve had all nodes. The limit is 0.24 s: six serial requests of 41 ms.
The first backup took 82 s for 37 GiB, and the bases two more minutes, in which points omitted up to 7,080 tables. From then on points had every table, and the newest was at most 37 s old; 44 s when the manager was killed.

| Seconds from the request; median of 19 backups (worst) | Half of the nodes | 90% | Last | Last, at 6981cac |
| --- | --- | --- | --- | --- |
| Snapshot taken | 0.10 (1.06) | 0.21 (1.13) | 0.78 (1.46) | 5.5 (35.0) |
| Upload done | 0.50 (1.30) | 0.56 (1.33) | 1.09 (1.64) | 8.4 (35.2) |
| Manifest done | 1.15 (2.08) | 1.15 (2.10) | 1.33 (2.31) | 14.0 (39.9) |
| Audit done | 1.62 (2.54) | 1.70 (2.58) | 1.72 (2.64) | |

One backup's document had no step times. Until 90% had ended, a node's two cores were: Cassandra 0.92, plugin 0.05, agent 0.09, other 0.08, disk wait 0.03, idle 0.65. The store's machines used 0.8 of 6 cores. Agents peaked at 672 MiB and managers at 1,071.

| The manager's step; median (worst) | First run | Second run |
| --- | --- | --- |
| Snapshot | 0.57 (1.13) | **0.73** (1.63) |
| Barrier; truncations and purges | 0.06; 0.10 | 0.04; 0.09 |
| Start record and schema | 0.19 (0.83) | 0.08 (0.65) |
| Node manifests | 0.36 (2.16) | 0.15 (0.49) |
| Root | 0.04 | 0.16 |
| Audit | 0.31 (1.13) | 0.20 (0.79) |
| Commit | 0.08 | 0.10 |

**We had expected a gain of 0.8 s, and the median gained 0.1 s.** The store's steps fell from 0.98 to 0.69 s, under half of the bandwidth, and the snapshot rose.

**What stands in the way of 1 s is the tail of the snapshot.** 90% of the nodes have cut after 0.21 s, and the step ends after 0.73 s. It waits until the nodes that have cut give coverage, which two slow replicas of one range delay, and then 0.5 s more.
We infer that garbage collection and the flush at each drop make nodes late; we took no thread dumps. The next step is to run the barrier and the manifests without the late nodes, and to repeat them for one that arrives in time. By calculation, that would leave about 1.3 s.

| Event, one run each | Seconds |
| --- | --- |
| An agent is killed; the next two backups | 3.0; 2.2, 1.9 |
| A CMS member is paused for 20 s; the next | 2.5; 1.3 |
| The manager is killed; the next | 5.0; 3.2 |
| A node is killed; the next | 6.0; 6.6 |
| A rack is killed; the next three | 2.8; 3.8, 4.6, 2.8 |

All are within 8 s, but **the backups after the last three faults were slower than without a fault**, in every step that uses the store. The first run did not show that, and we have not found the cause.

### The restore, with a killed node

The slowest backup without a fault, 56 GiB, into 120 nodes with other tokens. One target's node and agent were killed 70 s after the command, and stayed down. It took **286 s**, of which planning took 11.
**All 6,929,762 rows were right** at `QUORUM`, and so were the counters and the created and dropped tables. We did not repeat it without the kill, so the kill's own cost is not measured.

| Seconds from the start | Half of the nodes | 90% | Last |
| --- | --- | --- | --- |
| Saved node read | 121 | 126 | 197 |
| Own files staged and imported | 206 | 222 | 250 |
| Marks removed | | | 274 |

With the [manager's relay of the entries](../docs/security.md), the schema was complete after 113 s instead of 161, and removing the marks took 21 s instead of 35. We had calculated 160 to 170 s for the whole; **the data path became the limit instead**.
It had 1.7 times the first run's bytes, and much of it log. The dead node's reader was replaced after 30 s, and the median target waited 72 s for a reader's listing. From 170 s on, the nodes were over half idle.
The store sent 63.2 GB in 59,377 requests. That is 1.05 times the backup's size before compression, but 1.34 times the 43.9 GiB that the plan estimated; we did not count the backup's stored bytes.

## Scenarios on one machine (64622173)

One run each, on 32 cores that ran nothing else. 0.3.0 was not run beside them.

| Scenario | Result |
| --- | --- |
| `difficult` | Plain 0.18 s; counters, a view and TTLs 0.17 s each. 8 of 8 points restorable, the newest at most 30.2 s old |
| `slow-store --runs 8` | 0.83 s (0.73 to 0.96) against a limit of 0.46; 7.0 serial requests; a point up to 37.5 s old |
| `loaded --api --runs 10 --window-seconds 10` | 0.28 s (0.22 to 0.44) at 21,000 writes a second |
| `client-latency`, without a cgroup | Write p99 1.73 times the control's [1.33, 2.32] over the run, 4.0 during a backup, and 1.25 between. Control against control: 0.89 |
| `large-restore`, a third of its size: 3.7 GB | 20.4 s, at 103 CPU seconds a GB; `--own-files` 12.4 s; restic 3.7 s. It is bound by CPU, at 2% of the local store's rate |
| `crash --megabytes 400 --window-seconds 44`, at 9bf16574 | Slowest of 20 backups 0.68 s; 32% of the node's bytes uploaded, and 0.07% of a peer's; a point up to 32 s old |

**`crash` failed its check at the default size:** the restore lacked acknowledged increments from 19 s before the kill. In a second run the source lacked 44 increments of that same interval; that run's time ended before the restore's check.
In the small run, source and restore lacked the same single one. The benchmark now accepts exactly what the source lacks too. [A crashed leader loses increments](counters-after-power-loss.md), but we had expected those of 100 ms, not of 19 s.
We have not run it without the plugin.
