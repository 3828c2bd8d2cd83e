# A scrub that discarded rows left no gap

Found by a review of the documented limits; an independent tester of topology changes reproduced it.

After `nodetool scrub` of a corrupt SSTable, a `restorable` backup had 353 of 2,000 rows.

## Cause

Every rewrite by Cassandra was taken to keep its rows.

## Fix

A scrub purges nothing, so `ScrubMonitor` reports `files_lost` if its output has fewer partitions or rows. For scrubs without the
plugin, the inventory records partition counts: a smaller copy is accepted only where a `cleanup` inside Cassandra can have made it.

Still open: an online scrub before the plugin is attached, of a streamed file, of one with tokens that the node does not own, or
beside a compaction. It leaves what a `cleanup` or compaction leaves, and reporting those would make ordinary operations a loss.

## Cost

A scrub that only removes rows whose columns were all dropped also reports a loss.

## Tests

`InheritedGapIT`, `TableInventoryTest`.
