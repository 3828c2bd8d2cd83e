# Where the time goes after the redesign, on one machine

**Question.** Do the new cut, the audit, the short wait and the shuffle work together, and what limits them, before 120 machines are spent on it?

**Answer.** They work, and every checked row was right. The large node is near its goal. On 40 nodes the snapshot and the barrier are short,
and the steps that write to the store take the rest. **Nothing here ran on 120 nodes**, so [that table](full-size-0.3.0.md) has no successor yet.

Both runs alternated 0.3.0 and the new code three times, on a virtual machine with 32 cores and one disk that ran nothing else. The baseline is the
product of 6981cac with the benchmark code of 75237369. MinIO ran on the same machine.

## One large node (f40ba680)

`bench large-node --runs 6`: 9,000 tables, 50,000 mixed writes a second to 1,000 of them, 10,000 reads, a schema change every 3 s, and `DROP TABLE` every 30 s.
The [earlier measurement](large-node-0.3.0.md) wrote only inserts, to 4,000 tables; with flushes at each drop that would exceed the limit of 20,000 open files.

| Each run's figure | 0.3.0, no files | Now, no files | Now, 720,000 generated files | Goal |
| --- | --- | --- | --- | --- |
| Median backup, s | 0.70, 0.77, 0.71 | 0.45, 0.32, 0.29 | 0.64, 0.49, 0.25 | 0.3; 1.5 times that with files |
| Slowest backup, s | 1.12, 0.96, 0.92 | 0.75, 0.57, 0.40 | 0.77, 0.67, 0.34 | |
| Agent, cores | 0.52, 0.52, 0.49 | 0.35, 0.34, 0.31 | 0.44, 0.39, 0.34 | 0.25, **missed** |
| Plugin, cores | 0.156, 0.146, 0.139 | 0.083, 0.069, 0.067 | 0.089, 0.075, 0.062 | 0.06, **missed** |
| Agent in GC, % | 4.7, 4.4, 4.2 | 0.4, 0.5, 0.4 | 0.5, 1.0, 0.4 | 3 |
| Agent resident, MiB | 647, 633, 630 | 585, 610, 581 | 638, 647, 637 | 768; 1,024 with files |
| Highest age of the newest point, s | 32 | 31 | 32 | 35 |
| First bases, s | 44, 44, 54 | 23, 12, 12 | 23, 12, 23 | |
| First backup under traffic, s | 0.8 | 0.6, 0.9, 0.5 | 4.8, 2.8, 0.4 | |
| Restore of the slowest backup's 1,020 real tables, s | 20, 25, 24 | 19, 22, 17 | 25, 20, 23 | |

0.3.0 was not run with the files again: it took 74 to 194 s. With files, the first backup follows the agent's restart, and waits for the audit's first pass.

The host was noisy in the new code's first two rounds: its processors waited 2,714 and 1,831 s, against 405 s in the third and 41 to 615 s for 0.3.0. In those
rounds the client had a backlog when the measurement began, and then wrote up to 60,000 rows a second. We did not find out what had stalled it. The ratios with and
without files are 1.42, 1.50 and 0.85, so their noise is larger than the effect.

| The manager's steps in the third round without files | Median (worst), s |
| --- | --- |
| Snapshot | 0.06 (0.11) |
| Barrier and capture | 0.04 (0.13) |
| Schema | 0.02 (0.02) |
| Tail and node manifest | 0.06 (0.14) |
| Root, audit, commit | 0.01, 0.03, 0.02 |

The limit is about 0.07 s, so 0.29 s is four times that, and no step has over a quarter of it. The snapshot has the counter table's [memtable scan](slot-scan.md). The
agent's CPU goes to [packing, its compiler and the SDK](log-shipping.md). The restore gained nothing that these runs can show.

## 40 small nodes (5b352cf7)

`bench ring`: 40 nodes with 500 MB heaps and 16 random tokens, 200 tables, 1.4 to 1.9 GiB, 500 mixed writes of 4 KB a second, schema changes and drops as above, three replicas of
`system_auth`. Backups were requested through the API every 7 s: eight without a fault, then six while one random node after the other was stopped for 4 s.
Cassandra used 15 of the 32 cores on average, and all nodes flush to the store's disk at each drop.

| Seconds | 0.3.0 | Now |
| --- | --- | --- |
| No fault: each run's median | 2.38, 2.11, 2.03 | 1.19, 1.01, 1.93 |
| No fault: each run's slowest | 8.0, 6.0, 5.8 | 5.4, 2.0, 5.2 |
| Paused nodes: median of 18, and slowest | 6.5; 35.2 | **1.4; 2.6** |
| Backups that left a node out: without a fault; with pauses | 0 of 24; 11 of 18 | 0 of 24; 16 of 18 |
| Highest age of the newest point | 44, 36, 34 | 32, 32, 32 |
| Restore of the slowest backup into 40 nodes with other tokens | Stopped after 150 s. Its last report had 13 to 14 GiB read, and a tenth imported | **53, 53, 51** |

Planning and the command took 7 s of each restore. It reported 1.4, 1.8 and 1.6 GiB read, each the backup's size; that counter sums extents, not the whole packs that the store sends.
All 155,179, 184,076 and 163,893 rows were right.

| Without a fault: the median backup of each run (the worst of all) | Half of the nodes | 90% | Last |
| --- | --- | --- | --- |
| Snapshot taken | 0.09, 0.08, 0.15 (0.31) | 0.14, 0.12, 0.20 (0.42) | 0.17, 0.16, 0.23 (0.80) |
| Upload done | 0.67, 0.49, 0.94 (3.23) | 0.76, 0.53, 1.03 (3.89) | 0.84, 0.59, 1.07 (4.29) |
| Manifest stored | 0.86, 0.63, 1.25 (3.85) | 0.89, 0.64, 1.31 (4.39) | 0.90, 0.67, 1.31 (4.43) |
| Audit done | 1.11, 0.93, 1.78 (5.03) | 1.12, 0.94, 1.80 (5.06) | 1.13, 0.95, 1.81 (5.07) |

| The manager's steps | Each run's median (worst) |
| --- | --- |
| Snapshot | 0.18, 0.18, 0.28 (0.78) |
| Barrier and capture | 0.08, 0.07, 0.10 (0.25) |
| The rest of the start record, and the schema layer | 0.46, 0.22, 0.27 (2.53) |
| Node manifests | 0.18, 0.10, 0.60 (1.99) |
| Root | 0.02, 0.01, 0.04 (0.19) |
| Audit | 0.24, 0.24, 0.40 (0.59) |
| Commit | 0.04, 0.03, 0.10 (0.27) |

| Cores of 32, until 90% of the nodes had ended | Each run |
| --- | --- |
| Cassandra | 10.4, 19.2, 9.2 |
| Plugins | 0.6, 1.0, 0.5 |
| Agents and the manager | 5.2, 8.4, 3.3 |
| Disk wait | 0.8, 2.2, 1.2 |

**The tail is short:** in the median backup, the last node ends each step within 0.2 s of the median node. All wait together, in the steps that use the store, and most in the runs where the cores are least busy. We suspect
MinIO's syncs behind 40 nodes' flushes, but did not trace its requests. The store needs its own machines to tell that from a fault of ours. We had expected the audit's
one round to cost as much as the root's write. It costs ten times that, and is the first step to profile.

**A flaw of the sampler.** Its "other processes" came out at -1.3 cores over each run, although MinIO is among them: the processes' own counters add up to more than the kernel's total for the machine.
Trust that row only to about two cores of 32.
