# A crash replayed old deletions over the rows of a restore

**Found by** an independent tester of the operator's tools. Clients deleted every row of a table with a short `gc_grace_seconds`, and compaction purged it. After a restore
into that table and a crash, it had 0 of 200 rows.

**Cause.** Cassandra replays each write that no SSTable's commit log intervals and no truncation record cover. The purge had removed those SSTables.

**Fix.** When the restore checks that the table is empty, `PurgedWrites` recycles the commit log if a remaining segment precedes the table's last flush, unless a truncation
covers that flush. Doing so at the import was rejected, because a crash before it would bring the deletions back. A refusal was rejected, because an `ALTER TABLE` after
a truncation can look like such a flush.

**Cost.** In that case the node flushes all tables once, as for a `DROP TABLE`.

**Test.** `RestoredSchemaStateIT.crashAfterAFillReplaysNoPurgedDeletion`.
