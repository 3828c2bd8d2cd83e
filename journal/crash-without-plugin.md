# A crash of a process without the plugin left no gap

Found by a review of the documented limits; an independent tester of topology changes reproduced it.

A node restarted while its agent was down, took writes, and was killed. A backup without another replica restored 0 of 1,000 rows.

## Cause

Only a loaded plugin marked the node as running, and an unloaded one cleared the mark.

## Fix

Only a drain clears the mark, and it records the last commit log segment ID. Each Cassandra start flushes `system.local`, and
compactions keep commit log intervals. So an interval between the recorded drain and this process shows a process without the plugin.

The gossip generation was rejected: it is a time, not a count. The count of replayed mutations goes only to the log file.

## Cost

Nothing shows whether such a process drained, so each counts as a crash. Nodes that have ever restarted need one full repair after the
installation, and after the upgrade from 0.2.0, whose records are not trusted.

## Tests

`CrashIT`, which also compacts the system keyspace; `CrashMonitorTest`; `ReplicationGapIT` for a restart before the installation.
