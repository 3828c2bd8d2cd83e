# `status` advised an undo that had already run

**Found by** an independent tester. After a completed undo, a client dropped a table. `status` reported `replace_unfinished`, whose remedy would
have reverted the other tables.

**Cause.** `RestoreHealth` blamed the failed restore for every absent table. Only backups checked for an undo or a later backup.

**Fix.** Both use `ReplacementHistory`.

**Test.** `InterruptedDropsIT.backupsNameTheDroppedTableUntilAnUndoThatKeepsTheOtherTable`.
