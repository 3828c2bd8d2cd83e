# A kill just after a pin's release could prevent a node's start

Found by the developer of [added SSTables](added-sstables.md).

**How it showed.** A node with an SAI table that was killed within about a second of the release of a compaction's input refused to start:
"Unexpected files detected for sstable".

**Cause.** Cassandra deletes an input's standard components at its release, and its index files only after the last input's, which a pin delays.
At startup, the newest remaining file must have the modification second in the transaction log. `TOC.txt` is written after the index files, so they
can lack it. The plugin deleted them, but only once a second.

**Fix.** Before each pin, and for each SSTable that is added to that table later, `IndexFileTimes` gives the smallest index file the newest
time of its SSTable. The newest time itself does not change, so no transaction log becomes wrong. Orphaned files are deleted oldest first.

We had first rejected this, because the time is part of the agent's `FileVersion`, and an upload would see a changed file. That holds for a change at
the compaction, but not for one that precedes the pin. Pins by hard link would remove the cause, but need their own cleanup and disk floor.

**Cost.** One `stat` for each file of an SSTable with an index, at each snapshot and each addition. The agent reads one small file of such an SSTable again
after the upgrade. Neither was measured.

**Later.** If Cassandra rewrites `Summary.db` or `TOC.txt` after the table's last pin, as when it resamples index summaries or drops an index, only the deletion
protects that SSTable, and a window of a second remained. [With `-javaagent`](javaagent.md), `ObsoleteFiles` deletes such files before Cassandra checks them.

**Test.** `AddedSstablesIT.nodeStartsAfterCrashBeforeOrphanedIndexFilesAreDeleted`. Without the fix, the node exited with the message above.
`nodeStartsAfterCrashIfAComponentWasRewrittenDuringThePin` tests the later case.
