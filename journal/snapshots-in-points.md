# Snapshots in recovery points

A point held only tables with a base, and 8 MiB of new ones. One Accord or non-durable table made every point `incomplete`, `restore latest-point` was refused, and
`status` was clean although that table could lose an hour.

## What a point may upload

| Option | Result |
| --- | --- |
| Every fallback | After a gap or a large compaction, the point of all other tables waits for terabytes |
| Upload until a deadline, and omit the rest | Rejected on paper: a busy machine omits tables at random, each replica other ones, so more tables lose their quorum |
| Pin everything, and let the agent omit by the exact difference | The memtable scans and 90,000 pins are paid before anything is omitted |
| A second, unlimited point beside the regular ones | Not built. It needs a second worker in the plugin and must outlast its series. It is the next step if real tables stay above the budget |
| **The agent sends the name hashes of what it has stored, and the plugin estimates** | Chosen. 8 bytes for each stored entry of a table that falls back, and nothing for the others |

Handles would have been shorter than names, but an SSTable with an SAI index gets a new one in each snapshot, and so does every SSTable after a restart.
The work estimate (1 ms a table, 0.1 ms an SSTable, 5 ns a scanned byte) has guessed constants. They are derived from sizes so that replicas agree.

Two things would have kept a busy table out for good. The background refresh of ineligible tables replaced their entries with SSTables alone, so the next point stored every memtable image again;
it now keeps the images. And once a point omits a table, its changed rows only grow until the flush; the refresh now captures them above 64 MiB. A memtable above 400 MB is still omitted until it is flushed,
because finding its changed rows means scanning it.

A trap: the plugin reports an Accord table's cause as `accord` even if the log does not select it. A filter by cause would have uploaded excluded tables, so the budget asks the log's selections.

## Accord

The first plan was a sync point in every tenth point. Then nine of ten points of a healthy cluster are `incomplete`, and lose acknowledged transactions. So each point runs one, and
only failures reduce that to every tenth. A sync point makes a point take 7 s, which adds to the age of the newest; the next point therefore starts earlier by what the last took beyond 2 s.

Three nodes with 16 tokens and one write to each table every 2 s, on an overloaded machine. The CPU time is Cassandra's, over 60 s without points and 100 s with them, in one run:

| Accord tables | Cores a node, without points | With points | A point takes | Highest age | `restorable` |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.12 | 0.13 | 5.1 to 6.6 s | 32.5 s | 4 of 4 |
| 20 | 0.28 | 0.58 | 5.9 to 13.1 s | 39 s once, when the duration doubled; otherwise 32 s | 5 of 5 |

So a table costs 0.015 core, and 20 are near the 12 s that a point waits. Far more would be in backups only, and reported as stale. No larger ring was measured.

## The test of a disaster

`TableKindsRecoveryIT` met three properties of Cassandra before it could check anything of ours. A node with Accord does not start after `SIGKILL` unless `stop_marker_failure_policy` allows it.
`nodetool repair --full` of the keyspace then failed 97 times in its step for Accord ("Attempted to compute a route from empty keys or ranges"), and succeeded with `--skip-accord`.
And in two runs, counters were restored as 2 after one increment. The source's disks had 2 as well, always in the table that the test alters under traffic.
Reading them from the source at `QUORUM` was not enough: in two of three, only one replica had the second application. The test reads them at `ALL`.
Since then it has passed twice with one crash, and once with three (`-Dkinds.crashes=3 -Dkinds.seed=2`, 79,625 writes checked). The build runs one crash, for its time.

## Two managers

On six nodes, two managers took points every 38 to 41 s. Both took one within a second, each saw the other's, and both stood by, again and again. The
[first measurement](recovery-points.md#which-manager) had shown that once, and it passed for a start-up effect. A manager now yields only to a point whose ID sorts after its own last one.

## Stale tables

`status` reads points from the newest back only while some table is lacking in all of them, so a healthy cluster pays no request. Recording "omitted since" in each point would give the exact age,
but needs the previous point of another manager or series.
