# A join that streamed from any replica opened no gap

Found by a review of the documented limits; an independent tester of topology changes reproduced it.

After a join with `cassandra.consistent.rangemovement=false`, a `restorable` backup had 1,784 of 2,000 rows.

## Cause

The analysis assumed that each range came from the replica that gave it up. The metadata log does not record the flag.

## Fix

`RangeMovement` applies the conditions of Cassandra's `RangeStreamer`: the flag, a source for every range, and as many nodes as
replicas. If the join ran in a process without the plugin, that process's end opens a gap.

## Cost

A repair after such a join.

## Tests

`InheritedGapIT` for the flag. Too few nodes in two datacenters has no test.
