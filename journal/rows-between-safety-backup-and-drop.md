# `--replace` lost rows that arrived between the safety backup and the drop

## Symptom

A review of the code found it, and an independent tester of restores reproduced it: 100 rows of a `nodetool import` in
`creating_schema` were in neither the table nor the safety backup.

## Cause

The write block was last confirmed at the end of the backup, and the drops take about a second each. A manager that resumed
after the first drop confirmed nothing.

## Fix

- `DropGuard` compares the nodes' block IDs directly before each drop, or each batch of a bulk entry. They change with a
  restart, an import or a stream.
- After a change, and always in a successor, the undropped tables are backed up again. After the first drop, that is an
  additional backup, which a warning names.
- From that last comparison on, an import or stream that adds an SSTable to the table fails, so it is not acknowledged.
- A plugin that starts under a block assumes that the last comparison is past, unless its node is joining.
- A stream into a table with a view or CDC uses the write path and adds no SSTable. The end of its session now changes the
  block ID too. No test covers this.

Failing the restore after a change was rejected, because a restore must survive the restart of a node.

## Cost

Two calls to each node and a wait for schema agreement for each dropped table. A restart during the drops prolongs the write
block by a backup. If no quorum can be blocked for five minutes, the undropped tables fail and keep their rows.

## Remainder

The comparison and the drop are two calls. If the manager pauses between them, a replica can restart and accept an import before its plugin is attached, or
a stream through the write path can end, unnoticed. Cassandra offers no way to make the drop conditional on other nodes'
data.

## Test

`InterruptedDropsIT.rowsImportedAfterTheFirstDropAreSavedBeforeTheNext`, with and without a successor, and
`importFailsBetweenTheLastCheckOfATableAndItsDrop`. `WriteBlockScopeIT.importIntoABlockedTableFailsAfterARestart` shows the
restart, and its last assertion is the expected failure of the remainder.
