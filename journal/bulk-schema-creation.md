# Creating thousands of tables

## Problem

An earlier spike put 9,000 `CREATE TABLE` statements at over 45 minutes: each is a log entry, and each entry flushes system
tables and walks the whole schema on every node. One `ForceSnapshot` entry took 535 s on a stock node, but it replaces all
metadata, and the JMX operation that commits one reverts whatever happened since the metadata was read.

## Why ours cannot revert a change

The JMX operation is unsafe only because it gives the metadata a new epoch. Cassandra appends an entry at the epoch that its
result carries, with a Paxos `INSERT IF NOT EXISTS`. We derive the metadata from that of epoch `n`, with Cassandra's own
statement classes and `AlterSchema`, and leave it at `n + 1`. If anything else was committed, that position is taken, the
insert fails, and we derive it again. `LiveRestoreIT` adds columns through another node throughout such a restore, and
finds every acknowledged one after a crash.

## What went wrong anyway

That proof was right, and not enough. Cassandra treats a snapshot entry differently in three more ways.

1. **It is not written to the local log.** A CMS member answers a commit with the local entries that the requester lacks.
   With a gap it threw instead, and the concurrent client's `ALTER TABLE` failed in the first run of the test above. The
   plugin now writes our entries, and those that they skip, to each member's local log.
2. **A node applies it as one difference.** A new table together with its view fails in `ViewManager`, and the restore
   hung. A lagging node can meet the same difference by skipping another client's entries. So an entry is used only if
   every view, or its base table, is older than an epoch that all nodes have confirmed.
3. **It goes through serializers that lose data.** A masked column cannot be read back, which would stop every other node.
   Each keyspace is serialized, read back and compared first.

In the last two cases, with Accord tables, and during range movements, the restore commits ordinary statements. Tables
with masks or constraints are created last, so that the others still go in bulk; all marks are then removed one by one.

## Figures

Whole `restore` commands of empty tables into one stock node (4 JVM processors) on an otherwise idle 8-core machine, with
the code of commit c8ba029. Each variant changes one constant: `MIN_BULK_STATEMENT_COUNT` or `MeterCapacity.MAX_TABLE_COUNT`.

| Variant | 1,000 tables | 9,000 tables |
| --- | --- | --- |
| One statement per entry | 199 s (1 run) | Not run |
| Bulk entries | 33.0 s, 32.6 s | 519 s (1 run) |
| Bulk entries, meter array enlarged first | 20.7 s, 20.1 s | 209 s (1 run) |

On benchmark nodes, which register no table MBeans, 9,000 tables took 59 s into one node and 124 s into three CMS members
sharing that machine (one run each).

Cassandra copies an array of all meter rates for each of a table's 46 meters. The plugin enlarges it once, by reflection,
under Cassandra's own lock.

Of the 209 s, the checks took 7 s, creation 192 s and removing the marks 8 s. What is left is Cassandra's single log
follower thread constructing tables. In a profile of 1,000 tables on a node without table MBeans, that was 77% of the
thread's samples, and 61% of it was metrics. Its list of meters is still copied for each new one; replacing that `static
final` field in a production node was rejected. This thread is the roofline.

The same profile had more samples in our own thread (533) than in the follower (409), and the two ran in turn: 304 applying
statements to the draft, twice, and 50 reading the last entry back to catch up. So the checks now run three batches at a
time, one batch is parsed while another is applied, a member catches up once, and marks are removed in larger batches.
These four were not timed one by one. On a loaded machine before them, the checks of 1,000 tables took 5.2 s and removing
the marks 3.7 s; in the runs above, 2.1 to 2.8 s and about 1 s. Removing all marks in one entry came after those runs.

[Creating 9,000 tables on 120 nodes](schema-creation-at-scale.md) has the costs that grow with the ring, and today's figures.

## Sharing the log

Back-to-back batches starve other clients. Four nodes, three CMS members, 1,000 tables, and one `ALTER TABLE` a second, on a
loaded machine, one run each:

| Batches | Restore | Other client's statements |
| --- | --- | --- |
| About 150 tables, two in flight | 30 s | 1 of 10 timed out; slowest 11.8 s |
| 100 tables, each after all nodes have applied the last | 39 s | 0 of 15 failed; slowest 4.1 s |

The second is used if the target has any table that the restore does not concern, and the first otherwise.

## Bulk entries only where no other table exists

The round trip of point 3 compared definitions, and a definition does not show everything. A `CHECK balance >= 0` keeps
its text but loses its parsed constant (CASSANDRA-21818), so restoring ten tables made a node reject valid writes to
an eleventh with "Invalid comparison with null". Any such check can only find the losses that we have thought of. So the plugin
now commits a bulk entry only if every user table of the metadata that the entry succeeds belongs to the restore, which
is atomic with the commit. A constraint rules bulk entries out there too. This replaces the batches of 100 above.

That makes a restore into a live cluster a stream of ordinary statements, and those hurt other clients in a way that our
tuned nodes had hidden. A node outside the CMS forwards a statement to a member. If the member loses the race for the
epoch, it sleeps a random 0 to 10 s (`cms_commit_retry_initial_delay` is 5 s, doubled), and the statement times out at 10 s.
Test nodes set that delay to 200 ms.

Four stock nodes, three of them CMS members, restoring 100 tables while the fourth adds a column half a second after
each previous one. One run each, on a machine with other load:

| Variant | Restore | Other client's statements | Slowest |
| --- | --- | --- | --- |
| Each member's forwarded commits finish before our next request | 222 s | 44, half of them over 4 s | 10.2 s |
| That, and each member's delay lowered to 50 ms during the restore | 94 s | 70, half of them under 0.9 s | 1.9 s |

The first guess was that yielding would do, since a race should be as short as one Paxos round. It is not: a member tells
the others of its entry only after it has applied it, which includes flushes, so for most of the time they propose an
epoch that is taken. Replicating our entries early would shrink that window but not close it, and was not built.
The delay is a setting that Cassandra lets operators change at run time. The plugin puts it back 30 s after the restore's last call.

The price is speed: about a second per table in that run, for its creation and the removal of its mark.
