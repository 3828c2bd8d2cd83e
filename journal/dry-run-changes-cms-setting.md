# A dry run changes a setting of Cassandra

**Found by** an independent tester of the interfaces.

**Trigger.** `restore --dry-run`.

**Effect.** It lowers `cms_commit_retry_initial_delay` for 30 s.

**Cause,** from reading the code. `TableInspector` calls `ForwardedCommits.shortenBackoff` for every inspection, also that of a
plan. A plan inspects the nodes only if it would fill an existing table.

**Fix.** Only the inspections with which a running restore waits for an epoch lower it.

**Test.** `RestoredSchemaStateIT.dryRunChangesNoSettingOfCassandra`.
