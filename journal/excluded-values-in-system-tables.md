# Values of an excluded table were saved in system tables

Found by an independent tester of the operator's tools. A backup held 1,545 of an excluded table's 20,000 values in
`system_distributed.compression_dictionaries`, and a traced value in `system_traces.sessions`.

Cause: globs treated these tables like any other.

Fix: with any glob, snapshots, the log and downloads omit them, unless an include glob names their keyspace (`TableSelection.selectsRows`).
No restore reads them: a table's dictionary is saved with that table. `matches` is unchanged, so stored backups still download whole. They keep the values until they expire.

Cost: such a backup has no traces, even of its own tables.

Tests: `TableSelectionIT.backupThatExcludesATableHoldsNoTraces`, and `TableSelectionTest`.
