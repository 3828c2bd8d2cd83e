# A full MinIO volume was not reported, and failed `cleanup`

**Found by** an independent tester of the fixes of `status`, with one drive on a small file system. `status` had only `task_failing`.
`cleanup` exited 1 with "The outcome of writing object catalog/reserve/piece-... is unknown".

**Cause.** On a full tmpfs, MinIO answers the conditional probe of `status` with 412, which counts as writable. A small new object gets 507.
One of 16 MiB, the probe of `cleanup`, gets 500 `InternalError` with "no space left on device", 400 `IncompleteBody`, or a reset connection.

**Fix.** That 500 is `FULL` for an unconditional write. After any retryable failure of the large probe, `cleanup` repeats it in pieces of 64 KiB, whose refusal names the cause.
A reset alone never counts as full. `status` reports `repository_unusable` while a task keeps failing with such a refusal, or with `IncompleteBody`.
`cleanup` reports `store_full`. [Which points expire](full-store-keeps-window.md) is a separate question.

**Failed attempt.** Pieces of 256 KiB, only after an unknown outcome, missed `IncompleteBody`, which curl never got. A probe of that size in `status` missed a volume with 216 KiB free,
and a versioned bucket would keep each one.

**Cost.** Up to 256 more requests after a failed probe. `status` notices only after a task's third failure, and clears when that task succeeds.

**Tests.** `FullRepositoryIT.fullMinioVolumeIsReportedAndCostsNoPoint`, and `PinnedBackupCleanupTest.fullBucketLosesTheSeriesOutsideAShortenedWindowUntilItHasSpace` for the reset.
