# Stopped agents are reported as a lost CMS quorum

**Found by** an independent tester of the interfaces.

**Trigger.** All agents are down.

**Effect.** The metrics report a lost CMS quorum.

**Cause.** The metric does not distinguish an unknown state from a lost quorum.

**Fix.** While no agent answers, `cms_quorum` and `cms_members` have no sample, and `status` and the web page say "unknown".
`SchemafenceBackupsImpossible` alerts on `cluster_unreachable`. Exporting the last known members was rejected, because a
restarted manager would disagree with the others.

**Test.** `SilentStoreTest`.
