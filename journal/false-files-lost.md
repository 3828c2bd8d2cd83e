# An unobserved rewrite is reported as lost files

**Found by** an independent tester of an earlier release.

**Trigger.** A `cleanup` or incremental repair while no plugin is attached.

**Effect.** A false `files_lost`.

**Cause,** from reading the code. `TableInventory` cannot tell these from a loss. A looser rule would bring back [a hidden
loss](compaction-hides-loss.md).

**Why no rule could tell.** Cassandra keeps no history of either operation. Its deletion records name files by number, and a restarted node reuses the
numbers of lost files, so the records prove nothing for a table's newest files. `uuid_sstable_identifiers_enabled` or `-javaagent` avoids it for these operations.
`-javaagent` does not avoid the [false report after a crash under writes](false-loss-after-crash-under-writes.md).

**Fix.** The inference is [deleted](javaagent.md). A node that ran without the plugin has the gap `crashed`, and reports no loss.

**Test.** `UnobservedRewriteIT.nodeThatRanWithoutThePluginHasAGapAndReportsNoFalseLoss`.
