# A drop at the end of a restore fails the other tables (open)

**Found by** an independent tester of restores.

**Trigger.** A client drops a table in phase `finishing`.

**Effect.** The restore fails, and complete tables stay marked.

**Cause,** from reading the code. `SchemaSteps.unmarkTable` throws for an absent table, and `TargetSchema.unmarkTables` does not
isolate the conflict.

**Not fixed,** and no fix was tried. Workaround: restore again with `--replace`.

**Test.** None yet.
