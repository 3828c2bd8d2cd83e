# A kill and restart under writes can give a false `files_lost` and `data_lost`

**Found by** an independent tester's check of recorded requests; then in 3 of 4 runs on two nodes at RF 1. `-javaagent` does not avoid it. No acknowledged row was missing, but `status` had `data_lost`,
`restore latest` was refused, and the remedy named an older point, whose restore with `--replace` would revert later writes. At RF 3, kills of single nodes gave only the false `files_lost`.
Without compaction, the run passes.

**Cause,** from reading the code. Peers' writes arrive during the commit log replay, and the replay's flush is compacted with recorded files before `InventoryCheck` runs.
`TableInventory.hasOnlyEarlierWrites` is then false, so nothing proves the replay.

**Fix.** The plugin [watches the replay's flush](javaagent.md), and compaction is paused until then.

**Test.** `ContinuousRestartIT.restartsAndAPluginReplacementUnderWritesKeepEveryBase`, and the scenario crash of `ContinuityCampaignIT`, which kill a sole replica under writes.
