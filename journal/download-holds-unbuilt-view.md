# A download holds a half-built view

**Found by** an independent tester of the operator's tools.

**Trigger.** `download` of a backup from during a view's build.

**Effect.** The loaded view lacks rows, without a warning.

**Cause,** from reading the code. `BackupDownloader` writes a view's SSTables whatever the state of its build, and an import
derives no view rows.

**Fix.** A download also writes `views.cql`, which drops each view and creates it again. It is the last step of loading, so Cassandra
builds the views from the loaded rows. Moving the views out of `schema.cql` was rejected: programs that import every directory would fail.
They get a warning that names the script.

**Remainder.** Cassandra cannot create a `SELECT *` view on a table that has gained a static column, or a view whose key has gained a `duration`.
For those, a warning names `restore`, which writes the view's rows itself.

**Test.** `RestoredSchemaStateIT.downloadBuildsAViewFromItsLoadedTable`.

**Expected to fail:** `RestoreCommandsIT.downloadHasAllRowsOfAViewThatCannotBeCreatedAgain`.
