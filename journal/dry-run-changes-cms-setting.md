# A dry run changes a setting of Cassandra (open)

**Found by** an independent tester of the interfaces.

**Trigger.** `restore --dry-run`.

**Effect.** It lowers `cms_commit_retry_initial_delay` for 30 s.

**Cause,** from reading the code. `TableInspector` calls `ForwardedCommits.shortenBackoff` for every inspection, also that of a
plan. The tester saw it on 0.2.0; three runs of a new script on 0.3.0 did not show it, although the call remains.

**Not fixed,** and no fix was tried. Workaround: nothing is needed.

**Test.** None yet.
