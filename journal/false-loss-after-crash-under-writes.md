# A kill and restart under writes can give a false `files_lost` and `data_lost`

**Not fixed.** No fix was attempted.

**Found by** an independent tester's check of recorded requests; then in 3 of 4 runs on two nodes at RF 1. `-javaagent` does not avoid it. No acknowledged row was missing, but `status` had `data_lost`,
`restore latest` was refused, and the remedy named an older point, whose restore with `--replace` would revert later writes. At RF 3, kills of single nodes gave only the false `files_lost`.
Without compaction, the run passes.

**Cause,** from reading the code. Peers' writes arrive during the commit log replay, and the replay's flush is compacted with recorded files before `InventoryCheck` runs.
`TableInventory.hasOnlyEarlierWrites` is then false, so nothing proves the replay.

**Suggested fix,** untried. With `-javaagent`, record the replay's flush before a compaction can replace it. A looser rule would bring back [a hidden loss](compaction-hides-loss.md).

**Test.** None yet. To `TableInventory`, this case equals a lost commit log, for which `TableInventoryTest.compactionWithARecordedFilePassesForTheReplayOnlyWithoutLaterWrites` requires the report.
On a cluster it is a race.
