# Nothing waits for one node

## Problem

In 22 backups of 120 nodes, 90% of the nodes had cut after 2.5 s and the last after 5.5 s, at worst 35 s. It was applying a `DROP TABLE` or collecting garbage.
It answered probes, so no timeout applied. A node that missed the read of its truncation records took a new snapshot, and all others repeated barrier and manifests: 9 to 14 s.
One node that did not answer the purge check discarded the bases of every purging table on all nodes.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| When is coverage known? | Count nodes; cache the last backup's placements; capture them | A capture without barrier, once a step has waited 250 ms. A count is wrong for uneven racks, and a standby manager's cache is old |
| How often is it computed? | After each answer, for the time at which it first held; lazily | Every 50 ms from 0.5 s on, over the nodes that had answered 0.5 s earlier. A step that ends sooner computes nothing. One computation takes about 5 ms at 120 nodes |
| What if the estimate is wrong? | Make it exact; recall | The root manifest decides. The first recall lifts the pin limit, and the second ends the short wait |
| A node above the pin limit | Save its other tables; leave it out | Leave it out. Its partial manifest would replace the pinned one, and the next backup would upload all its files again |
| Which tables count toward that limit? | All; those that a renewal gives a base | The latter. A healthy node with a slightly larger counter table would otherwise be left out for ever |
| A node that is silent at the audit | Commit it unchecked; store a second root manifest | The second. Coverage `all` would otherwise name an unchecked replica |
| A purged tombstone | Repeat all snapshots; those of the purging nodes | The latter. The check reads every saved node after its own cut |
| `system_auth` has one replica | Short wait and a copy of the roles; the former waits | The former waits. A paused node cannot serve its roles, so each short wait would lose some. **A cluster with Cassandra's default therefore gains nothing from this rule** |
| A node that stays down | 0.5 s in every backup; less | 50 ms if Cassandra has marked it down and the previous backup lacked it. It is still awaited if coverage needs it |

## Gains

`SlowNodeTest` has one of five simulated nodes take long over one step, in virtual time. A backup without a fault takes under 0.6 s there.

| Slow step | 0.3.0, by its rules | Now |
| --- | --- | --- |
| Transactions, 14 s | 14 s, and all snapshots again | At most 1.3 s, without a second snapshot of any node |
| Snapshot, upload or manifest, 60 s | 60 s | The same |
| Truncation records, 1.9 s | 1.9 s for each of two reads | The same |
| Audit, 60 s | No such step | The same |

On three real nodes with default timeouts and three replicas of `system_auth`, on a loaded machine, one run each. A backup without a fault took 0.18 to 0.31 s.

| Fault | First backup, s | The next ones, s |
| --- | --- | --- |
| An agent is killed | 0.82 | 0.36, 0.20; 0.90 for the first after its restart |
| A node is killed | 0.18 | 0.14, 0.19; 0.25 after its restart |
| A node that is a CMS member is paused | 0.80 | 0.74 and 0.85 until Cassandra marks it down, then 0.42 and 0.21 |
| The manager is killed, and another takes over | 4.8, and 4.3 in a second run | 0.78 and 0.92 on the restarted manager |

## Waiting only once

A paused node cost every backup the 0.5 s until gossip marked it, and a paused agent cost it for ever. A paused seed added a hedge of 0.2 s.

| Option | Verdict |
| --- | --- |
| Skip the nodes that the previous backup lacked | A node that has recovered would be left out once more, and an hourly backup knows nothing of the last point |
| Skip a node while its last cut is unanswered | An agent whose node is paused ends that call with the backup |
| **Send a probe of a minute, and skip the node while that is pending** (8e1a1876) | Chosen. A process that resumes answers it at once. After a failed probe, a call of the new backup must fail too |

On six real nodes of a loaded machine, backups took 0.90, 0.28 and 0.30 s with a paused seed agent, 0.89 and 0.42 s with a paused node, and 0.77, 0.36 and 0.35 s with a killed agent. Without a fault
they took 0.27 to 0.50 s, and the first after each resume had every node. A killed manager's backup was restorable 4.1 s later. At 120 nodes it took 9.4 s, of which 2.3 s were agents that read the
whole schema, because the second manager knew no version that they held. It now assumes that of the pinned backup.

## What a review found

A review ran 36 backups on three real nodes, each with a node or agent paused at a random step, beside writes, transactions, truncations and schema changes. All restored right, and a
node that was left out cost 0.65 to 0.8 s. One backup took 54 s. A `TRUNCATE` had left records 4 s apart, and the node that was left out could have been its coordinator, so the check waited
for the statement's timeout. That wait had been rare, because only dead agents were missing. The backup now recalls the node. Asking it only for its statements would save that round, but
would change a check that must be exact.

The short wait of a recovery point first counted only the nodes with the fewest omitted tables. One node that lagged behind a new counter table would have turned it off, so it uses the median.

## Tests that changed

Five tests of `FaultCostTest` asserted that a slow node is awaited unless it is catching up. `SlowNodeTest` has each of their histories, with the pin limit
in place of that flag. They now wait for the slow node only after a write below a quorum, or when coverage needs it.
