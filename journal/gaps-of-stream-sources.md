# A stream did not pass its source's gap on

Found by an independent tester of topology changes.

After the decommission of a node with `repaired_data_missing` or `crashed`, `restorable` backups had 653 and 797 of 1,000 rows.
By reading, the same held for a source without a plugin, one that awaited a restore's fill, and one that was repaired during a join.

## Cause

The source published one flag, which left out repaired data, and which it cleared when it left the ring or was repaired. The receiver
read it up to a second later, and took an absent flag for no gap.

## Fix

A source publishes the last epoch at which each keyspace had a gap. The receiver counts only if that precedes the operation's
`PREPARE` entry, so the time of reading no longer matters. No state within 10 s means a gap. The gap dates from the entry that moves the reads.
A ledger of an earlier version gets a gap in each table that is older than the last change of the ring.

Rejected: a verdict that the source publishes for each operation, since a decommissioned node stops its gossip too soon; and one flag
for the node, with which one unrepaired keyspace would spread to all.

## Cost

A repair after streams from a node without the plugin. Up to about 2 KB of gossip state for each node. A loss on the source in the
last seconds of a stream, before gossip has carried it, is still not passed on.

## Tests

`InheritedGapIT`, `GapLedgerTest`. The pending fill has no test.

## Still open

The receiver accepts a state from the start of the stream, so it misses a loss that gossip has not carried yet. It would have to wait for one from after the stream.
A decommissioned source need not publish that, and each timeout costs a repair, so it was not built.
`GapLedgerTest.lossAfterTheSourcesLastPublishedStateIsPassedOn` is expected to fail.
