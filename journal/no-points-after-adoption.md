# No recovery point follows an adoption (open)

**Found by** an independent tester of installation and upgrades.

**Trigger.** `repository adopt` after a restore.

**Effect.** Nothing is saved until the next slot, and `status` is clean.

**Cause,** from reading the code. The former cluster's backup fills the current slot, and the log starts only after the new
owner's first backup.

**Not fixed,** and no fix was tried. Workaround: run `backup`.

**Test.** None yet.
