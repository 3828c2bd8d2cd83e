# An index created during the import fails the restore

**Found by** an independent tester of restores.

**Trigger.** A client creates an index while the import builds another.

**Effect.** The whole restore fails.

**Cause,** from reading the code. The statement interrupts the import's index build, and the `CompactionInterruptedException` is
not retried.

**Fix.** `ImportIndexBuilder` repeats an interrupted build. The same statement interrupts the build of a legacy index, which runs after
the SSTables are live; that index is then rebuilt in full.

**Cost.** `nodetool stop INDEX_BUILD` does not end an import's build.

**Test.** `IndexDuringImportIT`, with each kind of index.
