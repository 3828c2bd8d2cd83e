# Client latency under continuous backup, and idle priority

## Problem

With the log on, write p99 was 1.1 to 2.0 times the control's between backups, and 2.2 times during one. The goals are 1.05 and
1.10, **and both are [still missed](#what-is-left)**. The agent took 2% of the machine, and [a tenth of the CPU weight](continuous-measurements.md#two-changes) had shown no gain,
so we suspected the disk, the link and the benchmark. [Performance](../docs/performance.md#under-traffic) describes the rings.
Those here used Shenandoah and no schema changes.

## Finding the causes

A window's p99 is one noisy number. So the client logged every slow request (`--slow-request-log`), and a throwaway sampler read each node's
counters every 50 ms: `schedstat` of the threads, pressure, steal, disk and network. The command's JVM had started beside the load
generator; `--api` removed it, and 1ea3c40 still gave 1.16 and 1.31 between backups, and 3.7 and 2.2 during one.

For each 200 ms, we fitted the share of writes above the control's p99 to the activity of all nodes, by least squares with a constant for each cycle.
That share is 1% in the control, and was 1.75% and 2.4% between backups. Cells are percentage points, on two rings.

| Activity | For one busy core | Of the rise between backups | Of the rise in a backup |
| --- | --- | --- | --- |
| **The agent's JIT compilers** | **7.9, 9.0** | 0.88, 0.76 | 10.2, 8.5 |
| Cassandra's JIT compilers | 1.6, 1.2 | 0.0 | 0.8, 0.3 |
| Cassandra's compaction and flushes | 0.4, 1.0 | 0.0 | 0.0, -0.2 |
| The agent's encoding of runs | 2.3, 3.5 | 0.25, 0.28 | 0.8, 0.9 |
| The agent's disk reads, for 10 MB/s | -1.2, -0.7 | 0.0 | -0.1 |

Sending and the SDK's threads always coincide, and their terms nearly cancel. The fit only ranks suspects, since our activities are correlated.

The same compiler work cost six times more in the agent than in Cassandra. Linux divides processor time between groups first: cgroups,
or here sessions. Cassandra's weight is spread over four processors, while one busy thread has all of the agent's. It therefore gets most of
its processor, and any request that needs a thread queued there waits. And the mean had hidden the bursts: a backup took 0.65 to 0.85
core, half of it compilation, and the first merge kept the compilers busy for 12 s.

## Options

Variants alternated on each ring, one cycle each, in the agents' first ten minutes. Ratios are geometric means over three rings against the adjacent control windows,
with a 90% bootstrap interval. A fourth ring lost a machine and is left out. These builds were 1ea3c40 with switches that were not kept.

| Agent | Cycles | Write p99 between backups | In a backup | Backup in the manager, s |
| --- | --- | --- | --- | --- |
| Normal priority | 18 | 1.26 [1.18, 1.34] | 2.8 [2.3, 3.1] | 0.69, at most 2.3 |
| **`cpu.idle`, except during a backup** | 9 | 1.01 [0.91, 1.13] | 2.3 [1.8, 2.8] | 0.86, at most 1.1 |
| The same, with an eighth of the weight in a backup | 9 | 1.37 [1.24, 1.48] | 2.3 [1.7, 2.5] | 1.14, at most 2.8 |
| The same, with the tail at 8 MiB/s | 9 | 1.03 [0.97, 1.10] | 2.4 [1.8, 2.6] | 1.21, at most 1.8 |
| `cpu.idle` always | 9 | 1.04 [0.96, 1.14] | 1.24 [1.15, 1.36] | 1.54, at most 2.9 |

The last four are one variant between backups, and together give 1.12 [1.05, 1.19]. We cannot explain the 1.37 for certain. The rings
ran in step, so one variant can have met the same merges and large renewals on each; the intervals do not cover that.

`cpu.idle` is more than a low weight: a waking thread of another group preempts the agent at once, and counts its processor as free.
The compilers' term fell from 8 or 9 points to 1.1, 1.2 and 3.7, and in a later run to 0.4 and 0.9.

| Also tried, in four cycles on each of two rings | Result |
| --- | --- |
| Compress 64 KiB at a time with pauses, and read bases in blocks of 128 KiB | No gain: 1.18 and 1.39, against 1.58 and 1.02. This had been our first guess |
| C2 only for cryptographic classes (one ring, all cycles) | Compilation took 0.013 core, against the other ring's 0.067, but a backup still gave 2.25. It would slow change detection and restores for good |

## The choice

No variant meets both goals of a requested backup. Its time is the product's purpose, and an hourly second is 0.03% of the requests, so it keeps
normal priority. Nobody waits for a recovery point, which stays idle.

`CPUWeight=idle` in the unit would have been one line, but a saturated node would then never be backed up. A thread's `nice` or
`SCHED_IDLE` has no effect outside its group. So the unit lets the agent write its own `cpu.idle`, and `CpuPriority` leaves that state when its
thread has waited 300 ms in the run queue. It reads `schedstat`, because elapsed time would mistake a paused process for a starved one. With eight
spinning processes on each node, every agent noticed within about 2 s, and again after the minute's retry. Six backups took 1.4 to 3.7 s.
Ordinary load triggers it too: 0 to 5 times in 21 minutes on each node of the quiet rings, and 5 to 15 times under G1 with schema changes and faults.
Those agents therefore have normal priority for a good part of the time. A shorter hold is untried.

Our first version raised the priority at any call outside the backup service, and stayed there under a running manager. Now only the restore service raises it.
The rings used cgroup v1 through `bench ring start --cpu-cgroup`. `systemd-analyze verify` parses the unit, but **it has not run under systemd**.

## Backlogs

The slowest writes of all, 100 to 200 ms, came just after each pause, when a node sent 60 MB/s. A backlog is read in no time, so each run took
its own rate for very high and got a backup's 24 MiB/s, and three are sent at once. Any stall of the store or restart of an agent would do the same.
Runs now follow the log's mean over 20 s. A lasting backlog raises that mean, so it still ends. A cut could still give each pending
run its full rate; since cc5efdf their sum has it.

| Build | Write p99 after a pause | Pause, window |
| --- | --- | --- |
| Normal priority | 5.8 [2.8, 7.3] | 10 s, 5 s |
| `cpu.idle`, in the same runs | 1.39 [1.25, 1.61] | 10 s, 5 s |
| And the mean rate, with recovery points | 1.59 [1.39, 1.76] | 16 s, 8 s |
| And the shared limit (be430779) | 2.16 [1.79, 2.53] | 20 s, 10 s |

The pauses differ, so **neither pacing change has a measured gain of its own**. Unit tests show their rates. An agent of be430779 still wrote 50 MB/s
for 0.3 s at times, files included; we did not trace that. With the shared limit, a cut during a backlog also takes long enough for its packs to be hedged.

## What is left

A first run of 3c1f286 gave 1.00 [0.90, 1.09] between backups, and we took the goal for met. That was wrong. Its first control window met a cold Cassandra, with a p99 of
40 ms; without that cycle it gives 1.06 [0.96, 1.14]. A run of twice the length, at be430779, gave **1.29 [1.11, 1.48]**, which the manual reports.

We then moved one ring's agents in and out of their idle cgroup with each cycle. They were 25 to 40 minutes old, and renewed bases nearly all the time.
Nine cycles each gave 1.43 [1.11, 1.58] with idle priority and 1.27 [1.13, 1.46] without. **So its gain is shown only for agents that still compile much.**
We keep it for that, and because it costs a backup [no time](continuous-measurements.md#the-race). The compilers were one cause, and the bases' bytes are the next suspect.

The run of 1.29 divides as follows, by what the sampler saw on any node:

| Between backups | Share of the time | Write p99 | Write p90 |
| --- | --- | --- | --- |
| The log alone | 37% | 1.14 [1.04, 1.23] | 1.07 |
| A base is uploaded | 30% | 1.32 [1.11, 1.54] | 1.15 |
| Around the manager's calls, recovery points included | 23% | 1.41 [1.24, 1.58] | 1.17 |
| A merge | 10% | 1.65 [1.12, 2.00] | 1.37 |

| Cores of one node | Between backups | In a backup |
| --- | --- | --- |
| Agent: encoding, merging and reading bases | 0.04 | 0.12 |
| Agent: store requests | 0.02 | 0.13 |
| Agent: compilers and collector | 0.03 | 0.28 |
| Agent in all | 0.12 | 0.60 |
| Plugin, beyond the control | 0.02 | 0.04 |
| Fall of the idle time, from 1.5 | 0.19 | 0.46 |

The fit now gives the agent's compilers and encoding at most 0.1 points. Its largest terms are the hypervisor's steal (1.6 and 0.2 points; one ring had two cycles with 0.2 to 0.3 core of it)
and sending (0.2 and 0.4). Neither obeys `cpu.idle`: the host does not know that a busy processor is expendable, and the tunnel that carries each byte runs at
a high priority. The agents nearly double a node's outgoing bytes. Machines with their own processors and a real network card may do better, which we could not test.

Untried: the SDK writes 8 KB for each system call, and so for each packet; and all replicas merge and renew at the same moments, since they have
the same log, so a quorum cannot avoid the busy one.
