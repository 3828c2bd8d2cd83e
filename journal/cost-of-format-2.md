# What the checks added since 0.1.0 cost

Metadata copies, the chained catalog, ownership, the replica monitor, the transaction barrier, component validation, role
copies and the SDK's transport were each tested on small clusters. We read them for growth, and timed them together.

## Against 632743b

The commits alternated three times on an otherwise idle 32-core machine with MinIO. Scenarios ran side by side, each on
its own 8 or 9 cores and on one disk. "After" is `fec99b8` and `dcdb7d0`, each before its last rebase. Runs were **stopped
after 80 to 112 s**, so most of these backups were not restored, and slow runs lack their later samples.

| Seconds, median (range) | Samples | 632743b | After |
| --- | --- | --- | --- |
| `small`, first | 3 | 1.56 (1.42–1.88) | 1.93 (1.91–2.04) |
| `small`, incremental | 12 | 0.48 (0.42–0.90) | 0.61 (0.52–0.76) |
| `small`, unchanged | 12 | 0.37 (0.34–0.45) | 0.47 (0.39–0.67) |
| `small`, restore of the first backup, rows checked | 3 | 10.1 (9.7–10.2) | 14.1 (14.1–14.2) |
| `many-tables`, first | 6, 5 | 3.8 (3.4–5.3) | 4.6 (4.0–5.0) |
| `many-tables`, incremental | 6, 4 | 0.94 (0.84–1.18) | 0.93 (0.84–1.00) |
| `many-tables`, unchanged | 6, 3 | 0.51 (0.46–0.53) | 0.52 (0.48–0.58) |
| `loaded`, 20 MB and 2,000 writes a second | 9 | 2.9 (1.9–4.1) | 2.5 (2.0–5.6) |
| `faults` at that size, no fault | 3 | 3.5 (2.8–3.6) | 3.4 (2.9–4.1) |
| Manager killed | 3 | 10.1 (9.0–10.3) | 8.3 (7.5–11.3) |
| Agent killed | 3 | 10.9 (10.7–11.1) | 11.0 (10.9–11.2) |
| CMS member paused | 3, 2 | 10.7 (10.6–10.9) | **18.6**, 18.6 |
| `density --nodes 30`, `verify` | 3 | 4.1 (3.7–4.1) | 4.5 (4.2–4.7) |

In `small`, the agent's peak grew from 324 to 347 MiB. In `density`, `list` takes 9 requests in place of 4, and the two
cleanups 416 and 6,777 in place of 339 and 6,278. The p99 ratios of `loaded` ranged from 0.13 to 2.0, and show nothing.

We left the 0.1 s of `small`, and did not separate its causes. A backup's two catalog records now take six serial requests
in place of two, [for a reason](catalog-integrity.md), and the SDK [signs each payload over HTTP](s3-client.md).

## A paused node cost 8 s more

Cassandra still counted the node as alive, so the role copy waited for its whole timeout. A shorter timeout would lose the
roles of a slow node. The read now fails once it is unanswered for 0.5 s and the node's gossip heartbeat is 5 s old. In one
run on a busy machine the paused member then took 12.8 s, beside 12.2 s for the killed agent. A node that is killed at the
request still costs those 5 s: 9.7 s in that run, against 3.4 s in the one idle sample of 632743b.

## One node's failure cost a walk of the ring for each table

Found by reading. A node that does not answer the transaction barrier counts toward no table. The manager stored a problem
for each node and table, and computed each table's coverage separately. A table now has one problem with a bitmap of nodes,
and tables that exclude the same nodes share one computation. Treating the node as missing would have been less code, but
would have reported `insufficient_coverage` in place of the cause.

`LargeRingOutcomeTest`, 120 generated nodes and 9,000 tables, one run each at a load average near 90:

| Nodes without an answer | Assembling the root manifest | Its size | After |
| --- | --- | --- | --- |
| 1 (a cold JVM) | 65 s | 1.9 MB | 0.15 s, 2.0 MB |
| 2 | 26 s | 3.6 MB | 0.09 s, 2.1 MB |
| 120 | 47 s | 210 MB | 0.05 s, 2.2 MB |

## Complete runs

One each, at a load average of 30 to 100, with every restored row right.

| Run | Backups | Restored and checked |
| --- | --- | --- |
| `faults`, 100 MB, 1,000 writes a second, without role copies | 3.8 s; manager 9.5, agent 11.4, CMS member 11.5, node 7.3 | All 5, up to 333,303 rows |
| `faults`, 20 MB, 2,000 writes a second, with both changes above | 4.0 s; 11.3, 12.2, 12.8, 9.7 | All 5, up to 234,957 rows |
| `loaded`, 100 MB, 1,000 writes a second | 6.1 s (5.3–7.2) | All 4 under load, up to 277,721 rows |
| `many-tables --runs 2` | First 7.0 s; incremental 2.0 and 1.0 | 4, up to 352,000 rows, in 92 to 110 s |
| `history --megabytes 20` | Early 0.85 s, late 1.29 s | The oldest and the newest of 720 |

In `history`, the means of 30 backups stayed between 0.66 and 0.96 s up to the 660th. The rise after that coincided with
builds on the machine, and the manager's CPU time stayed at 0.11 s. We did not repeat the run.

`ManagerTest` with 1,000 stub agents and 9,000 tables alternated three times on that busy machine. Its tenth to twelfth
backups took 1.8 s (0.9–2.3) at 632743b and 2.1 s (1.4–3.1) at `f21d5ae`; a further run with the bitmap took 0.8 to 1.0 s.

## Read and left

- At 9,000 tables the replica monitor's threads take 2% of a core, and its objects for each table 0.2 MB, without their maps.
- A flush or compaction thread appends one unsynced inventory record, under a lock that all tables share.
- Each node gossips a new mark every second, and Cassandra's listener searches the members for each. That is quadratic,
  and was not measured on a large ring.
- Retention visits every backup once for each distinct unrestorable table.
- After an upgrade, each backup validates 2 to 4 GiB of a node and examines its other unvalidated SSTables again. For
  3.3 TB that no compaction rewrites, that is 800 to 1,500 backups.
