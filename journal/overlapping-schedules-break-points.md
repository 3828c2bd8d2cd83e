# Overlapping schedules made every point incomplete

**Found by** an independent tester of the interfaces. With one schedule that excludes `*.cache` and one that includes `shop.*`, every point omitted `web.cache`.

**Cause.** Globs cannot express the union of those selections, so `SeriesRotation.uniteSelections` selects more. No schedule logs the surplus tables.

**Fix.** Each point excludes by name the tables of its own schema that no schedule selects. Its root manifest and entry have that selection, so no reader changes.
Narrowing the series would not do, because tables are created during it.

**Cost.** One more pass over the tables for each backup and point.

**What remains.** A selection has at most 1,000 exclude globs, and further such tables count as omitted. `UnscheduledTablesTest` is expected to fail.

**Test.** `BackupOutcomeTest.pointIsRestorableWithoutATableThatNoScheduleSelects`.
