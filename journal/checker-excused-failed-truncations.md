# A failed `TRUNCATE` disabled the campaigns' row checks

**Found by** an independent reader of the tests.

**How it showed.** After a failed `TRUNCATE`, the checker accepted any missing row of that table for the rest of the run, and any value that had been
superseded until 60 s after the statement. That included a statement that Cassandra had refused because a node was down.

**Cause.** The client's history does not say which nodes applied a failed statement, or when.

**Fix.** `FailedTruncations` takes that from the source: each node logs its `truncatedAt` before it discards anything. A statement that no node applied
excuses nothing. Another excuses only the loss of mutations that began before the last node applied it. Reading the source's rows was rejected, because
the audit runs after further writes and drops. So were the truncation records, which a drop deletes.

**Left.** For a statement that some node applied, the checker does not work out which replicas held a row.

**Runs.** Two short campaigns with seed 7 had no failed truncation. So two more truncated at each fault, which gave four, and no violation of the stricter rules.
One of those runs failed by the unchanged rule for acknowledged statements: just after its restart, one node alone applied a `TRUNCATE`, and Cassandra acknowledged it.
The other two logged no truncation, and the backup had their four rows. The checker still assumes that an acknowledged statement reached every node.
The campaigns truncate that table only once all nodes are live, but their temporary tables at any time.

**Tests.** `TableCheckerTest.failedTruncationExcusesOnlyWhatANodeHasDiscarded` and `failedTruncationThatNoNodeAppliedExcusesNoEarlierDeletion` plant a missing row, a stale value and a deleted one.
