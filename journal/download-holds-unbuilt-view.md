# A download holds a half-built view (open)

**Found by** an independent tester of the operator's tools.

**Trigger.** `download` of a backup from during a view's build.

**Effect.** The loaded view lacks rows, without a warning.

**Cause,** from reading the code. `BackupDownloader` writes a view's SSTables whatever the state of its build, and an import
derives no view rows. Views belong in a second script that runs after the import.

**Not fixed,** and no fix was tried. Workaround: create views after the import.

**Test.** None yet.
