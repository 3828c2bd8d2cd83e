# A future timestamp gave a false `data_lost` after a crash

**Found by** an independent tester of [another fix](sole-replica-loses-commit-log.md). A sole replica had one cell dated an hour ahead, and was killed. At its start,
Cassandra compacted the replay's flush with the older files. No row was lost, but `status` reported `data_lost`, and `latest` was refused.

**Cause.** That fix took any timestamp after the process's start for a new write, although a recorded input had it.

**Fix.** An output whose highest timestamp is that of a recorded file counts as having no new write.

**Cost.** Such a cell masks new writes. If its file is compacted with a new flush before the attach, a lost commit log is only `crashed` for that table, as before the other fix.

**Test.** `TableInventoryTest.futureTimestampOfARecordedFileDoesNotHideTheReplay`.

The rule and its test were later [deleted](javaagent.md): no compaction precedes the check any more.
