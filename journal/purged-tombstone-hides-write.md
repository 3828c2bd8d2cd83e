# A purged tombstone hid a later write

Found by an independent review of the promises. An independent tester of data types found the form with `cdc = true`.

A base holds a tombstone, the node purges it, and a client writes the key again with an older timestamp. The cluster returned 100 rows,
and the restore none. [An earlier entry](cut.md) saw this and weakened the promise. Only imports were checked, and a bulk load into a `cdc` table
takes the write path.

## Fix

`PurgedTombstones` keeps an upper bound of the timestamps that a table's compactions may have purged. The generation ends if any of these reaches down to it:
a memtable, a flushed, streamed or imported SSTable, or an SSTable that was added while the compaction ran. Cassandra tracks the minimum timestamps,
so nothing is decoded, and their unit does not matter. A compaction counts from the moment at which reads use a part of its output.

That is not enough if a replica has purged the tombstone and missed the write: its base hides the other replicas' row. So each cut reports the
bound for the bases that are older than a purge. `PurgeCheck` asks every saved node whether it has had such a write during the base's life.
Unless all deny it, the agents discard those bases and the snapshots are repeated.

| Bound for a compaction's input | Result |
| --- | --- |
| Its maximum timestamp, if it has a tombstone: the former rule for imports | Not built. Consecutive memtables of a busy table overlap by milliseconds, so nearly every compaction would end the generation |
| The same, only if a tombstone has passed `gc_grace_seconds` | Not built. Leveled compaction mixes old tombstones with the newest rows |
| `now - gc_grace_seconds` | Wrong for a deletion that is dated in the future |
| Also no more than the maximum timestamp of the flushed and added SSTables whose tombstones have passed it (chosen) | `TombstoneHistory`. `nodetool forcecompact` takes the first rule, as does a compaction that no plugin saw |

One inference remains. Statistics do not say when a cell with a TTL was written, and `minLocalDeletionTime - maxTTL` makes every flush with a long TTL and a null look purgeable.
So a flushed cell counts as written no earlier than its memtable's start or the lowest timestamp of the flush. That is too late only for a cell with a TTL that was dated in the future
and reached the replica by a hint or a read repair. Its purge can then go unnoticed for as long as it was dated ahead.

A write that is acknowledged while some replica still has the tombstone is superseded, as in a plain snapshot.

## Cost

A table that purges tombstones takes a new base after a repair or a read repair of old rows. So do its bases on other nodes, also after a node has lost its history in a crash.
Until the base is stored, points omit the table if it is large. A backup with such bases makes one more call to each node. None of this was measured.

## Tests

`BaseValidityIT`, `TimestampHistoriesTest`. No test stops a compaction halfway.
For the remaining inference, `TimestampHistoriesTest.writeTimeOfAFutureDatedCellFromAHintIsALowerBound` is expected to fail. It checks only the bound:
a table with a base has a `gc_grace_seconds` of at least 10 minutes, for which a cluster test would have to wait.
