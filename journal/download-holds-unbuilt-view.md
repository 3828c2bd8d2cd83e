# A download holds a half-built view

**Found by** an independent tester of the operator's tools.

**Trigger.** `download` of a backup from during a view's build.

**Effect.** The loaded view lacks rows, without a warning.

**Cause,** from reading the code. `BackupDownloader` writes a view's SSTables whatever the state of its build, and an import
derives no view rows.

**Fix.** A download also writes `views.cql`, which drops each view and creates it again. It is the last step of loading, so Cassandra
builds the views from the loaded rows. Moving the views out of `schema.cql` was rejected: programs that import every directory would fail.
They get a warning that names the script.

**Second fix.** At first, the views that Cassandra cannot create on the loaded table only got a warning. For a `SELECT *` view on a table that has gained a
static column, `views.cql` now lists the columns. The cost is that this view does not get the columns that are added later.
A view whose key has gained a `duration` cannot be created at all, so the download is refused unless it excludes the view.

A tester also found that a download of only a view had no definition in `schema.cql`, which renders views with their tables.
A selected view now brings its base table.

**Test.** `RestoredSchemaStateIT.downloadBuildsAViewFromItsLoadedTable`, `RestoreCommandsIT.downloadHasAllRowsOfAViewThatCannotBeCreatedAgain`,
`AlteredSchemaIT.typesThatGainedCollectionsAndDurationsAreRestored` and `TableSelectionIT.downloadOfAViewHasItsDefinitionAndItsBaseTable`.
