# A snapshot took 20 s during a repair and a drop

**Found** once, in the [measurements of continuous backup](continuous-measurements.md), on a saturated disk and without a thread dump. No delay of the drop was observed.
A backup may be slow, so the question was only whether a waiting snapshot delays a drop. We found no way for it to. The cause of the 20 s is still unknown.

In 6.0-alpha2, `Keyspace.dropCf` and the metadata log's listeners wait for the following.

| The drop waits for | A snapshot |
| --- | --- |
| Open reads of the table | Ends its read around each disk operation and each pause (`MemtableGuard`) |
| Open writes | Opens none. Its own barrier delays no other |
| Flushes | Captures memtables in place. Only a raw schema dump flushes, and only the schema tables |
| The monitor of `TableGenerations` | Holds it only for lookups in memory |

A snapshot does wait for a table's monitor, which Cassandra holds while it stops the table's compactions, as for a truncation or an incremental repair.
The drop of that table or another one completes meanwhile.

**Tests.** `SnapshotIT.dropsCompleteWhileSnapshotWaitsForTheMonitorOfATable`, and `schemaChangesAndMemoryReclamationCompleteWhileCaptureIsStalled` for a stalled disk.
Both pass without a change.
