# Retention expires the last backup of an unfinished table (open)

**Found by** an independent tester of the operator's tools.

**Trigger.** A table is dropped, a backup runs, and the table's restore does not finish.

**Effect.** Retention expires its last good backup, and `status` names one that lacks it.

**Cause,** from reading the code. `BackupEntry.getRestorableTables` counts an absent table as restorable, and `BackupHistory` and
`BackupAges` rely on it. A restore's source should be kept while its tables are unfinished.

**Not fixed,** and no fix was tried. Workaround: `hold` the backup until the restore completes.

**Test.**
[retention_expires_last_backup_of_unfinished_table.py](../cli/src/test/known-issues/retention_expires_last_backup_of_unfinished_table.py),
which `KnownIssuesIT` expects to fail.
