# An SAI index created during an import lacks the restored rows

## Symptom

An independent tester of the operator's tools created an index while the import's own index build was queued. The restore
completed, and the index returned 0 of 600 rows.

## Cause

`SstableImport` fixes the set of indexes before it waits, and the new index's own build sees an empty table.

## Fix

Open, and not attempted. After `addSSTables`, each current index that lacks those SSTables should be built. An operator can
run `nodetool rebuild_index`.
