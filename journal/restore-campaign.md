# The restore campaign

## Problem

The [backup campaign](fault-campaign.md) restores in every fifth round, into a new name, on three nodes, and ends each
fault before it reads a row. It never sees a pending node, a replacement under writes, or a node that lacks a range.
[docs/reliability.md](../docs/reliability.md#the-restore-campaign) lists the promises of a restore and the check of each.
The campaign was written from those promises, independently of the restore code.

## Decisions

| Question | Choice | Reason |
| --- | --- | --- |
| Node count | Five, with replication factor 3 | With three, each node feeds its own view replica. That hid the first finding |
| Reading one replica | `ONE` through that node, one token range per query, without the dynamic snitch, read repair or speculation | Cassandra merges adjacent ranges of a scan, and may send them to another replica |
| A deleted row returns | Required absent from each replica only if no node failed in mid-restore | Without hints, a node that imported a row and then missed its deletion keeps it, with or without us |
| When a fault starts | After a seeded fraction of the messages of a fault-free restore of one table | Measured on a restore with a view, 30 of 46 s were the view's build |
| Download speed | `rate-limit 1MiB/s` | Without it, all four long faults of a node or agent in mid-restore landed after its import, and left no node pending |
| Commit log | `batch`, without sync calls | A killed node then loses no write that it acknowledged, so a missing write is ours |

## Findings

**A restore with a view did not complete while a node was down.** In the third round of the first run, with node 4 paused,
the restore stayed in `building` until the test ended the fault after four minutes. Cassandra's view builder writes each
row to the one paired view replica, gets `UnavailableException` if that is down, and starts again five minutes later.
It also waits up to 10 s per token range for schema agreement: with one schema change a second, a fault-free view of 200
rows took 26 to 30 s. Since 586922b the plugin writes the view rows itself, and that round completes.

**`--replace` lost the transactions of an Accord table.** Found by reading the callers of `TriggerExecutor`: neither
`BEGIN TRANSACTION` nor a conditional statement on Accord runs triggers, so the write block does not stop them. One node
and one writer gave:

| Writes during `--replace` | Result |
| --- | --- |
| `IF NOT EXISTS` on Paxos | 0 of 121 acknowledged writes lost |
| `BEGIN TRANSACTION` | 57 of 941 in neither the table nor the safety backup |
| `IF NOT EXISTS` on Accord | The drop had not ended after three minutes, and the node logged 98,000 errors. Cassandra does not reject these statements on a table that is being dropped |

Such a replacement is now refused, and the message says to stop the clients, back up, and add `--skip-safety-backup`.
Not tried: a `CHECK` constraint as the block, which lets deletions through, and migrating the table off Accord first,
which needs a repair.

**`--replace` lost the writes of a lagging coordinator.** Seed 8 lost 18 acknowledged inserts. A node that was partitioned
before the block ran the triggers of its old schema, caught up, and sent the writes again after the safety backup. Since
31b7917 replicas reject them too. `LaggingCoordinatorIT` loses 5 of 5 writes before that commit, and none with it.

**Three checks were wrong at first.**

- 30 of 45,861 statements outside node faults failed with `WriteFailureException`. Each wrote to a table or column that the
  workload had created 4 to 265 ms earlier, and the first preceded any restore. For each column, a node had logged
  `Unknown column`. Such a write is now exempt for 5 s, and only for that error's reason code. The first guess was
  `INCOMPATIBLE_SCHEMA` for both, but an unknown column has the code `UNKNOWN`.
- A node counted as recovered once it had the newest epoch. After a pause of 77 s, a fifth of all writes (86) timed out for 5 s
  more. That node's `RequestResponseStage` had 782 pending tasks and completed none, and its fetches of the log timed out.
  The stall began 10 s before our stream, which took 0.2 s. A node now counts as recovered once it coordinates a `QUORUM` read.
  No control run without schemafence was made.
- An agent that is unreachable when a restore ends, but has imported everything, keeps its journal of about 600 bytes. That
  record prevents a second import, and holds no rows. The check now ignores it.

`ALTER TABLE` during the import (a dropped and an added column, a renamed key, another compaction strategy) completed with
all rows and the client's definition.

**The check of other tables exempted too much.** An independent reader of the tests found that it accepted every failure in a round with a node fault.
The exemption now starts with the fault and not with the restore, and never covers the error of a write block (`StatementFailuresTest.nodeFaultDoesNotExplainAWriteBlock`).
A control arm was not added: the control run below had more timeouts without schemafence than with it, so a comparison of counts over a few faults would fail at random.

## Runs

All ran on one machine of 32 cores, shared with other work (load 60 to 120).

| Commit | Seed | Variant | Faults | Restores | Rows checked | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| Before 1eeb15c | 1 | Stopped in round 3 | 3 | 3 | | 1, the view |
| 1eeb15c | 1 | One table only | 25 | 20 | 266,434 | 31 failed statements: the 30 above, and one of the workload's setup. The two journals were deleted by hand |
| 0838ead | 1 | | 6 | 6 | 113,509 | 5 writes to new columns |
| 0838ead | 2 | Faults of up to 40 s | 16 | 11 | 235,005 | 19 writes to new columns, and the 86 timeouts |
| 87906a8 | 1 | The default, 244 s | 3 | 3 | 47,587 | 0 |

These ran on separate machines of 8 cores, one for each seed, with 30 faults of up to 45 s:

| Commit | Seeds | Faults | Restores | Rows checked | Violations |
| --- | --- | --- | --- | --- | --- |
| 9895dda | 3 to 8 | 183 | 135 | 2,468,905 | The lost writes of seed 8, and 267 failed statements, many of them writes to new columns |
| 87f2d8b | 2, 3, 4, 8, 9 | 169 | 142 | 2,537,699 | 970 failed statements. No wrong row, lost write or exit |

The second row has no faults of workers: the campaign looked for them under a path that had changed, which also stopped seeds 5
to 7. It also lacks the rule that a recovered node must coordinate a read.

Open findings:

- In the two seeds that were examined, 221 of 223 failed statements were client timeouts, in one burst each. They resemble the stall of a
  returning node above, but that is not shown. The next step is a run with that rule, and a control run without schemafence.
  A later control run of 30 faults found the bursts in Cassandra alone: 890 timeouts without schemafence, 510 with it idle, and 793 during
  small restores. The returning node's response threads block in `ResponseVerbHandler.maybeFetchLogs`. The campaign has no control arm yet.
- In seed 2 of 9895dda, which was stopped early, a node was killed in the middle of a `DROP TABLE`. It then listed the
  dropped table's write block among its triggers in every later round. [Only `system_schema` kept the row](rare-restore-and-paxos-failures.md).

Not covered: topology changes, several datacenters, grants, read-only restores, cancellation and full disks, which have
their own tests, and faults while a pending node is being filled. A fill often ends before its node counts as
recovered, so its effect on other tables is checked only in the rounds in which an agent was down.
