# A restore of an older backup ends a recovery (open)

**Found by** an independent tester of the fixes of 0.3.0.

**Trigger.** After `adopt`, a restore of a backup that precedes a table.

**Effect.** `recovery_pending` ends, although only a point has that table.

**Cause,** from reading the code. `RecoveryRules.canSubstitute` compares selections instead of tables, and ignores the adoption's
point.

**Not fixed,** and no fix was tried. Workaround: restore the point that the warning names.

**Test.** None yet.
