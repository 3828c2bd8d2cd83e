# The undo of a `TRUNCATE` doubled counters on a replica that had missed it

## Symptom

An independent tester of restores killed a node, ran a `TRUNCATE` that timed out, and restored the table. After the node's
fill, every counter was doubled.

## Cause

Only reachable nodes were asked whether the existing table was empty. The fill added the restored counter shards to the old
ones. In other tables, the old deletions would hide restored rows.

## Fix

A restore into an existing table is refused unless every present and future replica has confirmed that it is empty. The
refusal names `--replace`, whose new table ID has no old rows. Refusing only counter tables was rejected because of the
deletions.

## Cost

With a replica or its agent down, or a node joining, the undo of a `TRUNCATE` needs `--replace`. A node that fails after the
check is still filled later.

## Test

`ReplicaStateAfterRestoreIT.existingTableIsRefusedWhileAReplicaCannotConfirmThatItIsEmpty`.
`UnreachableNodeRestoreIT.backupDoesNotCountAPendingNodeUntilItIsFilled` relied on the unsafe restore. It now kills the agent
after the check, and has the same assertions.
