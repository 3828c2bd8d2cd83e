# Rate control

## Problem

Client p99 may rise by 10% during a backup. A fixed limit is too slow on an idle node and too fast on a busy one, and the
operator cannot know the right value.

## Rule

While no upload runs, the agent keeps the last minute of the node's coordinator latency, in windows of 0.25 s. Each window of an
upload multiplies the rate by the lowest factor that applies to reads or writes.

| Observation | Factor |
| --- | --- |
| The medians of two consecutive windows are 35% above the tolerated median, or there is no baseline | 0.9 |
| They are above the tolerated median: 1.07 times the baseline's, or the upper quartile of its windows | 0.985 |
| The p99 of the last 30 s is over 1.07 times that of the baseline's worst 15 s | 0.998 |
| None of these | 1.0125 |

The median is the fast signal, because a queue delays every request and a median of 300 requests is stable. The p99 alone failed:
see [client-latency.md](client-latency.md). The bounds of the first rule still hold: 8 MiB/s, the required rate and the cap.

Two values came from the model in `RateControllerTest`. A tolerance of 1.1 settled at a rise of 10.3%. Comparing with the whole
baseline's p99 held the rate at 16 MB/s of a spare 52 when a third of the windows had stalls, since one quiet baseline looks
better than every later minute.

## The first rule

This is the rule up to `882ee64`, which the rest of this entry measured. The plugin exposes the node's coordinator latency histograms. While no upload runs, the agent keeps the last 120 windows of
0.5 s. During an upload it counts the requests of each window that are slower than that baseline's p99. A window is
degraded if it has more of them than nine in ten baseline windows had.

| Situation | Rate |
| --- | --- |
| Under 20 requests a second | Unlimited |
| Start of an upload under traffic | What the last one ended with, drifting back to 24 MiB/s |
| Window not degraded | Times 1.12 |
| First degraded window; each further one | Times 0.9; times 0.65, down to 8 MiB/s |
| The deadline, or twice the rate of new bytes, needs more | That rate, up to 128 MiB/s |
| The operator set a cap | Never above it, also for a waiting read |

Reads are paced, and so is each request's body, at 1.5 times the rate and at least 16 MiB/s. Otherwise a pack would leave
as one burst at line rate. The gain of pacing the body was not measured by itself.

## Race against fixed limits

A quiet 8-core machine, at `4a25be0` (minimum rate still 4 MiB/s). One real node and its agent shared four cores; MinIO, the
manager and the client had the others. One disk; neither disk nor network was capped. 2.5 GB to upload. Open-loop writes, a
read for every five, and a schema change every 3 s; the peak was 57,700 writes a second. Each cell has three runs of at most
12 s, after the snapshot: MB/s, then read p99 in ms before and during the upload. The fixed limits are
`agent.adaptive_rate: false`.

| Load | Fixed 50 MB/s | Unlimited | Adaptive |
| --- | --- | --- | --- |
| Idle (one run) | 50 | 690 | 689 |
| 10% of peak | 50; 2.4 to 2.9, 78 to 3.2, 79 to 100 | 596 to 651; 22 to 9.2, 1.9 to 8.4, 6.6 to 183 | 65 to 103; 4.7 to 6.2, 44 to 82, 3.4 to 102 |
| 40% of peak | 50; 142 to 303, 133 to 117, 146 to 315 | 490 to 524; 109 to 49, 302 to 127, 302 to 328 | 27 to 43; 171 to 108, 101 to 184, 146 to 115 |

The rates do what was intended: 14 times the fixed limit when idle, above it under light load, below it under heavy load.
**The race does not show that p99 stays within 10%**, for any variant. Control windows alone range from 2 to 79 ms at the
light load, presumably as one of the node's garbage collections falls into them or not. In windows without such a stall,
unlimited uploads had a p99 of 8 to 9 ms, the fixed limit 3 ms, and the adaptive rate 6 ms in its one such window. Adaptive
is the default because of the idle case and because it needs no tuning.

## What was wrong at first

- A node counted as idle after 2 s without requests, so a backup right after a batch of writes ran at 24 MiB/s. The interval of
  the snapshot itself now decides (`4da6599`). Uploading a 10 MB increment fell from 550 ms to 130 to 190 ms.
- The threshold was the median window's p98, with factors of 1.1, 0.75 and 0.5. That is far stricter than the pooled p99 on a
  node with stalls, and false alarms alone cancelled the increases. On three loaded machines uploads sat at 7 MB/s, the
  floor, with a p99 ratio near 1. In the model of `RateControllerTest` with unrelated stalls, the old rule reaches 48 MB/s
  of a spare 105, and the new one (`ab7ea26`) over 73.
- With 120 nodes, one took 14.9 s for 40 MB and the others under 9 s. The minimum of 4 MiB/s would explain that, and is now 8.
  The cause was not confirmed; the agent's log now gives the time spent waiting for the limit.
- An unbounded deadline rate would have turned the control off for the nine hours of a first backup.

## Limits

A node that serves only as a replica has no coordinator latency. From 100 replica requests a second it uploads at 24 MiB/s, or at the
required rate. Only a unit test covers that.
