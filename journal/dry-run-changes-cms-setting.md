# A dry run changes a setting of Cassandra (open)

**Found by** an independent tester of the interfaces.

**Trigger.** `restore --dry-run`.

**Effect.** It lowers `cms_commit_retry_initial_delay` for 30 s.

**Cause,** from reading the code. `TableInspector` calls `ForwardedCommits.shortenBackoff` for every inspection, also that of a
plan.

**Not fixed,** and no fix was tried. Workaround: nothing is needed.

**Test.** None yet.
