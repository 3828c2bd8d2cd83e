# A join after a removal without new replicas opened no gap

Found by an independent tester of topology changes.

With three nodes and three replicas, `removenode --force` and a bootstrap gave a `restorable` backup with 528 of 1,000 rows.

## Cause

The removal's event had only the ranges that gained a replica, so none. The join then streamed from any replica.

## Fix

`RangeMovement` records the ranges that lose a replica and gain none, also for `decommission --force`. A node that gains a range
which no replica gives up inherits all earlier events of that range.

## Cost

The new node needs a repair.

## Tests

`InheritedGapIT`.
