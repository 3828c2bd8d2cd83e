# Overlapping schedules made every point incomplete

**Found by** an independent tester of the interfaces. With one schedule that excludes `*.cache` and one that includes `shop.*`, every point omitted `web.cache`.

**Cause.** One list of globs cannot express the union of those selections, so the series selected more. No schedule logs the surplus tables.

**First fix.** Each point excluded the surplus tables by name. A selection has at most 1,000 globs, so further ones still counted as omitted.

**Fix.** A selection can be a [union](resolved-selections.md).

**Tests.** `BackupOutcomeTest.pointIsRestorableWithoutATableThatNoScheduleSelects`, `UnscheduledTablesTest`.
