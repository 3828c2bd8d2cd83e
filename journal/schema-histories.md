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
| The source's view holds rows that its base table does not | Cassandra's | See below |

## The run of 300

Seeds 1 to 300 ran in twelve backups of 25. In 296 everything matched. In seeds 11, 48, 58 and 70, every base table
matched and the restored view lacked one or two of the source's rows. Our first guess was a race in the source's view
build, but the same number of rows differed in each seed on another machine. None of the six has a base row in the
source itself; in seed 48, two of them have the same base key. We did not trace how Cassandra leaves them. The comparison
now accepts a missing view row only if the source's own base table has no row with those cells, and those four seeds pass.

All 300 seeds were run again on commit c5dfe39, with the corrected comparison, and passed.
