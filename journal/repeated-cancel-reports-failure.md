# `cancel` exited 1 although it had cancelled the restore

**Found by** an independent tester of the operator's tools, with two managers and a store that paused for 9 s.

**Cause,** from reading the code. The CLI repeats a slow request on the other manager, which answered `not_running`.

**Fix.** Cancelling a cancelled restore succeeds. One that has completed or failed is still refused.

**Test.** `InterruptedDropsIT.backupsNameTheDroppedTableUntilAnUndoThatKeepsTheOtherTable` repeats the command.
