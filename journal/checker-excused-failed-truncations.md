# A failed `TRUNCATE` disabled the campaigns' row checks

**Found by** an independent reader of the tests.

**How it showed.** After a failed `TRUNCATE`, the checker accepted any missing row of that table for the rest of the run, and any value that had been
superseded until 60 s after the statement. That included a statement that Cassandra had refused because a node was down.

**Cause.** The client's history does not say which nodes applied a failed statement, or when.

**Fix.** `FailedTruncations` takes that from the source: each node logs its `truncatedAt` before it discards anything. A statement that no node applied
excuses nothing. Another excuses only the loss of mutations that began before the last node applied it. Reading the source's rows was rejected, because
the audit runs after further writes and drops. So were the truncation records, which a drop deletes.

**Left.** For a statement that some node applied, the checker does not work out which replicas held a row.

**Tests.** `TableCheckerTest.failedTruncationExcusesOnlyWhatANodeHasDiscarded` and `failedTruncationThatNoNodeAppliedExcusesNoEarlierDeletion` plant a missing row, a stale value and a deleted one.
