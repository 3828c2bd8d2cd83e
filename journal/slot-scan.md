# A cut that examines only the tables that differ

## Problem

With 9,000 tables, a backup that found nothing changed cost 166 ms of CPU and 43 MB of allocation inside Cassandra, and 234 ms and 38 MB in the agent
([large-node-0.3.0.md](large-node-0.3.0.md) has the profiles). The agent sent all bases, the plugin planned every table, and the answer named each twice. A survey did the same every
10 s, and each state read looked up 9,000 truncation records under a lock. An idle node spent 0.044 core on that and on the SSTable inventory.

## Design

The fast path is a memo of the full plan, not a second set of rules. When `TablePlanner.planTable` reuses a base with nothing to report, it returns `ReuseEvidence`: the store, the
generation, the count of additions, the purge state and the renewal time that it saw. A later cut polls those, after its position and schema, and passes a table to `planTable`
only if one differs. A changed definition, keyspace option, view or base replaces the slot. Tables with a dictionary, a restore mark, a purge since their base or pinned additions never get evidence.

| Option | Verdict |
| --- | --- |
| Listeners mark changed tables, and a cut visits only those | No scan at all. But a write below a purged tombstone, a compaction's early output and the removal of a store cause no notification, so each would need an argument of its own |
| Read the position, scan, and then read the generations of the tables that differ | Wrong: position, `TRUNCATE`, generation gives a valid base whose log returns truncated rows |
| A second position for the new bases | Sound, but a cut then has two positions and two orders to reason about |
| Poll, and take the slot's remembered generation as the first read (chosen) | The order of [cut.md](cut.md) is unchanged. A generation that the poll finds ended has no first read, so the cut starts again once, and that table still yields a base |

Our first version of the poll required that a table had never purged a tombstone. That holds in every benchmark, and for few tables with deletions or TTLs on a node that has run for weeks. The poll now
runs the same purge check as the plan, and only a purge since the base makes a table an exception, because the manager must hear of it.

### Versions of the bases

A request names a version that the plugin has, and the difference from it. The answer names the bases that it does not use, and counts the others. The agent checks that count.

| Option | Verdict |
| --- | --- |
| A separate call that updates one registered state | A survey between that call and the cut changes the state under it. The cut must then fail, or send everything |
| The difference inside each request, and the last 16 versions in the plugin (chosen) | One call, and concurrent calls cannot disturb each other. Versions share one map and have overlays of at most 256 entries. An unknown version costs one repeated call with all bases |

The agent's state is immutable, so a manifest has exactly the bases that its cut offered, whatever a renewal stores meanwhile.

### The oracle

A request without a version plans with fresh slots, which is the full plan. `SlotScanIT` compares the two on a real node after each of 14 kinds of events, in seeded orders, each time from a state in which every slot is verified.

## The limit of a backup's cut

`max_pin_bytes` is all or nothing, because a backup uses no node that lacks a table, and any pin would only delay the refusal. Ineligible tables do not count: no renewal makes them
cheaper, so a node just above the limit would be left out for ever. Such a cut waits 100 ms instead of 1 s for the write barrier, which can last as long as a flush.

## Writes below a quorum

Cassandra counts coordinated writes by consistency level. We expected only clients to write below a quorum. But repair histories and traces are written at `ANY`, and
the status of view builds at `ONE`, through the same counters, so a cluster with continuous repairs would never have had the short wait. `WeakWrites` subtracts the coordinator counts of those five tables.
`TWO` and `THREE` count as weak, since the counters do not name the keyspace. A restart forgets the last hour.

## Measurements

One node with 9,000 tables and a directory as the repository, on a loaded machine. The figures are CPU time and allocation of the threads, from `jcmd Thread.print -e`.
Load averages were 35 to 100 on 32 cores, and each figure is one run. A backup's figures include about 0.5 s of the idle cost. "Now" also has the changes of the audit, the log and the schema capture.

| | 0.3.0 | Now | Goal |
| --- | --- | --- | --- |
| Unchanged backup, plugin: mean of backups 31 to 60 | 166 ms, 43 MB | 38 ms, 3.9 MB | |
| Of that, the cut (profiled) | | 9 ms, nearly all in the poll | 10 ms |
| Unchanged backup, agent | 228 ms, 38 MB | 127 ms, 2.3 MB | |
| Of that, the attempt from its plan to its upload (profiled at 14ff9f21) | | 6 ms | 10 ms |
| Idle plugin, with recovery points | 0.044 core, 6.3 MB/s | 0.016 core, 1.4 MB/s | 0.01 core |
| Of that, calls (surveys, points, reads of the log) | 0.022 core | 0.009 core | |
| Of that, the disk monitor | 0.020 core | 0.004 core | |

The rest of a backup in the plugin is the schema capture (3 ms), state reads (3 ms), the barrier (1 ms), and a connection and a thread switch for each call. In the agent it is the JIT
compiler (55 ms), gRPC and TLS (38 ms), and the audit's listing, which a one-node cluster makes in each backup.

The disk monitor's gain is its own: it looked up every store and took a lock for every table each second. It now visits the stores only when the schema has changed, and keeps each empty memtable
until a notification. The first write to a memtable causes no notification, so it still reads one counter for each clean table.

**The idle goal is missed.** In a profile of 40 s, connections and messages took 26%, those counters 16%, the maintenance of the log 15%, the polls of surveys and points 13%, and the synced disk mark 7%.
A poll takes about 1 µs a slot, which we attribute to cache misses: it follows about 18 references into Cassandra's objects.

### A busy counter table sets the time

With 2,000 increments a second over up to 300,000 partitions, beside 5,000 logged writes a second and a backup every 4 s:

| For each backup, with 4 s of background work | 0.3.0 | Now |
| --- | --- | --- |
| Plugin | 562 ms, 127 MB | 230 ms, 27 MB |
| Of that, the scan of the counter table's memtable | 130 ms | 120 ms |
| Snapshot step, wall clock under that load | 0.2 to 0.7 s | 0.1 to 0.7 s |

The 17 system tables cost 1 ms, and `CapturePacer` does not pause within a cut's first second. So the scan is the cut: it serializes and hashes every row to find the changed ones, since a memtable
has no record of what changed. Splitting it by token among the four capture threads would divide the time but not the work, and multiply the images. The remedy is to give counter tables bases, which is not built.

The node in these runs needs a heap of 7 GB. At 5 GB it ran out of memory under this load; a class histogram at 7 GB showed 3 GB of `long[]`, and 8 MB of the plugin's classes.

## Faults that review found

| Fault | Fix |
| --- | --- |
| A point reported a table that was being dropped as unsaved, so it would have been a problem of the point whenever another node still had it | The point names it as dropped, as a backup does |
| The count of weak writes was compared with its highest value, so each client's `DELETE` on `repair_history` at `QUORUM` hid one later write at `ONE` | It is compared with the last value |
