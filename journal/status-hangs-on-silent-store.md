# Monitoring hangs on a silent store

**Found by** an independent tester of the interfaces.

**Trigger.** The store accepts connections and never answers.

**Effect.** `/metrics`, `/health/ready` and `status` hang for minutes.

**Cause.** `StatusService` and `ReadinessCheck` read the store without a deadline of their own.

**Fix.** `TimedStoreCalls` runs each store call of a monitoring request on another thread, and waits 15 s for it, or 8 s in
`/health/ready`. After one timeout, the request's other calls fail at once. A shorter timeout in the S3 client would also apply
to backups, and would not cover a hung mount.

**Cost.** A store that is slower than that is reported as `repository_unusable`.

**Test.** `SilentStoreTest`.
