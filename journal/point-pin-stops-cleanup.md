# Recovery points stopped cleanup after a manifest was lost

**Found by** `RetentionIT.failingCleanupIsAProblemAndAMetricUntilItSucceeds`, in one of its first two runs with recovery points.
Both copies of a backup's root manifest were deleted. Cleanup failed, as it should, but went on failing after the backup had expired.

**Cause.** A series of points had pinned the backup. Cleanup must read the manifests of every pinned backup, and the series lasts for the window.

**Fix.** If only series protect an unreadable backup, cleanup reads the manifests of their points in its place. Three things make that safe:

- It first closes such a series, by opening a successor.
- It reads every stored root manifest, not only the published ones. A point stores its root before it checks that the series is open.
- It runs a full cleanup, because an incremental one lets the nearest protected backup stand for the later ones.

Expiring those series was rejected: their points are intact.

**Cost.** Until the series expires, each cleanup that meets the backup is full, and reads one manifest for each of those points and each node.

**Tests.** `PinnedBackupCleanupTest.pointsAreReadInPlaceOfAnExpiredBackupWhoseManifestsAreLost`, and `RetentionIT`, which now runs with recovery points.
