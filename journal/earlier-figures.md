# The figures before continuous backup

This was the manual's page on performance at 883ab03. It names the commit behind each figure, and compares with the first
working version. [Performance](../docs/performance.md) has the current figures.

Times are whole commands in seconds, from the request until the backup is listed as restorable, as median (range).
[Benchmarks](../docs/benchmarks.md) gives the commands, the method and the shortcuts on test nodes. The peers are `nodetool
snapshot` with tuned rclone or restic, in the same run. Everything here is measured unless marked; [sizing](../docs/sizing.md)
has the calculations for 400 TB.

The baseline is the tag `baseline`, `cee2655299996ae2d10342dd6cf605cd1737360d`, which flushes one table at a time. All machines
are virtual, with JDK 17, and their processors differ by up to a factor of 2.

The figures are those of 0.1.0 and the commits before it. [883ab03](cost-of-format-2.md) takes 0.1 s longer for an
increment of `small`, 20 to 25% longer for a first backup over HTTP, and about 5 s longer when a node is killed during a backup.
A restore of `small` takes 14 s instead of 10. A restore into a busy cluster raises its write p99 [1.5 to 2.6 times](restore-data-path.md).
An increment makes 10 to 16 store requests, and `list` 4 or 5 more than below. `large-files` and the large rings were not repeated.

## One node

Each scenario ran on three otherwise idle machines with 8 cores and 32 GB, with MinIO on the same machine. Each machine ran
commit `a24f136` with the peers, and the baseline, in an order that differs between machines. Every first and incremental
backup of ours was restored, and every restore's rows were checked.

| Scenario | Runs | schemafence | Faster peer | Ratio | Goal | Baseline |
| --- | --- | --- | --- | --- | --- | --- |
| `small`, incremental | 9 | **0.65** (0.49–0.96) | 5.3 (4.2–6.3) | 8.1 | 5 | 2.5 (2.4–2.8) |
| `small`, after a flush and compaction (81 MB) | 9 | 0.79 (0.61–1.19) | 4.0 (3.0–4.3) | 5.0 | | |
| `small`, first backup | 3 | 2.15 (1.96–2.20) | 4.8 (4.8–5.7) | 2.3 | 2 | 3.2 (3.1–3.4) |
| `many-tables`, incremental | 6 | **1.07** (0.80–1.18) | 64 (55–87) | 60 | 30 | 32 (23–57) |
| `many-tables`, after a flush and compaction (136 MB) | 6 | 2.0 (1.6–3.0) | 10.3 (9.5–14.5) | 5.2 | | |
| `many-tables`, nothing changed (under 1 KB uploaded) | 6 | 0.52 (0.49–0.76) | 8.2 (6.0–10.5) | 16 | 20, **missed** | 0.64 (0.62–0.65) |
| `restore`, 1,000 tables | 3 | **11.1** (8.9–11.6) | 90 (76–92) | 8.1 | 3 | 15.3 (12.5–16.0) |
| `restore`, 9,000 tables (rclone only) | 3 | **59** (53–85) | 1,500 (1,360–1,960) | 25 | 3 | 86 (77–101) |
| One of 1,000 tables into the live node | 3 | 1.5 (1.2–2.1) | | | | 1.5 (1.2–1.5) |
| One of 9,000 tables into the live node | 3 | 1.9 (1.7–2.2) | | | Independent of the backup | 2.9 (2.6–3.2) |

The baseline's `many-tables` has three runs of one increment each, because its node died in each of three runs with two.
Cassandra's own two schema changes take 0.23 s among 1,000 tables and 0.51 s among 9,000, which is most of the difference for one table.
Into equal, empty clusters, that table takes 1.9 s (1.4–2.1) and 2.0 s (1.8–3.4).

