# Monitoring hangs on a silent store (open)

**Found by** an independent tester of the interfaces.

**Trigger.** The store accepts connections and never answers.

**Effect.** `/metrics`, `/health/ready` and `status` hang for minutes.

**Cause,** from reading the code. `StatusService` and `ReadinessCheck` read the store without a deadline of their own.

**Not fixed,** and no fix was tried. Workaround: alert on failed scrapes.

**Test.** None yet.
