# Rows of a commit log replay through JMX were not saved

Found by an independent review of continuous backup. After `recover` of the `Commitlog` MBean, the node had 1,000 rows and the restore none.

A replay applies mutations without logging them, and the plugin took every flushed row for logged.

`OnlineReplay` replaces `CommitLogReplayer.mutationInitiator`, a public field, and ends the generation of each table before and after each replayed mutation.
A plugin that starts during a replay does not resume the log. A replay that ended while no plugin ran has flushed, and those SSTables join the base.

The first idea was to recognize the replay's flush by `FlushReason.STARTUP`. No notification carries the reason, another flush can come first,
and a replay that fails halfway does not flush at all.

Cost: a new base of each table in the replayed segments. Test: `BaseValidityIT.rowsOfACommitLogReplayOnARunningNodeAreRestored`.
Cassandra keeps no record of a replay that fails while no plugin is loaded, so a process without the plugin [is a gap](javaagent.md).
Test: `ContinuousRestartIT.rowsOfAnInterruptedReplayWithoutThePluginAreRestored`.
