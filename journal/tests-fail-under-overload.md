# Three cluster tests failed on an overloaded machine

**Found by** a full test run with a load average of 120 to 230 and a quarter of the CPU time stolen by the host. Classes took up to three times as long as in the run before, in which these passed.
None was changed, and all passed in a later run.

| Test | Failure |
| --- | --- |
| `LiveRestoreIT.successorFinishesTheTablesThatNoClientHasChanged` | The restore stayed in `creating_schema` while the test kept the metadata log from a node, and completed once the test let it through. Why it awaited that node so early is unknown |
| `ReplicationGapIT.keyspaceWithoutAGapCountsDespiteALongRepairHistory` | A write of its setup timed out in Cassandra |
| `SaturatedStoreIT.slowNodeIsSavedInOneAttemptWithoutHedgingAPack` | A log pack was hedged after 5 s. That is [a bug](small-packs-hedged-on-slow-link.md), which showed again later |
