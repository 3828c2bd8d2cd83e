# An index name that another table had taken gave an internal error

**Found.** By an independent tester. The restore of a dropped table was refused with "Multiple entries with same key" after its
successor had taken the name of its index.

**Cause.** The validation applies each statement to its own table alone, and Cassandra has no message for the duplicate when the
tables are put together.

**Fix.** The planner compares index names, and names both tables and the remedies: drop that index, or use `--rename`.

**Alternatives, cost and what remains.** Renaming the index silently was rejected, because the restored schema would differ from
the saved one.

**Test.** `AlteredSchemaIT.indexNameOfAnotherTableIsRefusedWithTheRemedy`.
