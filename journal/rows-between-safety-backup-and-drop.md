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
  block ID too.

Failing the restore after a change was rejected, because a restore must survive the restart of a node.

## Cost

Two calls to each node and a wait for schema agreement for each dropped table. A restart during the drops prolongs the write
block by a backup. If no quorum can be blocked for five minutes, the undropped tables fail and keep their rows.

## Between the comparison and the drop

They are two calls, with a read of the catalog in between, and a failed drop was retried without a new comparison. So a slow store, a paused manager or the
restart of the only CMS member gave a replica time to restart and accept an import before its plugin was attached. A bulk load through the write path needed no delay at all.

- The comparison starts a lease of 4 s on each node, on that node's clock and before any block ID is read. The committing node rejects the drop without a lease,
  also when Cassandra retries the commit. The manager then compares again. A timeout in the manager was rejected, because its request can be delayed too.
- A bulk load that runs during the comparison changes the block ID, and a later one fails. Other streams go on: they carry only what other replicas hold.

Cost: if two calls to each node and the read of the catalog take over 4 s in 30 attempts in a row, the undropped tables fail and keep their rows.

## Remainder

The lease is checked just before the commit. If the committing node pauses after that check, or the commit is slow, a replica can still restart and accept an import
before it applies the drop. Cassandra offers no way to make the drop conditional on other nodes' data, nor to refuse an import without the plugin.

## Test

`InterruptedDropsIT.rowsImportedAfterTheFirstDropAreSavedBeforeTheNext`, with and without a successor,
`importFailsBetweenTheLastCheckOfATableAndItsDrop`, `bulkLoadFailsBetweenTheLastCheckOfATableAndItsDrop` and `dropIsRejectedOnceItsLastCheckHasExpired`.
Only `RestoreSimulationTest.delayedDropLosesNoRowThatARestartedNodeImported` has the whole sequence with a restart, and no test has a bulk load that runs during the comparison.
The last assertion of `WriteBlockScopeIT.importIntoABlockedTableFailsAfterARestart` is the expected failure of the remainder.
