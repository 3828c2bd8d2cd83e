# An index created during the import fails the restore (open)

**Found by** an independent tester of restores.

**Trigger.** A client creates an index while the import builds another.

**Effect.** The whole restore fails.

**Cause,** from reading the code. The statement interrupts the import's index build, and the `CompactionInterruptedException` is
not retried.

**Not fixed,** and no fix was tried. Workaround: restore again with `--replace`.

**Test.** None yet.
