# A full store kept its recovery window

**Found by** an independent tester of an earlier release. `expire` and `cleanup` freed 28 KB of 97 MB.

**Cause.** `PointService` expires points only after a new one, which fails in a full store. The series pinned the log and the expired backups.

**Fix.** An operator's `cleanup` that leaves no room for a pack expires the oldest series, one at a time, until there is room. It closes the
sessions last, because that costs new bases, but before it expires the open series, whose successor would pin them again. Holds, a pause,
a restore, a data loss and a catalog repair protect points as they do from the window. Managers never do this by themselves: only the operator
knows whether space is about to be added.

The first version learned of a loss only from the newest point, and a full store takes none. An independent verifier had it delete the only point with a
sole replica's rows. Now every node must confirm before each expiry that it has no new loss, or `cleanup` fails. A dry run tests for space too, and counts the series at risk.

The same verifier lost every point under a MinIO quota, which still counted 100 MiB that the cleanup had just deleted. Trusting its own deletions would miss those of an earlier
cleanup, so points inside the window expire only on a full file system.

In a bucket, a shorter `continuous.window` had no effect either, so the only remedy was 0, which loses every point. Now `cleanup` of any full store expires the series outside the configured
window, counted from the newest point, and reports `store_full` if that was not enough. No misread error can cost a point that the window promises.
The newest series still pins its session, so only `window: 0` frees that session's log.

**Open, on purpose:** in a bucket, `cleanup` does not shorten the window by itself. A versioned bucket, a quota that lags and a volume that other buckets fill give the same refusal as one that an expiry
would free, and only deleting points tells them apart.

The opening of a series no longer takes from the space reserve, which the expiries need.

An `expire POINT` was rejected: points expire in series, so it would remove points that it does not name.

**Cost.** The window shrinks, and is lost if other files have filled the store. The report has `expired_series_count`.

**Tests.** `PinnedBackupCleanupTest.fullStore*`, `fullBucketLosesTheSeriesOutsideAShortenedWindowUntilItHasSpace` and `bucketThatStaysFullKeepsItsWindowAndIsReported`,
and `FullRepositoryIT`, which now runs with recovery points.

**Expected to fail:** `PinnedBackupCleanupTest.fullBucketLosesItsOldestSeries`.