| Scenario | Roofline | What is left |
| --- | --- | --- |
| `small`, incremental | 0.05 s to start a JVM, 0.02 s to store 10 MB | 0.33 s in the command, 0.32 s in the services |
| `small`, first backup | 0.5 s to store 337 MB | 0.5 s in the command, 0.3 s in the manager, and an upload in a cold JVM ([profile](first-backup.md)) |
| `many-tables`, nothing changed | 0.05 s to start a JVM, 0.06 s to reference the SSTables | 0.27 s in the command, 0.1 s to snapshot, 0.15 s of serial requests ([profile](unchanged-backup.md)) |
| `many-tables`, incremental | The same, and 0.02 s to store 11 MB | The same, and 0.5 s to capture, describe and pack 3,000 memtables |
| `restore`, 9,000 tables | 35 s for Cassandra to construct the tables | 24 s to plan, commit the schema and finish ([profile](restore-speed.md#where-9000-tables-spend-their-time)) |

## Large files

`large-files` has 20 GB, all in the page cache. Commit `74268d7` and the baseline alternated three times on one idle 32-core
machine, and every backup was restored and checked. The disk's speed varied by a factor of 2.

| | Backup | CPU seconds | Restore | CPU seconds |
| --- | --- | --- | --- | --- |
| schemafence | **25** (11–31) | **52** (50–71) | 21 (19–24) | 51 (47–69) |
| Baseline | 35 (33–36) | 57 (53–57) | 43 (23–46) | 86 (58–314) |
| rclone | 42 (33–52) | 113 (106–127) | 24 (20–26) | **42** (40–47) |
| restic | 40 (39–41) | 221 (215–223) | **12** (12–14) | 63 (60–66) |
| Roofline | The store's 930 MB/s | 31 | The disk's 1,052 MB/s | 34 |
| Our share of that rate; the goal is 90% | 86% (80–203), **missed** | | 80% (70–149), **missed** | |

The backup meets the goal of half the peer's CPU time, and the restore **misses** it. The CPU rooflines are SHA-256 and system calls
([backup](upload-speed.md) and [restore](restore-speed.md#both-goals-are-missed) profiles). We sync every
restored file, and the peers' commands do not.

## Under traffic

`bench ring latency` runs three nodes on 4-core machines, with G1 and 8 GB heaps. The client, and MinIO with the manager, have
their own machines. The load is 4,000 writes and 800 reads a second at `QUORUM`, with a schema change every 3 s. That takes about
65% of the processors; writes alone peak at about 10,000. Each node starts with 2 GB of data and 1.4 GB of page cache, a disk capped
at 100 MiB/s and a tunnelled network capped at 500 Mbit/s. Backups are 45 s apart, and each uploads 1.2 to 3.9 GB in all.

A ratio divides the pooled p99 during backups, snapshots included, by that between them. Brackets hold a 90% bootstrap interval.

| Variant | Rings, backups | Time | Read p99 ratio | Write p99 ratio | DDL p99 ratio |
| --- | --- | --- | --- | --- | --- |
| **Defaults** (`bd7790b`) | 9, 36 | 61 (36–83) | **1.05** [0.98, 1.13] | **1.09** [1.02, 1.16] | **1.13** [0.95, 1.28] |
| Fixed limit of 50 MB/s (`2523a5a`) | 1, 8 | 31 (26–38) | 1.02 [0.84, 1.29] | 1.10 [0.97, 1.30] | 1.24 [0.91, 1.33] |
| Fixed limit of 100 MB/s (`a24f136`) | 1, 6 | 26 (25–30) | 2.06 [1.63, 2.74] | 2.51 [2.18, 3.01] | 0.90 [0.80, 1.09] |
| Baseline | 2, 8 | 52 (37–61) | 1.15 [0.90, 1.51] | 1.19 [0.98, 1.48] | 1.54 [1.00, 2.88] |
| restic without a limit, every 90 s | 1, 8 | 35 (31–51) | 22 | 2.8, with its backlog in the control | 5.7 |

Reads and writes meet the goal of 1.1, and DDL **misses** it. Every interval includes 1.1, so the margin is not established either
way. The control p99s are 190, 158 and 820 ms, and DDL has 542 and 734 samples. Single rings ranged from 0.72 to 1.36 for reads and writes.
The variants ran on the same pool of machines, one after another or side by side. Of the 36 backups, 15 were restored into
new rings, among them each ring's last, and every row was right. So was the last one at 100 MB/s. The other rows' backups were not checked.

The link's roofline is about 12 s. A backup spends about 20 s in the paced capture, and then mostly uploads at its minimum, twice the rate of
new bytes. What is left is about 1 ms per request for sharing the link ([profile](client-latency.md)). Stalls at schema
changes and collections decide the p99 here. Without schema changes and with Shenandoah it is under 30 ms, and five backups at
`a24f136` raised it by 28% for reads and 8% for writes.

### Faults

The same rings and load, with a backup every 120 s. Our two runs (`a24f136`) had each fault 5 s and 30 s into the backup, and the
baseline's one run at 15 s. The peers have no recovery to time.

| Fault | schemafence | GB uploaded | Baseline |
| --- | --- | --- | --- |
| None, as the ring's first timed backup | 43, 49 | 1.9, 2.0 | 41 |
| Manager killed | 98, 100 | 3.3, 2.9 | 86 |
| Agent killed | 98, 90 | 2.0, 2.2 | 66 |
| CMS member paused until 100 s | 79, 76 | 1.3, 1.8 | 135 |
| Node killed for good | 84, 79 | 2.2, 1.9 | 76 |

All ended `restorable`. Our eight backups with a fault, and two of the baseline's, were restored with every row right.
The goal of 30 s over the fault-free time is **missed**: the worst is 55 s over the first row, and
39 s over the median of the previous table. Much of that is not the fault's cost. Later backups upload at the minimum rate, which takes
80 s at this interval by calculation. A killed agent also repeats the capture. `bench faults` without caps, at 1,500 writes a second
(`c5dfe39`), took 10.5 to 14 s with these faults and 5 to 11 s without.

A lost CMS quorum and a `TRUNCATE` that fails halfway are each awaited for up to 60 s.

## Other commands

`bench commands --store minio`, medians of nine runs on the three 8-core machines. Small has 30 tables and 5 backups. Large has 9,000
tables, 322 MB and 100 backups. [The profile](other-commands.md) says what is left.

| Command | Small, CLI | Small, API | Large, CLI | Large, API |
| --- | --- | --- | --- | --- |
| `backup`, nothing changed | 0.38 | 0.13 | 0.45 | 0.18 |
| `list` | 0.61 | 0.014 | 0.75 | 0.012 |
| `list --table` | 0.77 | 0.027 | 1.2 | 0.12 |
| `show` | 0.69 | 0.018 | 0.69 | 0.012 |
| `schema show` | 0.80 | 0.035 | 1.6 | 0.47 |
| `status` | 0.32 | 0.075 | 0.29 | 0.055 |
| `expire` | 0.24 | 0.022 | 0.24 | 0.015 |
| `cleanup` after one expiry | 0.36 | 0.12 | 0.31 | 0.061 |
| `restore --dry-run` | 0.47 | 0.21 | 3.4 | 2.8 |
| `verify` | 1.1 | | 1.5 | |
| `verify --read-data` | 1.1 | | 2.0 | |
| `download` | 2.4 | | 7.1 | |

## 120 nodes and 9,000 tables

Each real node had its own 2-core machine, with three replicas and 42 to 51 GB in all, under 1,000 writes a second and a
schema change every 3 s. Each increment adds 1.2 GB of replicas. MinIO ran on eight 4-core machines, behind network
tunnels, and accepted about 600 MB/s; that is the roofline. Compaction made backups upload 1.3 to 7.0 GB.

| Backup | Time | Commit |
| --- | --- | --- |
| First, 41 GB | 81 | `27b5a5b` with the change of `2ea212d` |
| Incremental, six runs | **7.4** (3.5–15.7) | The same |
| Node killed during the backup: `restorable`, coverage `quorum` | 20.2 | The same |
| Three disks at 2 MiB/s | 7.3 | `4da6599` |
| Manager killed | 12.6 | `4da6599` |
| CMS quorum lost for the first 21 s | 25.1 | `4da6599` |
| restic on all nodes at once, first backup of 54 GB | 174 | The ring of `4da6599` |
| restic, incremental, one run; the median node took 60 | 109 | The ring of `4da6599` |

The backup with the killed node was restored into a new 120-node ring in 29 minutes. It downloaded 226 GiB for 46 GiB,
and was limited by the store's 1,600 requests a second. All 1,559,546 acknowledged rows were right. The other backups were not restored. Today's restore makes a fifth of that commit's requests on six nodes; it has not run on 120.

The worst fault-free backup is 6.9 times as fast as the peer, and the median 15 times; the goal of 20 is **missed**. One
such node alone, idle and with its own MinIO, takes 1.1 s (1.0–1.5), so the goal of twice that is **missed** too. The
snapshots took about 1 s, and most of the rest was upload.

The barrier took 0.06 to 0.19 s. Passive schema agreement was seen in 1 of 369 polls, a second apart, and took 3 to 4 s
once the changes stopped.

## 1,000 nodes

Real nodes with 30 tables, eight to a 4-core machine, without client traffic (commit `4a25be0`).

| Operation | Time |
| --- | --- |
| Incremental, 39 MB, three runs | **3.5** (3.1–4.8) |
| The same while another cluster's restore saturated the store | 16.3, 18.6 |
| One node dead and eight delayed by 300 ms: coverage `quorum` | 3.5 |
| Restore of a backup with the delayed nodes, after dropping the keyspace; all 124,000 rows checked | 80 |
| For comparison, eight nodes on four cores with their own MinIO, six runs | 0.77 (0.70–0.89) |

The goal of twice the small ring's time is **missed**. Snapshots took 0.5 s, the barrier 0.1 s, and the agents' listings
and uploads 2.0 to 3.7 s.

![Time to restorable and manager CPU against nodes, tables and retained backups](../docs/images/scaling.png)

## History and density

`bench history --megabytes 20` takes 720 real backups of one node into a directory. The last twelve took 0.37 s
(0.32–0.54), and those around the 30th 0.63 s (0.46–1.22). `list` took 13 requests. The oldest and newest backups
restored every row. On MinIO, an agent's listing grows from 20 ms at 30 retained backups to about 200 ms at 720.

The density figures use the real code on **generated** files and manifests, one run each.

| Operation | Time | Requests or memory |
| --- | --- | --- |
| Back up 720,000 sparse files (3.3 TB), unchanged; after an agent restart | 2.6; 13.7 | 1 KB uploaded |
| The same with 776 MB new | 3.0–3.5 | 351 MiB resident |
| Upload a sparse 200 GB file, killed and resumed | No pack stored twice | 183 MiB resident |
| `list`, 120 such nodes and 720 backups (`bench density`, 512 MB heap) | 0.15 | 4 requests |
| `verify`, 86 million files | 18 | 32,521 requests |
| Read the manifests to plan a restore | 1.9 | 3,721 requests |
| `cleanup` after a middle backup expires | 1.2 | 1,329 requests |
| `cleanup` after the oldest expires, deleting 792,241 objects | 2.7 | 25,088 requests |

## Resources

| Resource | Goal | Measured |
| --- | --- | --- |
| Bytes uploaded | 1.1 times the new bytes, plus 100 KB | 1.00 in `small`, 1.04 in `many-tables` |
| Bytes read | 2 times the new bytes | Data files: 1.0, also after a restart. Counting sockets and its own files, a restarted agent reads 2.1 to 2.2 for a 10 MB increment |
| Store requests | 20, plus 1 per 16 MiB | 7 to 11 for an increment, 12 to 13 after a restart |
| Bytes stored | 1.3 times the distinct bytes | 1.22 with 24 backups retained, 1.04 with 720 |
| Agent resident memory | 384 MiB | 332 to 359 MiB in `small`; 361 to 383 MiB in `many-tables` at `bd7790b`, with no margin: one run at `a24f136` reached 386 |
| Plugin heap | 64 MiB | 14 MB at 9,000 tables and 3,000 SSTables; calculated under 50 MB at 90,000 SSTables |
| Manager resident memory | 2 GiB | 722 MiB backing up 120 nodes; 574 MiB at 1,000 |
