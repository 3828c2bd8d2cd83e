# A paused manager's backup missed another manager's `--replace`

**Found by** an independent tester, whose script pauses a manager during its backup until another manager's `--replace` has dropped a table.

**Cause.** `BackupContext` looked for restores in its cached catalog, which could precede the restore's start. The backup was then `restorable`
without the table.

**Fix.** It reads the catalog after the schema capture. A restore is recorded before its first drop, so that state has every restore that the schema reflects.

**Cost.** One more catalog read for each backup and recovery point; not measured.

**Test.** `PausedBackupTest`.
