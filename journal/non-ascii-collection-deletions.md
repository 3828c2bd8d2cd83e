# Deleted elements of a collection with a non-ASCII name returned

**Found.** By an independent tester of data types and schemas. A restore from the log returned overwritten and deleted elements of
`"étiquettes"`.

**Cause.** `Row.hasComplexDeletion()` starts at the same [lower bound](non-ascii-collection-merge.md), so Cassandra's serializer
omits the collection's deletion. The memtable has it, and the commit log does not.

**Fix.** Such a table has no base, with the cause `column_name`. Memtable images, temporary files and restored SSTables use the
same serializer, so `EncodingDefects` makes it write the deletion there.

**Alternatives, cost and what remains.** The table is saved by a snapshot each time, and recovery points omit it like other tables
that fall back.

**Stored backups.** The logs and memtable images of 0.2.0 lack the deletions, and nothing can add them. `OmittedDeletions` finds a table with such a column
that has log records after its base, or an image without `keeps_non_ascii_deletions`. Its download is refused, and so is its restore without `--allow-incomplete`.
The cost is that this happens even if no element was deleted. The backup's stored status stays `restorable`.

**Test.** `EncodingDefectsTest.tableWithNonAsciiCollectionNameHasNoBase`, `OmittedDeletionsTest`, and
`AlteredSchemaIT.deletionsThatCassandraCannotSerializeAreRestored`.
