# Recovery points stop cleanup after a manifest is lost

Open. Found by `RetentionIT.failingCleanupIsAProblemAndAMetricUntilItSucceeds`, in one of its first two runs with recovery points.

**How it showed.** Both copies of a backup's root manifest were deleted. Cleanup failed, as it should, but went on failing after the backup had expired.

**Cause.** A series of points had pinned the backup. Cleanup must read the manifests of every pinned backup, and the series lasts for the window.

**Untried fix.** Points name their objects in their own manifests, so cleanup could read those in place of the lost one once the series is closed.

**Test.** `point_pin_stops_cleanup.py` is expected to fail. Until the fix, `RetentionIT` runs with snapshots.
