# An SAI index created during an import lacks the restored rows

## Symptom

An independent tester of the operator's tools created an index while the import's own index build was queued. The restore
completed, and the index returned 0 of 600 rows.

## Cause

`SstableImport` fixes the set of indexes before it waits, and the new index's own build sees an empty table.

## Fix

Once the SSTables are live, `ImportIndexBuilder` builds what each index of that moment lacks. An index that is created later sees
them itself. It first waits for the initial builds, because two builds of one index would write the same files. For that reason
it does not call `buildSSTableAttachedIndexesBlocking`, which reads the set of indexes again.

## Cost

An import waits for the initial builds of its table's SAI indexes.

## Test

`IndexDuringImportIT`.
