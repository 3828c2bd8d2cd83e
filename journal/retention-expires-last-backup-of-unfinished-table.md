# Retention expired the last backup of an unfinished table

**Found by** an independent tester of the operator's tools. A table was dropped, a backup ran, and the table's restore was cancelled.
Retention expired the table's only backup, and `status` and `latest` named the later one, which lacks it.

**Cause.** The catalog records only the tables that a backup cannot restore, so an absent table counts as restorable.

**Fix.** While a table is `restore_unfinished`, retention keeps every earlier backup that is restorable for its name. It keeps a restore's
source until the restore completes or a backup follows its end. `status` and `latest` read the schemas, and name only a backup that has the table.

Keeping just the source was rejected: a `--read-only` restore has no record, and the catalog keeps only 100 ended restores.

**Cost.** Those earlier backups stay until the table is restored or dropped. For a table that no backup has, each manager reads every
backup's schema once, and `restore latest` of that table does each time.

**Tests.** `RecoveryRulesTest.backupsBeforeAnUnfinishedRestoreStayUntilItsTablesAreSaved`, `DataLossIT`.
