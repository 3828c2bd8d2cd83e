# Client latency under a backup

## Problem

With capped disks and networks, client p99 during a backup was 3.7 to 5.3 times that of a control window. The limit is 1.1.
[large-rings.md](large-rings.md) listed suspects, with the memtable scan's CPU time first. None had been profiled.

## The setup

Each ring has three nodes on 4-core machines, a client machine, and two machines for MinIO and the manager.
[The figures of that time](earlier-figures.md#under-traffic) give the load and the caps. Four to twelve rings ran at once, because one
ring's p99 ratio varies by about 25% over six backups.

For the profile, the client logged its histograms every 200 ms. Each node logged, at the same interval, its CPU time by
thread group, disk and network bytes, and dirty pages. One plot of these series on a common time axis showed what the ratios had not.

The machines' readahead is 8 MiB. They refused `blockdev --setra`, so it stayed.

## What the profile showed

At `882ee64`, four rings with four backups each had write p99 ratios of 1.6, 4.7, 4.7 and 3.8.

1. **The upload saturated the link, and the controller did not notice.** It counted requests slower than the baseline's p99.
   Stalls at schema changes put that p99 at 140 to 230 ms, against a median of 7 ms. So the rate rose to the link's 62 MB/s.
2. **The kernel wrote each capture back at once.** Dirty pages rose to 140 MB and then took the disk for over a second. Requests
   stalled for as long, presumably behind the syncs of a schema change. Some of these bursts fell into the next control window.
3. **A stalled node counted as idle.** No request completes in a stall, so the capture ran at a full core and the upload lost
   its limit, exactly when the node was slowest.
4. **The scan's CPU time was not the cause.** On rings without schema changes, write p99 was 15.9 ms in control windows and 16.8 ms
   during captures. Our first suspect was wrong.

## Changes

| Change | Commit | Its own gain |
| --- | --- | --- |
| Control by the median ([rate-control.md](rate-control.md)); send at 1.1 times the rate instead of 1.5; read with direct I/O while limited | `4cb9e02` | With the old plugin, write p99 ratio 4.7 to 2.1, on one ring with three backups. The three parts were not separated |
| Start the spool's writeback after each MiB, and write at most 25 MB/s | `4cb9e02` | 2.1 to between 1.0 and 1.6 on four other rings. The capture's peak of dirty pages is gone from the plots |
| Keep the limit for 5 s without completed requests | `4cb9e02` | Not measured alone: the old code hit it twice in six backups of one ring |
| Socket writes of 32 KiB instead of 128 KiB | `d35c8d7` | Median write latency during uploads 8% lower; see below |
| A paced capture pauses twice as long as it works, not three times | `d35c8d7` | Meant to shorten the capture. Not measured alone |
| The interval between backups comes from the catalog | `d35c8d7` | A restarted agent keeps its required rate. Not measured alone |

The third change had a cost that the benchmarks of idle nodes found. The backup's own barrier read counted as a client, which now
limited an idle node for 5 s: 6.3 s instead of 1.8 s in 4 of 9 first backups. `f875b77` requires two requests.

### A more sensitive experiment

Host CPU steal moves the median by 15% over a minute, more than the effects left to find. So every node of a ring switched between
four variants each second, in one pseudo-random order, and the client's requests were pooled by variant. The scripts were not kept.

| Agent's priority, five rings, about 195 s each | Write median, ms | Read median |
| --- | --- | --- |
| Normal | 8.43 | 11.24 |
| `SCHED_BATCH`, nice 10 | 8.33 | 11.20 |
| `SCHED_IDLE` | 8.23 | 10.91 |
| Stopped | 7.18 | 10.01 |

We expected priority to remove most of the 1.2 ms. It removed a sixth. `SCHED_IDLE` also had the lowest p90 (17.8 against 23.1 ms),
but it can starve the agent on a saturated node, so it was not adopted. The rest had to be in the network path.

| Socket write size at 16 MiB/s, five rings, 80 to 120 s each | Write median, ms | Read median | Agent's cores |
| --- | --- | --- | --- |
| 128 KiB | 10.28 | 13.48 | 0.15 |
| **32 KiB** | 9.47 | 12.94 | 0.18 |
| 12 KiB | 9.93 | 13.61 | 0.21 |
| Not sending | 8.38 | 11.52 | 0.10 |

Two rings without schema changes gave the same order. The old pacing took 64 KiB at a time, but the HTTP client joined two of
those into one write, which occupies a 500 Mbit/s link for 2 ms.

## The race

All backups of a variant are pooled. Brackets hold the 5th and 95th percentiles of a bootstrap over the pairs of windows.

| Variant | Backups | Time, s | Read p99 ratio | Write p99 ratio | DDL p99 ratio | Write p90, ms |
| --- | --- | --- | --- | --- | --- | --- |
| **Median within 7%** (`d35c8d7`) | 26 | 59 (38–88) | 1.01 [0.90, 1.12] | 1.03 [0.94, 1.13] | 1.11 [1.00, 1.37] | 12.6 to 14.2 |
| Median within 2% of the p99 (`2523a5a`) | 27 | 65 (30–88) | 1.10 [0.99, 1.20] | 1.05 [0.97, 1.13] | 1.17 [1.04, 1.67] | 13.7 to 16.9 |
| Fixed 50 MB/s (`2523a5a`) | 8 | 31 (26–38) | 1.02 [0.84, 1.29] | 1.10 [0.97, 1.30] | 1.24 [0.91, 1.33] | 19.3 to 34.9 |
| `baseline` | 8 | 52 (37–61) | 1.15 [0.90, 1.51] | 1.19 [0.98, 1.48] | 1.54 [1.00, 2.88] | 23.6 to 27.0 |

The second variant reasoned that a p99 of 170 ms leaves room for 3 ms more at the median. It was no faster, and `35563b1`
reverted it.

**A fixed limit at 80% of the link is twice as fast as the controller here**, with read and write p99 ratios that these samples
cannot tell apart from it. It raises the p90 by 80%, which on a cluster without stalls would be the p99, and someone has to know the link's
spare capacity. We kept the controller as the default. An operator who knows the capacity can turn it off.
At 100 MB/s,
above the link's capacity, the fixed limit gave ratios of 2.1 and 2.5.

## A regression, or noise

The next run was meant to confirm the race, and did not.

| Commit | Rings, backups | Read p99 ratio | Write p99 ratio | DDL p99 ratio |
| --- | --- | --- | --- | --- |
| `d35c8d7`, the race run to its end | 4, 32 | 1.01 [0.93, 1.11] | 1.04 [0.96, 1.12] | 1.11 [0.82, 1.31] |
| `a24f136` | 7, 28 | 1.23 [1.12, 1.36] | 1.24 [1.15, 1.33] | 1.03 [0.88, 1.33] |
| `bd7790b` | 9, 36 | 1.05 [0.98, 1.13] | 1.09 [1.02, 1.16] | 1.13 [0.95, 1.28] |

One change to the data path lay between the first two: `66def70` read cached ranges through the page cache, to speed up idle nodes.
`bd7790b` keeps limited uploads on direct I/O, and the ratios returned. We did not profile the mechanism. Such reads may promote
the backup's pages over the database's. The runs were 30 minutes apart on shared hosts, so it may also be their load. If so, the estimate
is that of all 96 backups: 1.09, 1.12 and 1.04.

## What is left

- The median rises by 10%, about 0.8 ms. The switching experiment puts that in the shared link and its tunnel.
- So the controller mostly sits at the required rate. A backup then takes half of its interval plus the capture, and its time follows
  the schedule more than the hardware.
- The first backups of a ring are faster, probably because their baseline still holds the node's warm-up. That spoiled the fault runs,
  whose only fault-free backup came first. They need fault-free backups between the faults.
- An agent's restart repeats the capture, which scans each changed memtable whole, about 20 s here.
