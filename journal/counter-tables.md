# Counters, views and a low `gc_grace_seconds` use the log

## Problem

These tables took a snapshot in every cut. One busy counter table set the time of a backup on 120 nodes, and each compaction of such a table was uploaded inside the
next backup. [An earlier entry](cut.md#counters-and-the-base-tables-of-views) had found the histories that go wrong, and had excluded the tables altogether.

## Counters

The log has each increment as a resolved shard. Shards merge idempotently, commutatively and associatively, but not across a deletion, and a cell's tombstone hides later
increments whatever their timestamps. So a counter table has a base exactly while it has no tombstone. For SSTables the statistics say so. The question was the memtable.

| Option | Verdict |
| --- | --- |
| Decode each counter update in the log reader, report a deletion as a skipped update, and let the image writer report those that precede the log | The first plan. It is exact by construction, but the cut learns of the deletion after it has answered, so a backup repeats and a point fails. A sealed log may skip no update, which needs a rule of its own |
| `Memtable.getMinLocalDeletionTime` | Useless: an update without a deletion reports the encoding's epoch, September 2015, so every memtable seems to have one |
| The memtable's `EncodingStats`, whose merge ignores that epoch (chosen) | One read for each memtable and cut. The statistics are updated before the write is acknowledged |
| Merge a partition's records by timestamp, and keep tables with deletions | Repairs only row and partition deletions. The node's own result depends on which files it has compacted |

Cassandra calls these statistics a hint for the encoding, so I read every constructor of `PartitionUpdate`. Statements, read repairs and streams collect them from the content, and hints and
replicas receive them with the update. Only `fullPartitionDelete` and `singleRowUpdate` omit them, and Cassandra uses those for system tables and indexes alone. A trigger could call them
for a counter table; the flush then ends the generation. A memtable class from outside Cassandra counts as having a tombstone. `SlotScanIT` has each kind of deletion, on all three memtables.

A deletion that is logged before a cut and not yet applied is in that cut's log. It is concurrent with the backup, and the restored value is one that Cassandra could also reach.

## Base tables of views

A repair or bulk load applies its rows to such a table without the log, and then flushes.

| Option | Verdict |
| --- | --- |
| Poll `StreamManager` at each cut | Misses a stream between two cuts, and a failed one, whose task goes on after the stream has left the manager |
| Replace the table's stream manager by reflection | Exact, but puts plugin code into the stream's path, and still misses the streams that precede the plugin |
| Let the flushes during a stream join the base | Would cost a memtable instead of a base. But the repair ends before that flush, and coverage then counts on rows that a cut lacks. Not built |
| Listen for prepared sessions, and read their tasks (chosen) | The event precedes the session's first file. A task leaves its session when its rows are applied, and a failed session counts until no thread of the task's executor is busy |

Cassandra decides on the write path when the last file has arrived, and publishes a view after its listeners have run. Deciding at the stream's start therefore has a race with
`CREATE MATERIALIZED VIEW`. A generation instead records that it has seen such a stream and that it has seen a view, and ends at the second, in either order.

No command reads the rows of a view, except `download` of one that Cassandra can no longer create. So a snapshot has only its size, for the restore's estimate. The manager learns
of a rejected view after the cut, and repeats the snapshots with its rows. Remembering that across backups would save a round of a backup that is `incomplete` anyway.

## `gc_grace_seconds`

The age limit of a base covered tombstones that follow it. [The purge rule](purged-tombstone-hides-write.md) has covered those since, so the limit and the minimum of 600 s are gone. Two things made that pay:

- The rule dated an expired cell by its write, which with a grace of 0 makes every flush purgeable. A second history by the time of expiry keeps the bound a TTL behind, also where compaction mixes old and new rows.
- A node that purges what was written after its base fails the manager's check by its own answer, and that discards the bases of all purging nodes and repeats their cuts. On 120 nodes, some
  node compacts between any two points. The node now asks itself first, and only takes its own new base.

A table with deletions and no grace thus gains nothing over a snapshot. Renewing ahead of its purges would never stop, so below 10 minutes no base is renewed for that.
Raising `gc_grace_seconds` still starts a generation. Soundness no longer needs it, but it drops the bound of a deliberate purge, and it is the one way to ask for a new base.

## Measurement

Two nodes with two replicas and paused renewals. After a backup, 1% of the rows were written again, and each node flushed and ran a major compaction. The figures are the bytes that the
repository gained until the end of the next backup, in one run on a loaded machine.

| Table | 0.3.0 | Now |
| --- | --- | --- |
| 5,000 rows of 2 KB, for comparison | 208,628 | 207,630 |
| 30,000 counters | 1,934,736 | 13,427 |
| The 5,000 rows, with a view | 40,982,705 | 211,712 |
| The 5,000 rows, with a TTL of a day and no grace | 20,621,255 | 213,749 |
