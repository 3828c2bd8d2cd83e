# A view that was created while a node was pending kept deleted rows

## Symptom

A review of the code found it, and an independent tester of restores reproduced it: 67 of 300 deleted rows returned from the
view at `ONE`.

## Cause

Read repair copied a view row to the replica that is paired with the pending node. That node lacked the base row, so it
derived no view tombstone from the deletion. The fill streamed only to the pending node, and the paired replica can be any
node.

## Fix

If a filled table has views, every replica streams them from the other replicas of its ranges before the node counts as
filled (`ViewSync`). Those hold the tombstones. A replica that is unavailable then becomes pending, so its return repeats the
exchange.

Rejecting `CREATE MATERIALIZED VIEW` was ruled out, because schema changes are never blocked.

## Cost

Each node receives a copy of those views from each other replica. Tables without views cost one read of the schema.

## Test

`ViewRestoreIT.viewThatAClientCreatesWhileANodeIsPendingKeepsNoDeletedRowAfterTheFill`.
