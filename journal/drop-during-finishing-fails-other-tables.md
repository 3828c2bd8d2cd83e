# A drop at the end of a restore fails the other tables

**Found by** an independent tester of restores.

**Trigger.** A client drops a table in phase `finishing`.

**Effect.** The restore fails, and complete tables stay marked.

**Cause,** from reading the code. `SchemaSteps.unmarkTable` throws for an absent table, and `TargetSchema.unmarkTables` does not
isolate the conflict.

**Fix.** An absent table needs no change. It was complete when the phase began, so the restore completes, as it would have if the
drop had come a moment later.

**Test.** `RestorePlannerTest.completeTableThatAClientHasDroppedIsNotUnmarked`.
