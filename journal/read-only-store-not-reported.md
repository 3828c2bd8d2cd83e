# A read-only store is not reported as unusable (open)

**Found by** an independent tester of the interfaces.

**Trigger.** The store becomes read-only or full.

**Effect.** No `repository_unusable`.

**Cause,** from reading the code. The manager stops checking that it can write after its first successful write.

**Not fixed,** and no fix was tried. Workaround: alert on the age of backups.

**Test.** None yet.
