# Measuring continuous backup

## Problem

The benchmarks inserted incompressible rows and only altered tables. That would flatter a backup of the commit log: no table
falls back, and no `DROP TABLE` makes a node flush for seconds. Their control windows also left the agents running, which
would hide all background work. [Performance](../docs/performance.md) describes the machines.

## The workload and its check

The check had to stay a function of a few numbers, so that any machine can run it. Each write's timestamp is its sequence
number, so `WRITETIME` names the write that a restored row came from, whatever the retries did. Each increment owns one byte of
a counter, and its retries go to a second column, so a lost or doubled increment is visible although a failed one may have been applied.

**The first schema changes stopped Cassandra without any backup.** With a `DROP TABLE` every 15 s at 4,000 writes a second, a
ring fell to 500 writes a second within a minute and stayed there. A drop took over 10 s, nodes finished it at different times, and the
next statement added a column to the busiest table. The lagging node then logged 1,482 "Unknown column" errors, and requests waited
for their timeouts. Before any run of continuous backup we changed to a drop every 30 s, followed by changes of an idle table, and 3,000
writes a second. That takes 65 to 70% of the processors; writes alone peak at 8,800 to 11,300. We did not separate the three changes.

Pauses and faults on several machines follow the wall clock, so the benchmark needs no messages between them. `SIGSTOP` keeps
the agent's compiled code, which a restart would lose. Its price is a backlog after each pause, reported as `catch-up`, and base
renewals that crowd into the remaining time. So the `background` ratio overstates the steady state somewhat.

## The race

| Version | Backups | Interval | Seconds | GB stored a minute |
| --- | --- | --- | --- | --- |
| 883ab03, with the benchmark of d549ef2 | 5 | 62 s | 35.8 (33.9 to 47.1) | 2.7 |
| `nodetool snapshot` and restic, the slowest node | 4 | 62 s | 29.5 (28.7 to 33.3) | Not measured |
| The alternative, at 6bc713d: files in the background, no log | 10 | 31 s | 16.5 (15.8 to 19.8) | 2.9 |
| The first working version, f07d616 | 29 | 13 s | 1.16 (0.88 to 1.47) | Not measured |
| The second: f6c71db with the change of ed21f9b | 149 | 13 or 26 s | 0.87 (0.62 to 1.75) | 0.42 |
| be430779, with recovery points and idle priority | 69 | 13 s | 1.22 (0.80 to 2.03) | 0.26, before most renewals |

The first and second versions both took 0.44 s in the manager. Their difference is the command, on other client machines.
The second's 149 backups exclude the 23 with a low CPU weight, below.

be430779 is behind the manual's figures. **It is slower than the second version: 0.66 s in the manager.** The two never ran on one ring. Its backups all come from the first
five minutes of new JVMs, where the second version's first five took 1.05 and 1.12 s against 1.3 to 1.5 now. On two other rings it took 0.6 s through the API after
16 minutes. Idle priority is not the cause: alternating on one ring, 15 backups each took 0.60 and 0.58 s. The shared limit on a cut's runs (cc5efdf) can add up to
0.25 s, calculated, when a run is in flight. The rest is unexplained.

The three rings ran 883ab03 and restic in different orders, but be430779 always last, so these runs do not fully alternate. Two rings had by then been restored from 883ab03's backup.

The alternative is the same code with `gc_grace_seconds = 599`, which makes every table ineligible; it still ships the unused log. Its backups were
not restored. The background's 5 MB/s cannot follow 15 MB/s of compaction output on each node, so a backup still uploads 1.2 GB, in half of its
interval, like 883ab03. We did not try a higher rate. At best that would leave its snapshots of 0.3 to 3.5 s and the newest files, for the same bytes.

We expected the barrier to decide the maximum, since a `DROP TABLE` takes 7 to 8.5 s here. c39e6d3 had already removed that wait, and the log reader
needs no sync, so neither has a measured gain of its own on these rings. The first version's second backup took 48 s and is not in the table: it
came before any base. Later runs took their first backup and bases on the idle ring.

## Two changes

The first version met the goal for time, and tripled the write p99 during a backup (6bc713d: 2.9 [2.6, 3.2]). The suspects were the cut's tail,
up to 6 MB a node at line rate, and the agent's priority, which the systemd unit lowered and the benchmark did not. Single rings differed too much,
so three rings switched between four variants every 30 s: c76267a, Shenandoah, no schema changes, 12 backups each.

| Tail | Agent's CPU weight | In the manager, s | Write p99 in a backup, ms | Its ratio | Ratio between backups |
| --- | --- | --- | --- | --- | --- |
| Unpaced | Normal | 0.71, at most 1.16 | 72 | 2.6 [1.8, 3.5] | 1.10 [0.78, 1.38] |
| Unpaced | A tenth | 1.01, at most 2.10 | 46 | 2.1 [1.8, 2.7] | 1.12 [0.95, 1.30] |
| **20 MiB/s** | **Normal** | 0.81, at most 1.17 | 51 | 2.4 [1.7, 3.0] | 1.11 [0.96, 1.31] |
| 20 MiB/s | A tenth | 1.13, at most 2.31 | 56 | 2.8 [1.9, 3.5] | 1.72 [1.24, 2.16] |

