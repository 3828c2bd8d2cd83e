# A kill just after a pin's release can prevent a node's start (open)

**Found by** the developer of [added SSTables](added-sstables.md), which has the cause. A node with an SAI table that is killed within about a second of the release of a
compaction's input refuses to start: "Unexpected files detected for sstable".

**Not fixed,** and no fix was tried. Pins by hard link remove the cause, but need their own cleanup and floor. Giving the index files the newest modification time of their SSTable
should satisfy Cassandra's check, but that time is part of the agent's `FileVersion`, so uploads in progress would see a changed file.

**Test.** None.
