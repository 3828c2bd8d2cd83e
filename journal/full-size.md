# The main job and its restore at full size

**Question.** On one machine, 40 nodes [wait together in the steps that use the store](one-machine-rehearsal.md), whose disk they share. 120 nodes with 9,000 tables need 600 GB
of memory. So only many machines can tell how long a backup now takes at the target size, where that time goes, what faults add, and whether it restores into other tokens.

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

On one machine we had blamed MinIO's syncs behind the nodes' flushes. They were not the cause.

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
