# A collection with a non-ASCII name failed the restore

**Found.** By an independent tester of data types and schemas. A table whose only collection is `"étiquettes"` failed with a
`NullPointerException`, or with "Cannot read a temporary file".

**Cause.** Cassandra sorts such a name before its lower bound of multi-cell columns, so `Columns.hasComplex()` is false and its
row merger has no buffer for them.

**Fix.** The inputs of a merge declare that lower bound as one more column (`EncodingDefects.getMergeColumns`). The message about
temporary files now has its cause. Stored backups gain too.

**Alternatives, cost and what remains.** None for other tables. Cassandra's own merges of such a table fail in the same way,
before and after a restore.

**Test.** `EncodingDefectsTest.mergesTheOnlyCollectionIfItsNameIsNotAscii`.
