# A backup during a slow TRUNCATE lacked the rows that it spared

Found by an independent tester of faults under load. 100 rows were written while a `TRUNCATE` took its automatic snapshot. The cluster kept them,
and a backup that was requested next saved the table as empty.

`TruncationCheck` took a record that changed after the request for a truncation that happened after it. Cassandra truncates at its flush, and writes the record last.

Comparing the record's time with the request, as first suggested, is not enough: Cassandra reads that time after the flush has ended, and spares the writes
since its start. The record also has the commit log position of that start. A table is now saved as empty only if, on each node, that position
follows the one in the node's first state, or the table has no data. Otherwise the snapshots are repeated.

Cost: one more round of snapshots in that case, and always with a plugin of 0.2.0. Test: `TruncationIT.truncationThatIsFlushingAtTheRequestSparesLaterRows`,
which stalls the flush itself.
