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