Either change lowers the p99 in a backup by about a third (reads: 84 ms to 61 and 55), though the ratios' intervals overlap, and together they gain no more.
Pacing costs 0.1 s. The low weight costs 0.3 s and doubles the maximum, and shows no gain between backups, where the prototype had led us to expect one.
On two rings with the mixed load, alternating with each backup, it raised the median from 0.85 to 1.53 s and from 1.12 to 1.52 s, and the maximum from 1.8 to 2.8 s.
So we pace the tail, and removed `CPUWeight`. The weight was set through the agent's autogroup. `IOWeight` was not measured.
A tail of 6 MiB now takes 300 ms, at which its packs are hedged; one ring's agents logged 3 hedges in 86 backups.

## Other findings

[Client latency](idle-priority.md) has its own entry, which revisits the agent's priority.

**Four tables lost their bases without a fault** at be430779, on one node of a ring whose agents were paused for 12 s in every 41. A backup 5 s after the end of a renewal of 11 tables
reported `no_base` for them, uploaded 163 MB and took 10.3 s. The backup before it had used all 100 bases. Two minutes later another node uploaded 76 MB, in a backup of 5.7 s. We have not found the cause.

Almost half of a backup's time is the command. The rest is three serial steps of 0.1 to 0.3 s each, on nodes that are two thirds busy.

**883ab03 does not triple the p99 of schema changes**, as one earlier ring had suggested. With inserts and `ALTER` alone, as then, eight backups
on one ring gave 1.04 [0.93, 1.41] for 218 statements, while the control windows differed by 1.33 [0.86, 2.03]. With so few statements the p99 is nearly the maximum.

**A restore of 1,000 tables may have become slower.** Alternating on two machines, 883ab03 took 10.0 and 10.2 s against the second
version's 18.5 and 17.2 s on one, but 15.2 and 17.3 s against 16.6 and 15.8 s on the other. We did not profile it.

## Faults

Before a restart kept the log (2bf0342), a backup during a rolling restart had not ended after 105 s. Now the slowest of 27 takes 8.1 s.
Our first `repair` fault showed nothing: it spent up to half a minute on the metadata keyspace, and the next fault ended it. It was repeated on a fourth ring, and had not finished the first user keyspace after six minutes. Six backups spent 1.5 to 7.3 s in the upload.
One took 23 s, because one node took 20 s to pin its tables while the others took 60 ms. That node had one table with a changed generation, and a table was dropped during this backup. We suspect a wait
for that `DROP TABLE` on the saturated disk, but have no thread dump.

The rest of this section is about the second version. It took 7.3 s with a killed manager, 3.6 and 4.1 with a killed agent, 2.4 and 5.3 with a paused member, and 5.2 and 6.7 with a
killed node. With the only CMS member paused for 70 s, a backup was listed as `data_only` after 56 s. The other nodes had stored their data after 0.2 s.
The next attempt was `restorable` 1 s after the pause.

Those pairs come from two rings. On one, the agents had the low CPU weight until shortly before their fault, and the manager died
before the request reached it (1.9 s), which we left out. 6bc713d took 6.8 s with a killed manager, 5.7 s with a paused member and 6.2 s
with a killed node; its agent was killed too late to matter. 883ab03's faults came 5 s into the backup, and ours after 0.45 to 0.7 s of the command.

The first check of the backup after the lost CMS quorum failed, with 14 retried increments from later than the backup. We had started the
target on the source's addresses while its client was still retrying. On other machines the same backup restored exactly.

## Power loss, a store outage and a full disk

One ring at c76267a, with the mixed load and the low CPU weight, met these in turn.

| Event | Result |
| --- | --- |
| A node loses its unsynced writes, and restarts after 10 s | The next five backups omit it, and are `restorable` after 15.9, 5.7, 7.3, 3.6 and 3.9 s. `status` asks for a repair |
| MinIO and a manager stop for 90 s, while a second node has 400 MB of disk left | After 65 s its plugin reaches the minimum of 167 MB, releases the segments and records a gap. Cassandra stays up |
| The backup requested in that outage | `incomplete`, since the first node does not count and the second refuses its snapshot for lack of space |
| The space is freed | The next backup takes snapshots, in 95 s, and the following ones 1.2 to 1.7 s |

We restored the first backup after the power loss, and the first fast one after the outage. Every row was right, **but the check of the counters failed**:
the first lacked one acknowledged increment, and the second 76, all from the 9.5 s before the power loss. The loss is Cassandra's. The first backup
holds 75 of the 76, and in each case the counter has its next increment. `CounterMutation` adds that to the leader's own shard, which
has lost a write, with a newer clock, which then wins on every replica. Counter tables do not use the log. We could not query the source ring, which was gone by then.

## The default

f46b4b4 had `init` turn continuous backup on before client latency was measured. The p99 then rose by 33 to 100% between
backups, and b5ced83 turned it off. 7951eb6 turned it on again, and its message rests on a [ratio of 1.00 that did not hold](idle-priority.md#what-is-left).
It stays on because the product's interface requires that of `init`. The price is about 4 ms of write p99 on a quiet ring, which the README and the generated file state.
