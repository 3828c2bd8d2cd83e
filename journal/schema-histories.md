# Random schema histories

## Method

`SchemaHistoryIT` gives each seed a keyspace and ten random changes, each after a few writes: five before the backup, two
between the snapshots of its two replicas, two between the last of them and the barrier, and one afterwards. Names come
from small pools, so columns, tables and indexes are often created again after a drop. The restored cluster is compared
with what the source answered at the barrier: schema rows, `DESCRIBE`, values, write times, TTLs, view rows and index
lookups. The comparison is repeated after a crash and a major compaction. Rows written during the backup may be absent,
but not different.

The phases need no hook in the product. A node's snapshot waits until its agent is started, and the barrier waits for a
third node that holds no data. Many histories share one backup and one restore: 25 took 208 s on a loaded machine.

```
mvn verify -Dtest=NONE -Dit.test=SchemaHistoryIT -Dschemafence.history.count=25 -Dschemafence.history.firstSeed=1
```

## What it found

| Finding | Whose | Result |
| --- | --- | --- |
| A `SELECT *` view whose base table later gained a static column could not be created (seed 16) | Ours | Fixed, and kept in `every-feature.cql` |
| The fix put that view and its table in one log entry, which the node could not apply | Ours | Fixed, and kept in `LiveRestoreIT`; see [bulk-schema-creation](bulk-schema-creation.md) |
| `--dropped` restored the live table when no table of that name had been dropped | Ours | Now refused |
| One `TRUNCATE` made every node take a new snapshot after all changes, so the first runs tested no change between snapshots | The test's | Truncation during a backup has its own backup and test |
| A flush fails when compression is turned on for a table with unflushed rows | Cassandra's | The generator flushes first |
| A flush fails for a table with SAI after a user type in its key gains a field | Cassandra's | The generator uses a legacy index there |
| The source's view seemed to hold rows that its base table did not | The test's | See below |

## The run of 300

Seeds 1 to 300 ran in twelve backups of 25. In 296 everything matched. In seeds 11, 48, 58 and 70, every base table
matched and the restored view lacked one or two of the source's rows. None of the six had a base row in the source. We
guessed a race in the source's view build, and then some other defect of Cassandra, and made the comparison accept such
rows. All 300 passed that way on c5dfe39. Both guesses were wrong.

## The view rows came from the test's read time

The statements of the four seeds gave the same six rows on two nodes with no plugin, agent or backup. Each was the old
view entry of a base row whose view key had been updated. Two statements reproduce it on one node, with a view whose key
is `(b, p)`:

```sql
INSERT INTO t (p, b) VALUES (1, 1);
INSERT INTO t (p, b) VALUES (1, 2);
```

| `now_in_seconds` of the read | Values of `b` in the view, before and after a flush |
| --- | --- |
| Not set | 2 |
| One minute ago | 1 and 2 |

The test sent one fixed `now_in_seconds` with every read, so that TTLs were comparable, and took it when its class was
loaded, before the writes. Cassandra removes an old view entry with a liveness marker that expires at the time of the
update, and `BTreeRow.purge` skips a row that has no deletion at the read's time. So an ordinary client never saw those
rows, and the restored view was right.

The read time is now 12 hours ahead, which is after every write and before the 24-hour TTL. The comparison again accepts
no missing view row. Seeds 1 to 100, which include all four, pass on a24f136.
