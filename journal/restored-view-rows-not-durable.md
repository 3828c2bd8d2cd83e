# A crash in `finishing` lost the restored view rows

## Symptom

An independent tester of restores killed a node with a direct I/O commit log in `finishing`. The restore completed, and that
node had 0 of 5,000 view rows.

## Cause

View rows were only in memtables and the unsynced commit log, while the view was durably marked as built.

## Fix

Once every node has finished writing, `ViewLoader` has each flush its views. A flush at the end of a node's own work would
miss the rows that other nodes send later. The attempt is repeated if a node's process start time has changed.

## Cost

One flush of each view, and two reads of the nodes' states.

## Test

`ReplicaStateAfterRestoreIT.viewRowsAreFlushedOnEveryReplicaWhenTheRestoreCompletes`.
