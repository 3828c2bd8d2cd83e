# A copy of the safety backup passed for the undo

**Found by** an independent tester, who cancelled a `--replace` after its drops and restored the safety backup with `--rename`. The next backup
was `restorable` with 0 of 10 tables.

**Cause.** Any completed restore of the whole safety backup counted as the undo, under any name and in any cluster.

**Fix.** A restore with `--rename`, or another cluster's restore of a safety backup, no longer records that it loads all tables.

**Test.** `InterruptedDropsIT.backupsNameTheDroppedTableUntilAnUndoThatKeepsTheOtherTable`. No test covers the other cluster.
