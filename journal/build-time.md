# The time of a full build

At 1ea3c40, `.ci/run` took 33:27 on 32 idle cores. The modules before `cli` took 10 minutes in series, mostly on a few cores.
`cli` took 23:18 for 11,200 s of cluster tests in 9 forks, which could take 20:45.

We had no idle machine. The times below are from single runs at load averages of 30 to 150, so an idle machine gains less.

| Change | Gain |
| --- | --- |
| Maven builds four modules at once | `plugin` and `agent`, 3:42 on the idle machine, leave the critical path |
| Unit tests run in several forks | Not measured by itself |
| The searches for planted bugs use parallel streams | One of them ran for 57 s on one thread |
| The longest cluster tests start first | `DiskLossIT`, 377 s, had finished last. The gain is at most the 2:33 above the bound |

Without the cluster tests, `.ci/run` uses 70 CPU minutes. A profile of `SimulationTest` had no dominant method.

a03a4db also linted a copy of the checkout beside the tests. Under load, that cut the steps before the unit tests from 256 s to 44 s.
We removed it: CI then no longer ran the README's command, and two builds filled one Maven repository at once.

`.mvn/maven.config` turns off resumed downloads, so that concurrent downloads of one artifact share no temporary file.

Failsafe orders the classes by `cli/src/test/durations.csv`, in its statistics format. To renew it, copy
`cli/.surefire-durations` after a full build. Stale times only cost time.

The cluster tests went from 9 to 12 forks when they began to use continuous backup, which lengthens most classes.

Not changed:

- A node that starts together with its seed fails to connect, and waits about 5 s. Launching it later might save 3 s for each cluster.

## With the tests of 0.4.0

The 133 classes of cluster tests sum to 24,100 s. In 16 forks they took 27 minutes and 577 CPU minutes, with the linters and unit tests beside them for the first 12.
That was a trial: the two builds shared no directory. `.ci/run` still runs them first.

Clusters are now admitted by node count, 1.5 for each core. The run had 20 to 49 nodes, and a load average of up to 135 at the peak. Its three failures each had a cause in a change, and none was a timeout.
Nothing measures the admission's own effect yet. In the second half the machine was a fifth idle, so more forks should help; we left them at 16 until runs repeat without a failure.
Two long classes were listed with old times and started late, which left the last three minutes almost idle.

A second run failed in the set-up of `ContinuousRestoreIT`, which found no log records of its main table. The test dropped a column and added it again, which ends a table's base,
so its changes were in a new base and not in the log. Its check had passed because a run of 30 s reached from before that base to the cut. With runs of a few seconds, it need not.
The test now adds that column again before the first base, and drops and adds others during the log.

## Class data archives for the tests

`.ci/run` took 31:26 and 655 CPU minutes, so 20:30 is the limit on 32 cores. A sample of 150 s over five classes of cluster tests gave these shares of CPU time:

| Nodes | Commands | Agents | Managers | Workers | Test JVMs |
| --- | --- | --- | --- | --- | --- |
| 36% | 24% | 19% | 10% | 5% | 4% |

Most of these processes live for seconds, so loading classes is a large part. A full build now runs one backup and restore, records the classes of each process, and creates one archive
for Cassandra's class path and one for ours. CPU seconds, on a loaded machine:

| | Without | With the archive |
| --- | --- | --- |
| A node's start (two runs without, one with) | 8.2, 8.7 | 6.3 |
| `status` (mean of 5; an archive without a real cluster's classes) | 0.91 | 0.69 |
| `list` (the same) | 1.03 | 0.68 |

Quick builds skip the training, which every changed jar would repeat. `-Dclass.archives.skip=false` turns it on.

| Option | Why not |
| --- | --- |
| Commands in the test's JVM | It would save most of the 24%. But a polled command would see each state about seven times sooner, and [such a test has failed CI](test-outran-the-restore.md) |
| Higher compile thresholds | The compiler's time fell and the interpreter's rose: 6.7 s against 6.3 for a node |
| Linters and unit tests beside the cluster tests | It adds 70 CPU minutes to the most loaded part of the run, and needs a second checkout |
| More forks of cluster tests | The load average already peaks above 100 |

Unit tests have 6 forks instead of 4 on 32 cores, since the machine is mostly idle while the simulations of `manager` run.

The first full run with the archives shows no gain, and cannot: its 760 cluster tests took 34:15 and 628 CPU minutes beside the linters, the unit tests and other builds' clusters, at a load average of up to 240.
Those clusters ran under `nice` and still took a third of the CPU time, because each process starts in its own session, and the kernel's autogroups share the processors equally among sessions.
`BenchmarkIT` took 1,147 s in that run, and is now two classes. The durations are from it, with those of the first 16 classes scaled by 0.6.
