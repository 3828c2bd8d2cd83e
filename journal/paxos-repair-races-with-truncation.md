# A Paxos repair can race with a truncation (open)

**Found by** an independent tester of the fixes of 0.3.0.

**Trigger.** A backup finishes a lightweight transaction during a `TRUNCATE`, or clocks differ (not reproduced).

**Effect.** Truncated rows can return, or a transaction is skipped.

**Cause,** from reading the code. The check reads the truncation record, which is saved only when the truncation ends, and
compares it with the coordinator's clock.

**Not fixed,** and no fix was tried. Workaround: back up after a crash, before `TRUNCATE`.

**Test.** None yet.
