# A partition key of CompositeType was never restorable

**Found.** By an independent tester of data types and schemas. With one key column of `'CompositeType(Int32Type,UTF8Type)'`, every
backup was `incomplete` with `header_mismatch`.

**Cause.** A file's header cannot tell that column from two key columns, and the check compared the two with the one.

**Fix.** The saved definition lists the components of such a column, and `HeaderCheck` compares those.

**Alternatives, cost and what remains.** Changing the saved headers would not have reached the files that backups reuse. Earlier
backups of such a table keep their status.

**Test.** `AlteredSchemaIT.singleCompositePartitionKeyIsRestored`.
