# The backup procedure

## Problem

One manager must drive up to 1,000 nodes through steps that overlap, while any node, agent or manager can stop at any
point, and no fault may cost more than 30 s.

## One event loop per backup

Java 17 has no virtual threads. A blocking thread per node would read most simply, but its timeouts could be tested only
in real time, and the rules that span nodes (when to run the barrier, when to stop waiting) would need locks. That option
was not built. Each node is instead a small state machine (`NodeDriver`) on one thread, and the procedure stays sequential
by running the loop until a condition holds. Time and blocking go through `TaskQueue`, so the simulation runs the same
classes: the scenarios of `FaultCostTest`, two of which pass a 30-minute deadline, take 2 to 5 s in all.

The loop's clock advances by at most 1 s per iteration. Otherwise a manager that wakes from a pause would find every
timeout expired and commit a backup without its healthy nodes.

## One recovery mechanism

An agent restart, a failed upload, a truncation and a takeover are all handled by a new attempt, which reuses what earlier
attempts stored. The design lets a new manager continue the old attempts. That would need each node's truncation records
from before its snapshot to be stored durably, which is one more write on the fault-free path, only to save a snapshot
after a rare fault.

The same gap decides another case: a node that dies between its snapshot and the second read of its truncation records
loses that snapshot, even if its upload finishes.

A node that comes back during the uploads needs a second barrier. In the first version, losing the CMS quorum meanwhile
turned a backup that was already restorable into `data_only`. The last restorable result is now kept and committed instead.

## Store requests in series

Start record, packs, node manifest, reading it back, root manifest, commit record. The schema's write overlaps the uploads,
and the previous root manifest comes from a cache. The read-back could be saved by returning the manifest in the agent's
answer. It stays, because a directory repository that is not really shared would otherwise give a `restorable` backup
with no data (`ManagerTest.failsWhenAgentsWriteToAnotherRepository`).

## What counts as a sign of life

The first version took any answer from an agent as one. Reading it against the paused-node case showed the mistake: the
agent of a paused node keeps answering `UPLOADING`, so the wait was bounded only by the agent's own timeouts and the
deadline. Now only progress, or an answer from the plugin, counts. Long calls get no short timeout, since a snapshot's
duration grows with the memtables; the node is probed beside them once a second.

A fault campaign then showed a backup that waited for the whole 29 s during which one agent was cut off from the store: its
node answered, so nothing bounded the wait but the agent's retries. Uploads are now given up after 20 s in which no node
made progress, if coverage holds without them. A timeout per node would drop healthy nodes after a store outage.

## What faults cost

`bench faults` in a reduced shape (3 nodes, 50 tables, 100 MB, 500 writes a second), one run on a loaded machine, whole
command:

| Fault | Time to restorable | Mostly |
| --- | --- | --- |
| None | 1.7 s | |
| Manager killed | 8.6 s | Five polls without a heartbeat, then the repeated run |
| Agent killed | 11.0 s | `unreachable_node_timeout` |
| CMS member paused | 10.8 s | The same; the barrier took 33 ms |
| Node killed | 7.9 s | The upload step, not examined further; the snapshot step gave the node up after 0.6 s |

A 5 s timeout would nearly halve the worst case. It stays at 10 s because an earlier spike measured full collections of
3.5 to 5 s at 9,000 tables, which would then cost a healthy node its part in the backup.

## Found by the simulation

- A start record carries only the fingerprints that the catalog lacks, to stay small. When the node that was asked first
  was itself new, the record held no known fingerprint, and the cluster was refused as foreign for good.
- While the few nodes that the catalog knew were unreachable, the cluster was declared foreign. That is now reported as
  undecided, and retried.
- The placement history starts at the epoch of the node that was asked at the request. While that node lagged behind two
  range movements, every backup was `incomplete` with all nodes up. The history now starts no earlier than the schema of
  a pinned backup, so the retry succeeds.

## Leases

Lease renewals were first planned as catalog records. Records are never deleted, so they became heartbeat objects outside
the log. Silence is counted in successful polls rather than seconds, so a store outage, during which nobody can send a
heartbeat, causes no takeover.

A store that still lists but takes over 5 s for every write would make two managers take a backup from each other forever,
each time repeating its snapshots. We found this by reading, not in a run. The timeout now doubles from the third
takeover on, which leaves the cost of one or two real faults as it was.

## Schedules under clock skew

The catalog accepts only increasing slot times, which is what makes one backup per slot safe. One manager with a clock a
month ahead would then suspend the schedule for a month. Accepting earlier slots would make two managers with different
clocks start backups without end. A manager that sees an unchanged future slot for longer than a slot lasts therefore
claims the millisecond after it.
