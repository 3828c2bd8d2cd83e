# A false `recovery_pending` after the restore of a point

An independent tester of retention and adoption reproduced it. Clients had overwritten every row since the last backup. After `restore latest-point` from a copy
of the repository and `repository adopt`, `status` asked to replace the rows with the older backup.

**Cause.** The check needed a row older than the last backup.

**Fix.** The nodes' [records of restores](timestamps-pass-for-restore.md) replace the timestamps.

**Cost and limits.** None beyond that fix.

**Test.** The last step of `PointAdoptionIT`: a read-only restore of rows that are all newer than the backup.
