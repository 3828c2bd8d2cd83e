# A partition deletion with a negative timestamp failed the restore

**Found.** By an independent tester of data types and schemas. One `DELETE ... USING TIMESTAMP -5` failed the whole restore, or
left a table that could not be read.

**Cause.** The encoding of Data.db uses the sign bit of the timestamp as the flag for "no deletion". Cassandra writes such a
timestamp and cannot read it. Memtable images and restored SSTables used the same encoding.

**Fix.** `EncodingDefects` replaces the deletion with a range deletion of all rows and a deletion of the static row, which can
have any timestamp. `PartitionDecoder` reads the negative timestamps in stored images and in SSTables that Cassandra has flushed,
and such an SSTable is rewritten instead of copied.

**Alternatives, cost and what remains.** Dropping the deletion after the merge would bring back older cells in another SSTable,
and clamping it to 0 would delete newer ones. A timestamp below -2^63 + 2^56 starts with the flag byte itself, so an SSTable of
Cassandra or an earlier image that has one stays unreadable.

**Test.** `EncodingDefectsTest.negativePartitionDeletionDeletesExactlyTheOlderCells` and
`storedNegativePartitionDeletionIsDecoded`, and `AlteredSchemaIT.deletionsThatCassandraCannotSerializeAreRestored`.
`EncodingDefectsTest.storedPartitionDeletionNearTheLowestTimestampIsDecoded` is the expected failure of the remainder.
