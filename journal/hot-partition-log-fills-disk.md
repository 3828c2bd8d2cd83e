# The log of one partition filled a data disk

**Found by** an independent tester of storage faults. With 400 MB of overwrites of one partition and four data disks of 250 MiB, a restore took one
disk to 0 bytes. A dry run estimated 7.9 GB for 20 MB of rows.

**Cause.** A task's share of a log is estimated from its share of the tokens, and free space was checked only before the task. The trial merge's
slice missed the hot partition and held a few small rows, so it took the fixed size of an SSTable for growth, and multiplied the whole log by it.

**Fix.** `RestoreSpaceGuard` checks the floor before each segment of a temporary file, each downloaded extent, and each MiB of rows in an SSTable.
The failure is not attributed to an input, so no replica is skipped for it. The trial divides growth by at least the slice's planned size.
My first version checked in `FileRegion.openStream`, where `PackReader` would have reported the failure as one of the store.

**Cost.** Two `statvfs` calls for each check; not measured.

**Open.** The sort does not merge a partition's updates, so such a restore needs room for the partition's whole log on one disk, and fails at the floor
otherwise. The estimate is then about the log's size, not that of the rows.

**Test.** `FullDataDiskIT.sortOfOnePartitionsLogStopsAtTheFloor`.

**Expected to fail:** `LogSorterTest.overwritesOfOneCellNeedLessSpaceThanTheirLog`.
